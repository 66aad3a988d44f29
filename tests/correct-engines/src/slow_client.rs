//! A client that starts after a delay, as one that migrates its database does.

use std::rc::Rc;
use std::time::Duration;

use syncsim::{
    ClientConfig, ConflictPolicy, Context, EditId, EngineResult, Event, ItemId, Node, NotebookId,
};

use crate::engine::RecordClient;
use crate::record::{Change, Record};
use crate::record_sync::StoringClient;

pub struct SlowClient {
    config: ClientConfig,
    client: Option<StoringClient>,
    policy: ConflictPolicy,
    queued_changes: Vec<(NotebookId, ItemId, EditId, Change)>,
}

impl SlowClient {
    pub fn start(
        context: &mut Context<'_>,
        config: &ClientConfig,
        policy: ConflictPolicy,
        delay: Duration,
    ) -> Self {
        context.report_loading(true);
        context.set_timer("load", 0, delay);
        Self {
            config: config.clone(),
            client: None,
            policy,
            queued_changes: Vec::new(),
        }
    }
}

impl Node for SlowClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Some(client) = &mut self.client {
            return client.handle_event(context, event);
        }
        if let Event::Timer { .. } = event {
            let mut client = StoringClient::start(context, &self.config, self.policy);
            for (notebook, item, edit, change) in self.queued_changes.drain(..) {
                client.submit_change(context, notebook, item, edit, change);
            }
            self.client = Some(client);
            context.report_loading(false);
        }
        Ok(())
    }
}

impl RecordClient for SlowClient {
    fn list_visible_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> Vec<ItemId> {
        (self.client.as_mut()).map_or_else(Vec::new, |client| {
            client.list_visible_items(context, notebook)
        })
    }

    fn get_visible_record(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> Option<Rc<Record>> {
        self.client
            .as_mut()?
            .get_visible_record(context, notebook, item)
    }

    fn submit_change(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
        edit: EditId,
        change: Change,
    ) {
        if let Some(client) = &mut self.client {
            client.submit_change(context, notebook, item, edit, change);
        } else {
            context.report_queued_edit(edit);
            self.queued_changes.push((notebook, item, edit, change));
        }
    }
}
