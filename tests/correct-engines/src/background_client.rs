//! A client that makes requests beside its sync protocol, as for presence or thumbnails. A request is
//! only a connection, without a message.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use syncsim::{
    ClientConfig, ConnectionId, Context, Contract, EditId, EngineResult, Event, ItemId, Node,
    NodeId, NotebookId,
};

use crate::engine::RecordClient;
use crate::log_sync::{LogClient, LogOptions};
use crate::record::{Change, Record};

const POLL_TIMER: &str = "background_poll";
const ITEM_TIMER: &str = "item_poll";
const INACTIVITY_TIMER: &str = "inactivity";
const IDLE_INTERVAL: Duration = Duration::from_secs(120);
const ACTIVE_INTERVAL: Duration = Duration::from_millis(500);
const ITEM_INTERVAL: Duration = Duration::from_secs(1);
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(20 * 60);
const POOL_SIZE: usize = 100;
const MAX_POLLED_ITEM_COUNT: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BackgroundTraffic {
    AdaptivePolling,
    ConnectionPool,
    ItemPolling,
}

pub struct BackgroundClient {
    client: LogClient,
    traffic: BackgroundTraffic,
    notebooks: Vec<NotebookId>,
    connections: BTreeSet<ConnectionId>,
    /// The edits of the last `INACTIVITY_TIMEOUT`.
    recent_edit_count: u32,
    item_timer_count: usize,
}

impl BackgroundClient {
    pub fn start(
        context: &mut Context<'_>,
        config: &ClientConfig,
        traffic: BackgroundTraffic,
    ) -> Self {
        let deletion = Contract::default().conflict_policy.deletion;
        context.set_timer(POLL_TIMER, 0, IDLE_INTERVAL);
        Self {
            client: LogClient::start(context, config, LogOptions::default(), deletion),
            traffic,
            notebooks: config.notebooks.clone(),
            connections: BTreeSet::new(),
            recent_edit_count: 0,
            item_timer_count: 0,
        }
    }

    fn start_request(&mut self, context: &mut Context<'_>) {
        if context.is_online() && self.connections.len() < POOL_SIZE {
            self.connections.insert(context.connect(NodeId::Backend));
        }
    }

    fn start_item_timers(&mut self, context: &mut Context<'_>) {
        let item_count: usize = (self.notebooks.iter())
            .map(|&notebook| self.client.list_visible_items(context, notebook).len())
            .sum();
        while self.item_timer_count < item_count.min(MAX_POLLED_ITEM_COUNT) {
            self.item_timer_count += 1;
            context.set_timer(ITEM_TIMER, 0, ITEM_INTERVAL);
        }
    }
}

impl Node for BackgroundClient {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::Timer {
                name: POLL_TIMER, ..
            } => {
                self.start_request(context);
                if self.traffic == BackgroundTraffic::ItemPolling {
                    self.start_item_timers(context);
                }
                let is_active = self.recent_edit_count > 0;
                let interval = if is_active {
                    ACTIVE_INTERVAL
                } else {
                    IDLE_INTERVAL
                };
                context.set_timer(POLL_TIMER, 0, interval);
            }
            Event::Timer {
                name: ITEM_TIMER, ..
            } => {
                self.start_request(context);
                context.set_timer(ITEM_TIMER, 0, ITEM_INTERVAL);
            }
            Event::Timer {
                name: INACTIVITY_TIMER,
                ..
            } => self.recent_edit_count -= 1,
            Event::ConnectionOpened { connection, .. }
                if self.connections.contains(&connection) =>
            {
                if self.traffic != BackgroundTraffic::ConnectionPool {
                    self.connections.remove(&connection);
                    context.close(connection);
                }
            }
            Event::ConnectionClosed { connection, .. } if self.connections.remove(&connection) => {}
            _ => return self.client.handle_event(context, event),
        }
        Ok(())
    }
}

impl RecordClient for BackgroundClient {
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
        if self.traffic == BackgroundTraffic::AdaptivePolling {
            self.recent_edit_count += 1;
            context.set_timer(INACTIVITY_TIMER, 0, INACTIVITY_TIMEOUT);
        }
        self.client
            .submit_change(context, notebook, item, edit, change);
    }
}
