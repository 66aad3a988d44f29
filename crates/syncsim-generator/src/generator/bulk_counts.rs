//! The sizes of a seed's bulk steps, which both its plan and the estimate of its cost need.

use syncsim_core::plan::MAX_BULK_EDIT_COUNT;
use syncsim_core::random::RandomKey;

use crate::scenario::Bulk;

/// Returns the number of creations and that of updates.
pub(super) fn draw_bulk_counts(bulk: &Bulk, key: RandomKey) -> [u32; 2] {
    [
        ("bulk_creations", &bulk.creation_count),
        ("bulk_updates", &bulk.update_count),
    ]
    .map(|(name, count)| {
        count
            .sample(key.derive_named(name))
            .min(MAX_BULK_EDIT_COUNT)
    })
}
