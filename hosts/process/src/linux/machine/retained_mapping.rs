//! What an idle process keeps of its last guest's regions.

use std::mem::{Discriminant, discriminant};
use std::ops::Range;

use super::region::{Backing, Region};

/// A mapping of an idle process. Unlike a `Region`, it does not count as a reference to its backing.
pub struct RetainedMapping {
    pub identity: MappingIdentity,
    pub version: u64,
}

/// The arguments of `mmap`.
#[derive(PartialEq, Eq)]
pub struct MappingIdentity {
    pub range: Range<u64>,
    protection: i32,
    backing: (Discriminant<Backing>, u64),
    offset: u64,
}

impl MappingIdentity {
    pub fn new(region: &Region) -> Self {
        let (backing_id, offset) = match &region.backing {
            Backing::Anonymous => (0, 0),
            Backing::Image(file) => (file.get_id(), region.offset),
            Backing::Shared(object) | Backing::Private(object) => (object.id, region.offset),
        };
        Self {
            range: region.range.clone(),
            protection: region.protection,
            backing: (discriminant(&region.backing), backing_id),
            offset,
        }
    }
}

/// Returns the version that `region` has among `mappings`, if they include it.
pub fn find_retained_version(mappings: &[RetainedMapping], region: &Region) -> Option<u64> {
    let result =
        mappings.binary_search_by_key(&region.range.start, |mapping| mapping.identity.range.start);
    let mapping = &mappings[result.ok()?];
    (mapping.identity == MappingIdentity::new(region)).then_some(mapping.version)
}
