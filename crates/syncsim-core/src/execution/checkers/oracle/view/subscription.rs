//! Which items a client with a query or a partial cache may omit, and which it may show.
//!
//! Only the absence of an item is excused. One that is shown is judged as on any other client.

use super::ReadContext;
use crate::contract::Check;
use crate::excuse::ExcuseReason;
use crate::execution::checkers::subscriptions::QueryHistory;
use crate::model::view::{ItemCells, Origin};
use crate::result::Violation;

impl ReadContext<'_> {
    /// Returns why the read may lack the item, whatever its client has shown or edited.
    #[inline]
    pub(super) fn find_omission_excuse(&self) -> Option<ExcuseReason> {
        if self.contract.partial_cache {
            return Some(ExcuseReason::PartialCache);
        }
        self.may_be_outside_subset(self.item)
            .then_some(ExcuseReason::Subscription)
    }

    /// Returns true if the queries of the reader let it lack `item`.
    #[inline]
    pub(super) fn may_be_outside_subset(&self, item: &ItemCells) -> bool {
        let is_known =
            |origin: Origin| origin.index < self.reader.edit_count && self.may_have_arrived(origin);
        self.reader.query_history_length > 0 && self.get_queries().may_drop_item(item, is_known)
    }

    /// Returns true if the author of `edit` may ever lack `item` because of its queries.
    pub(super) fn may_author_drop_item(&self, edit: Origin, item: &ItemCells) -> bool {
        let queries = self
            .evidence
            .subscriptions
            .get_history(edit.client, item.notebook);
        queries.may_drop_item(item, |_| true)
    }

    /// Checks that some query of the reader can have selected the item, which the read shows.
    #[inline]
    pub(super) fn check_subscribed_item(&self) -> Result<(), Box<Violation>> {
        if self.reader.query_history_length == 0
            || !self.contract.is_check_enabled(Check::InvalidRead)
            || self
                .get_queries()
                .may_have_item(self.item, self.reader.edit_count)
        {
            return Ok(());
        }
        Err(self.report_unsubscribed_item())
    }

    fn get_queries(&self) -> QueryHistory<'_> {
        let subscriptions = self.evidence.subscriptions;
        let queries = subscriptions.get_history(self.reader.client, self.reader.notebook);
        queries.truncate(self.reader.query_history_length)
    }
}
