//! What docs/reference/subscriptions.md lets a client with a query lack.

use syncsim::ItemId;
use syncsim::model::schema::{Change, Item};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::time::VirtualTime;

use crate::history::{History, ObservedEdit};

pub struct SubscriptionRules<'a> {
    pub plan: &'a Plan,
    pub history: &'a History,
    /// The register to which the plan's queries apply.
    pub queried_field: &'a str,
}

impl SubscriptionRules<'_> {
    /// A subscriber may lack the item of `edit`, and may ignore its move below an item that it may lack.
    pub fn allows_omission(
        &self,
        edit: &ObservedEdit,
        time: VirtualTime,
        item: Option<&Item>,
    ) -> bool {
        match (item, &edit.edit.change) {
            (None, _) => self.may_drop_item(edit, edit.edit.item, time),
            (
                _,
                &Change::SetParent {
                    parent: Some(parent),
                },
            ) => self.may_drop_item(edit, parent, self.history.now),
            // The removal of a tag need not cover an addition that has left the replica.
            (_, Change::RemoveFromSet { .. }) => {
                self.may_drop_item(edit, edit.edit.item, self.history.now)
            }
            _ => false,
        }
    }

    /// Returns true if `item` may have left the subset of the author of `edit` by `time`.
    pub fn may_drop_item(&self, edit: &ObservedEdit, item: ItemId, time: VirtualTime) -> bool {
        let edits = self
            .history
            .edits
            .iter()
            .filter(|other| other.edit.item == item && other.time <= time);
        let Some(created_at) = edits.clone().next().map(|creation| creation.time) else {
            return false;
        };
        let excludes_item = |prefixes: &[String]| {
            edits.clone().enumerate().any(|(index, other)| {
                let value = match &other.edit.change {
                    Change::Create { values } => values.get(self.queried_field),
                    Change::Set { value } if other.edit.field == self.queried_field => Some(value),
                    _ => None,
                };
                value.is_some_and(|value| {
                    (index > 0 && other.author != edit.author)
                        || !prefixes.iter().any(|prefix| value.starts_with(prefix))
                })
            })
        };
        let mut steps = self.plan.steps.iter().take_while(|step| step.at <= time);
        steps.any(|step| match &step.action {
            Action::Subscribe(query)
                if edit.author == query.client.into() && query.notebook == edit.notebook =>
            {
                // A process that was stopped or paused learns of the change later.
                let is_told_later = || {
                    step.at.0 > 0
                        && self
                            .history
                            .list_events(edit.author, created_at, time)
                            .next()
                            .is_some()
                };
                // The barrier may change the query of a subscriber too.
                step.at >= created_at
                    || time > self.plan.barrier
                    || is_told_later()
                    || query.prefixes.as_deref().is_some_and(excludes_item)
            }
            _ => false,
        })
    }
}
