//! The tags of a note: an observed-remove set.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::operation::OperationId;

/// A read of more additions keeps its result, because a copy is much faster than a sort.
const MAX_UNCACHED_ADDITION_COUNT: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tags {
    /// Each addition that no removal has canceled.
    additions: Vec<(OperationId, SmolStr)>,
    #[serde(skip)]
    cached_names: OnceCell<BTreeSet<String>>,
}

impl Tags {
    pub fn list_additions(&self, name: &str) -> impl Iterator<Item = OperationId> {
        let additions = self.additions.iter();
        additions.filter_map(move |(id, other)| (other == name).then_some(*id))
    }

    pub fn insert_addition(&mut self, id: OperationId, name: &str) {
        self.additions.push((id, SmolStr::new(name)));
        if let Some(names) = self.cached_names.get_mut() {
            names.insert(name.into());
        }
    }

    /// Returns false if the addition `id` is unknown.
    pub fn remove_addition(&mut self, id: OperationId) -> bool {
        let Some(index) = self.additions.iter().position(|addition| addition.0 == id) else {
            return false;
        };
        let (_, name) = self.additions.remove(index);
        if let Some(names) = self.cached_names.get_mut()
            && self.additions.iter().all(|addition| addition.1 != name)
        {
            names.remove(name.as_str());
        }
        true
    }

    #[inline]
    pub fn read_names(&self) -> BTreeSet<String> {
        let names = self.additions.iter().map(|(_, name)| name.as_str().into());
        if self.additions.len() > MAX_UNCACHED_ADDITION_COUNT {
            return self.cached_names.get_or_init(|| names.collect()).clone();
        }
        // `collect` would sort the names in a temporary vector first.
        let mut set = BTreeSet::new();
        set.extend(names);
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_names_follow_additions_and_removals() {
        let create_id = |timestamp| OperationId {
            timestamp,
            ..OperationId::default()
        };
        let mut tags = Tags::default();
        for step in 0..400 {
            tags.insert_addition(create_id(step), &format!("tag-{}", step * step % 101));
            assert_eq!(tags.remove_addition(create_id(step / 3)), step % 3 == 0);
            let expected = tags.additions.iter().map(|(_, name)| name.to_string());
            assert_eq!(tags.read_names(), expected.collect());
        }
        assert!(tags.cached_names.get().is_some());
    }
}
