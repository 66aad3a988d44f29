//! Typed indexes into the tables of one execution.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::id::define_id;

/// The limit of a client's processes, and of the backend's services.
pub const MAX_NODE_PROCESS_COUNT: usize = 256;
/// The limit of the name of a process, which is that of a host name.
pub const MAX_PROCESS_NAME_BYTES: usize = 255;

/// The index type of an [`IndexedVec`].
pub(crate) trait TableIndex: Copy {
    fn from_usize(index: usize) -> Self;

    fn to_usize(self) -> usize;
}

macro_rules! define_index {
    ($(#[$documentation:meta])* $name:ident, $label:literal) => {
        define_id!($(#[$documentation])* $name, $label);

        impl TableIndex for $name {
            #[inline(always)]
            fn from_usize(index: usize) -> Self {
                Self(index as u32)
            }

            #[inline(always)]
            fn to_usize(self) -> usize {
                self.0 as usize
            }
        }
    };
}

define_index!(
    /// A row of the topology's devices. Unlike an ID, it changes when the shrinker removes a row.
    DeviceIndex,
    "device"
);
define_index!(
    /// A row of the topology's processes. A process keeps it across restarts.
    ProcessIndex,
    "process"
);

/// A vector that only `I` indexes.
#[derive(Clone)]
pub(crate) struct IndexedVec<I, T> {
    values: Vec<T>,
    index_type: PhantomData<I>,
}

impl<I: TableIndex, T> IndexedVec<I, T> {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    /// The iterator does not borrow the vector.
    pub fn list_indexes(&self) -> impl Iterator<Item = I> + use<I, T> {
        (0..self.values.len()).map(I::from_usize)
    }

    pub fn iter(&self) -> std::slice::Iter<'_, T> {
        self.values.iter()
    }

    pub fn iter_mut(&mut self) -> std::slice::IterMut<'_, T> {
        self.values.iter_mut()
    }

    pub fn iter_indexed(&self) -> impl Iterator<Item = (I, &T)> {
        self.list_indexes().zip(&self.values)
    }

    /// Returns a vector with one value for each of this one's.
    pub fn map<U>(&self, create_value: impl FnMut(&T) -> U) -> IndexedVec<I, U> {
        self.values.iter().map(create_value).collect()
    }
}

impl<I, T> FromIterator<T> for IndexedVec<I, T> {
    fn from_iter<V: IntoIterator<Item = T>>(values: V) -> Self {
        Self {
            values: values.into_iter().collect(),
            index_type: PhantomData,
        }
    }
}

impl<I: TableIndex, T> Index<I> for IndexedVec<I, T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: I) -> &T {
        &self.values[index.to_usize()]
    }
}

impl<I: TableIndex, T> IndexMut<I> for IndexedVec<I, T> {
    #[inline(always)]
    fn index_mut(&mut self, index: I) -> &mut T {
        &mut self.values[index.to_usize()]
    }
}
