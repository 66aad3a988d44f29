//! The relay's backend. It appends pushed updates to a log and broadcasts them. It then repeats the
//! log's length to each client until that client confirms it, so an idle system has no timers.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use syncsim::{
    AccessChange, BackendConfig, ClientId, ConnectionId, Context, EngineError, EngineResult, Event,
    Node, NodeId, NotebookId, SyncScope,
};

use crate::backoff::Backoff;
use crate::log::Log;
use crate::message::{BackendMessage, ClientMessage, Fetch, Update, send_message};
use crate::{Replica, ReplicaId};

/// The timer of one connection and notebook. Its token holds both IDs.
const STATUS_TIMER: &str = "status_retry";

/// A notebook's log, and the status timer of each connected member.
struct Topic {
    notebook: NotebookId,
    log: Log,
    subscribers: BTreeMap<ConnectionId, Backoff>,
}

pub struct RelayBackend<R> {
    topics: BTreeMap<NotebookId, Topic>,
    memberships: BTreeMap<ClientId, Vec<NotebookId>>,
    peers: BTreeMap<ConnectionId, ClientId>,
    /// The replica that builds snapshots. It makes no edit.
    replica_id: ReplicaId,
    replica_type: PhantomData<R>,
}

impl<R: Replica> RelayBackend<R> {
    pub(crate) fn start(context: &mut Context<'_>, config: &BackendConfig) -> EngineResult<Self> {
        // Entries that survived a crash unsynced must be durable before a client sees them.
        context.sync_blocking(SyncScope::KeyValueStore);
        let mut topics = BTreeMap::new();
        let mut memberships: BTreeMap<ClientId, Vec<NotebookId>> = BTreeMap::new();
        for (&notebook, members) in &config.members {
            let topic = Topic {
                notebook,
                log: Log::load(context, notebook)?,
                subscribers: BTreeMap::new(),
            };
            topics.insert(notebook, topic);
            for &client in members {
                memberships.entry(client).or_default().push(notebook);
            }
        }
        Ok(Self {
            topics,
            memberships,
            peers: BTreeMap::new(),
            replica_id: ReplicaId::generate(context),
            replica_type: PhantomData,
        })
    }

    fn get_topic(&mut self, notebook: NotebookId) -> EngineResult<&mut Topic> {
        (self.topics.get_mut(&notebook))
            .ok_or_else(|| EngineError::new(format!("the backend does not have {notebook}")))
    }

    fn list_notebooks(&self, client: Option<ClientId>) -> Vec<NotebookId> {
        let notebooks = client.and_then(|client| self.memberships.get(&client));
        notebooks.cloned().unwrap_or_default()
    }
}

impl<R: Replica> Node for RelayBackend<R> {
    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        let notebooks = self.memberships.entry(change.client).or_default();
        notebooks.retain(|&notebook| notebook != change.notebook);
        notebooks.extend(change.is_member.then_some(change.notebook));
        let peers = self.peers.iter().filter(|peer| *peer.1 == change.client);
        for connection in Vec::from_iter(peers.map(|peer| *peer.0)) {
            let topic = self.get_topic(change.notebook)?;
            match change.is_member {
                true => topic.subscribe(context, connection)?,
                false => topic.unsubscribe(context, connection),
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened {
                connection,
                peer: NodeId::Client(client),
            } => {
                self.peers.insert(connection, client);
                for notebook in self.list_notebooks(Some(client)) {
                    self.get_topic(notebook)?.subscribe(context, connection)?;
                }
            }
            Event::ConnectionClosed { connection, .. } => {
                let client = self.peers.remove(&connection);
                for notebook in self.list_notebooks(client) {
                    self.get_topic(notebook)?.unsubscribe(context, connection);
                }
            }
            Event::Message {
                connection,
                payload,
                ..
            } => {
                let (notebook, message) = postcard::from_bytes(payload)?;
                let replica_id = self.replica_id;
                let topic = self.get_topic(notebook)?;
                // Only members are subscribed.
                if !topic.subscribers.contains_key(&connection) {
                    return Ok(());
                }
                match message {
                    ClientMessage::Push(updates) => topic.handle_push(context, updates)?,
                    ClientMessage::Fetch(fetch) => {
                        topic.handle_fetch::<R>(context, connection, fetch, replica_id)?;
                    }
                }
            }
            Event::Timer { token, .. } => {
                let topic = self.get_topic(NotebookId((token >> 32) as u32))?;
                topic.handle_timer(context, ConnectionId(token as u32))?;
            }
            _ => {}
        }
        Ok(())
    }
}

impl Topic {
    fn subscribe(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
    ) -> EngineResult<()> {
        let token = u64::from(self.notebook.0) << 32 | u64::from(connection.0);
        let mut timer = Backoff::new(STATUS_TIMER, token);
        if self.log.get_entry_count() > 0 {
            timer.schedule(context);
            self.send_status(context, connection)?;
        }
        self.subscribers.insert(connection, timer);
        Ok(())
    }

    fn unsubscribe(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        if let Some(mut timer) = self.subscribers.remove(&connection) {
            timer.reset(context);
        }
    }

    fn handle_timer(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
    ) -> EngineResult<()> {
        if let Some(timer) = self.subscribers.get_mut(&connection) {
            timer.record_expiry();
            timer.schedule(context);
        }
        self.send_status(context, connection)
    }

    fn handle_push(&mut self, context: &mut Context<'_>, updates: Vec<Update>) -> EngineResult<()> {
        let first_sequence = self.log.get_entry_count();
        for update in updates {
            self.log.append_update(context, update)?;
        }
        if self.log.get_entry_count() == first_sequence {
            return Ok(());
        }
        context.sync_blocking(SyncScope::KeyValueStore);
        for sequence in first_sequence..self.log.get_entry_count() {
            let payload = self.log.get_message(sequence)?;
            for &connection in self.subscribers.keys() {
                context.send(connection, payload);
            }
        }
        for timer in self.subscribers.values_mut() {
            timer.schedule(context);
        }
        Ok(())
    }

    fn handle_fetch<R: Replica>(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        mut fetch: Fetch,
        replica_id: ReplicaId,
    ) -> EngineResult<()> {
        if let Some(timer) = self.subscribers.get_mut(&connection) {
            timer.reset(context);
            if fetch.cursor < self.log.get_entry_count() {
                timer.schedule(context);
            }
        }
        if fetch.accepts_snapshot
            && let Some(snapshot) = self.log.prepare_snapshot::<R>(replica_id)?
        {
            let message = BackendMessage::Snapshot(snapshot.clone());
            send_message(context, connection, self.notebook, &message)?;
            fetch
                .missing
                .retain(|&sequence| sequence >= snapshot.entry_count);
        }
        if fetch.needs_history
            && let Some(snapshot) = self.log.prepare_history::<R>(replica_id)?
        {
            let message = BackendMessage::History(snapshot.clone());
            send_message(context, connection, self.notebook, &message)?;
        }
        for sequence in fetch.missing {
            context.send(connection, self.log.get_message(sequence)?);
        }
        Ok(())
    }

    fn send_status(&self, context: &mut Context<'_>, connection: ConnectionId) -> EngineResult<()> {
        let entry_count = self.log.get_entry_count();
        let message = BackendMessage::Status { entry_count };
        send_message(context, connection, self.notebook, &message)
    }
}
