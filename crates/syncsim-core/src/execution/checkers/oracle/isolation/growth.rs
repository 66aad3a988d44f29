//! Recognizes messages that grow with edits which their receiver may not read, in any encoding.

use std::ops::Range;

use super::MIN_VALUE_BYTES;

/// A single growth may be a late delivery of earlier edits.
const MIN_GROWTH_COUNT: u32 = 2;

#[derive(Clone, Copy)]
pub(super) struct MessageSize {
    pub byte_count: usize,
    /// The values that the search has found in it.
    pub value_count: usize,
    /// The edits that were made before its delivery, on any client.
    pub edit_count: usize,
}

/// The messages of one client.
#[derive(Clone, Copy, Default)]
pub(super) struct MessageGrowth {
    longest: Option<MessageSize>,
    /// How many times in a row the longest message was replaced by one that only unreadable edits explain.
    growth_count: u32,
}

impl MessageGrowth {
    /// Returns true if the messages probably carry unreadable edits. `are_unreadable` receives ledger indexes.
    pub fn record_message(
        &mut self,
        size: MessageSize,
        are_unreadable: impl FnOnce(Range<usize>) -> bool,
    ) -> bool {
        if (self.longest).is_none_or(|longest| size.byte_count > longest.byte_count)
            && let Some(previous) = self.longest.replace(size)
        {
            let is_unexplained = size.byte_count >= previous.byte_count + MIN_VALUE_BYTES
                && size.value_count == previous.value_count
                && size.edit_count > previous.edit_count
                && are_unreadable(previous.edit_count..size.edit_count);
            self.growth_count = if is_unexplained {
                self.growth_count + 1
            } else {
                0
            };
        }
        self.growth_count >= MIN_GROWTH_COUNT
    }
}
