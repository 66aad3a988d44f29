//! The state of `Bug::StaleResponseHidesNote`.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim::{Context, ItemId, NotebookId};

use crate::head_resource::LogHead;

/// The time until the client's list of notes is rebuilt.
const REFRESH_DELAY: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct MissingNotes {
    latest_notes: BTreeMap<NotebookId, ItemId>,
    /// What the client had when it began its outstanding poll. No fresh response precedes it.
    pub head_before_poll: Option<LogHead>,
    /// With the time at which each is shown again.
    hidden_notes: BTreeMap<NotebookId, (ItemId, Duration)>,
}

impl MissingNotes {
    pub fn record_creation(&mut self, notebook: NotebookId, note: ItemId) {
        self.latest_notes.insert(notebook, note);
    }

    pub fn record_response(&mut self, context: &Context<'_>, notebook: NotebookId, head: LogHead) {
        if Some(head) < self.head_before_poll
            && let Some(&note) = self.latest_notes.get(&notebook)
        {
            let end = context.get_monotonic_time() + REFRESH_DELAY;
            self.hidden_notes.insert(notebook, (note, end));
        }
    }

    pub fn find_hidden_note(&self, context: &Context<'_>, notebook: NotebookId) -> Option<ItemId> {
        let &(note, end) = self.hidden_notes.get(&notebook)?;
        (context.get_monotonic_time() < end).then_some(note)
    }
}
