//! A client whose edits wait for a lock, and get their timestamp once they have it.

use std::rc::Rc;
use std::time::Duration;

use syncsim::{Context, EditId, EngineResult, Event, ItemId, Node, NotebookId};

use crate::engine::RecordClient;
use crate::record::{Change, Record};
use crate::record_sync::StoringClient;

const LOCK_TIMER: &str = "lock";
const MAX_WAIT_MILLIS: u64 = 8_000;

pub struct WaitingClient {
    client: StoringClient,
    deferred_change: Option<(NotebookId, ItemId, EditId, Change)>,
}

impl WaitingClient {
    pub fn new(client: StoringClient) -> Self {
        Self {
            client,
            deferred_change: None,
        }
    }
}

impl Node for WaitingClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Event::Timer {
            name: LOCK_TIMER, ..
        } = event
            && let Some((notebook, item, edit, change)) = self.deferred_change.take()
        {
            self.client
                .submit_change(context, notebook, item, edit, change);
            context.complete_operation();
            return Ok(());
        }
        self.client.handle_event(context, event)
    }
}

impl RecordClient for WaitingClient {
    fn list_visible_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> Vec<ItemId> {
        self.client.list_visible_items(context, notebook)
    }

    fn get_visible_record(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> Option<Rc<Record>> {
        self.client.get_visible_record(context, notebook, item)
    }

    fn submit_change(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
        edit: EditId,
        change: Change,
    ) {
        context.defer_operation("an edit");
        let delay = Duration::from_millis(context.generate_random_u64() % MAX_WAIT_MILLIS);
        context.set_timer(LOCK_TIMER, 0, delay);
        self.deferred_change = Some((notebook, item, edit, change));
    }
}
