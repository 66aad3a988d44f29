//! The meaning of an edit, whichever Rust type a model gives it.

use std::rc::Rc;

use super::schema::edit::Change;
use crate::contract::schema::Collection;
use crate::id::ItemId;

/// An edit in the terms of its schema.
pub struct Operation {
    pub item: ItemId,
    pub collection: Rc<Collection>,
    /// `None` for a creation or a deletion.
    pub field_index: Option<usize>,
    pub change: Change,
}
