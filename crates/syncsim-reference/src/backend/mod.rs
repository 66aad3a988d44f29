//! The backend: orders, stores and distributes the operations of every notebook.

mod access;
mod head_endpoint;
mod history;
mod notebook_log;

use std::collections::{BTreeMap, VecDeque};

use syncsim::stream::{StreamEvent, StreamId};
use syncsim::{
    AccessChange, BackendConfig, ClientId, ConnectionId, Context, EngineError, EngineResult, Event,
    Node, NodeId, NotebookId, SyncId,
};

use self::notebook_log::NotebookLog;
use crate::defects::{Bug, Defects};
use crate::head_resource;
use crate::probes::fault_point;
use crate::protocol::{
    BackendMessage, ClientMessage, Content, Encoder, MAX_PAGE_LENGTH, Request, Update,
};

/// A response to a repeated push confirms nothing during a sync, so the client pushes again at once.
/// This bounds that loop.
const MAX_EARLY_RESPONSE_COUNT: u32 = 256;

struct Notebook {
    id: NotebookId,
    /// Ascending.
    members: Vec<ClientId>,
    read_only_members: Vec<ClientId>,
    log: NotebookLog,
}

impl Notebook {
    fn has_member(&self, client: ClientId) -> bool {
        self.members.binary_search(&client).is_ok()
    }
}

#[derive(Clone, Default)]
struct Session {
    /// The client's latest connection, which receives the broadcasts.
    connection: Option<ConnectionId>,
    /// The sum of the heads of the client's notebooks.
    head_sum: u64,
}

/// A request that has not been answered yet.
#[derive(Clone, Copy)]
struct Requester {
    client: ClientId,
    connection: ConnectionId,
    notebook_index: usize,
    request_id: u32,
    cursor: u64,
}

/// A push that waits for its sync.
struct PendingCommit {
    sync: SyncId,
    head: u64,
    requester: Requester,
    /// The number of later pushes without a new operation that were answered before the sync.
    early_response_count: u32,
    /// The further ones, which wait for it.
    repeated_pushes: Vec<Requester>,
}

pub struct ReferenceBackend {
    /// Ascending by ID.
    notebooks: Vec<Notebook>,
    /// Indexed by client ID.
    sessions: Vec<Session>,
    /// Oldest first.
    pending_commits: VecDeque<PendingCommit>,
    /// The bytes so far of each HTTP request.
    http_requests: BTreeMap<StreamId, Vec<u8>>,
    epoch: u32,
    /// See [`Bug::CursorPassesOpenCommit`].
    pub(crate) reads_assigned_positions: bool,
    encoder: Encoder,
    defects: Defects,
}

impl ReferenceBackend {
    pub(crate) fn start(
        context: &mut Context<'_>,
        config: &BackendConfig,
        defects: Defects,
    ) -> EngineResult<Self> {
        let mut backend = Self {
            notebooks: Vec::with_capacity(config.members.len()),
            sessions: Vec::new(),
            pending_commits: VecDeque::new(),
            http_requests: BTreeMap::new(),
            epoch: context.get_restore_count(),
            reads_assigned_positions: false,
            encoder: Encoder::default(),
            defects,
        };
        let read_only_members = context.list_read_only_members();
        for (&id, members) in &config.members {
            let log = NotebookLog::load(context, id, defects)?;
            for &member in members {
                backend.get_session(member).head_sum += log.get_head();
            }
            let restrictions = read_only_members.iter().filter(|entry| entry.1 == id);
            backend.notebooks.push(Notebook {
                id,
                members: members.clone(),
                read_only_members: restrictions.map(|entry| entry.0).collect(),
                log,
            });
        }
        context.listen(head_resource::PORT)?;
        Ok(backend)
    }

    fn find_index(&self, notebook: NotebookId) -> EngineResult<usize> {
        (self.notebooks)
            .binary_search_by_key(&notebook, |notebook| notebook.id)
            .map_err(|_| EngineError::new(format!("{notebook} does not exist")))
    }

    fn get_session(&mut self, client: ClientId) -> &mut Session {
        let index = client.0 as usize;
        if index >= self.sessions.len() {
            self.sessions.resize(index + 1, Session::default());
        }
        &mut self.sessions[index]
    }

    fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        client: ClientId,
        payload: &[u8],
    ) -> EngineResult<()> {
        match postcard::from_bytes(payload)? {
            ClientMessage::Heartbeat => {
                let head_sum = self.get_session(client).head_sum;
                let message = BackendMessage::Heartbeat { head_sum };
                self.encoder.send_message(context, connection, &message)
            }
            ClientMessage::Request(_) if context.should_inject_fault(fault_point::SHED_REQUEST) => {
                Ok(())
            }
            ClientMessage::Request(request) => {
                self.handle_request(context, connection, client, request)
            }
        }
    }

    #[inline(never)]
    fn handle_request(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        client: ClientId,
        mut request: Request<'_>,
    ) -> EngineResult<()> {
        let notebook_index = self.find_index(request.notebook)?;
        if !self.notebooks[notebook_index].has_member(client) {
            return Ok(());
        }
        let is_read_only = (self.notebooks[notebook_index].read_only_members).contains(&client);
        context.assert_always(
            "a read-only member pushes nothing",
            !is_read_only || request.operations.is_empty(),
        );
        // The client must first upload again what it has uploaded in earlier epochs.
        if request.epoch != self.epoch {
            (request.cursor, request.operations) = (0, &[]);
        }
        let log = &mut self.notebooks[notebook_index].log;
        context.assert_always(
            "no cursor exceeds the head",
            request.cursor <= log.get_head() || self.reads_assigned_positions,
        );
        let requester = Requester {
            client,
            connection,
            notebook_index,
            request_id: request.id,
            cursor: request.cursor.min(log.get_head()),
        };
        let Some((sync, head)) = log.append_operations(context, connection, request.operations)?
        else {
            let commit = (self.pending_commits.iter_mut())
                .find(|commit| commit.requester.notebook_index == notebook_index);
            if let Some(commit) = commit.filter(|_| !request.operations.is_empty()) {
                if commit.early_response_count == MAX_EARLY_RESPONSE_COUNT {
                    commit.repeated_pushes.push(requester);
                    return Ok(());
                }
                commit.early_response_count += 1;
            }
            return self.send_response(context, requester);
        };
        let commit = PendingCommit {
            sync,
            head,
            requester,
            early_response_count: 0,
            repeated_pushes: Vec::new(),
        };
        if self.defects.has_bug(Bug::BackendAckBeforeWrite) {
            return self.publish_commit(context, &commit);
        }
        self.pending_commits.push_back(commit);
        Ok(())
    }

    /// Broadcasts the operations of a synced push, and answers its request.
    #[inline(never)]
    fn publish_commit(
        &mut self,
        context: &mut Context<'_>,
        commit: &PendingCommit,
    ) -> EngineResult<()> {
        let requester = commit.requester;
        let notebook = &mut self.notebooks[requester.notebook_index];
        let page = notebook.log.commit_operations(commit.head);
        (self.defects).leak_into_commit(context, notebook.id, page, requester.connection)?;
        context.log(format_args!("committed {}..{}", page.start, page.end));
        let broadcast = self
            .encoder
            .encode_message(&BackendMessage::Update(Update {
                notebook: notebook.id,
                request_id: None,
                epoch: self.epoch,
                head: commit.head,
                content: Content::Page(page),
            }))?;
        for member in &notebook.members {
            let session = &mut self.sessions[member.0 as usize];
            session.head_sum += page.end - page.start;
            if let Some(connection) = session.connection.filter(|&id| id != requester.connection) {
                context.send(connection, broadcast);
            }
        }
        self.send_response(context, requester)?;
        for &requester in &commit.repeated_pushes {
            self.send_response(context, requester)?;
        }
        (self.notebooks[requester.notebook_index].log).compact_if_needed(context)
    }

    fn send_response(
        &mut self,
        context: &mut Context<'_>,
        requester: Requester,
    ) -> EngineResult<()> {
        let notebook = &self.notebooks[requester.notebook_index];
        // The requester may have lost its access during the sync.
        if !notebook.has_member(requester.client) {
            return Ok(());
        }
        let is_short = context.should_inject_fault(fault_point::SHORT_PAGE);
        let max_length = if is_short { 1 } else { MAX_PAGE_LENGTH as u64 };
        let mut content = (notebook.log).read_content(context, requester.cursor, max_length)?;
        let padded_operations;
        if self.reads_assigned_positions
            && let Content::Page(page) = &mut content
            && page.end == notebook.log.get_head()
        {
            (padded_operations, page.end) = notebook.log.skip_open_commits(*page)?;
            page.operations = &padded_operations;
        }
        let response = self
            .encoder
            .encode_message(&BackendMessage::Update(Update {
                notebook: notebook.id,
                request_id: Some(requester.request_id),
                epoch: self.epoch,
                head: notebook.log.get_head(),
                content,
            }))?;
        context.send(requester.connection, response);
        Ok(())
    }
}

impl Node for ReferenceBackend {
    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: StreamEvent,
    ) -> EngineResult<()> {
        self.serve_heads(context, event)
    }

    fn handle_access_change(
        &mut self,
        _context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        self.change_access(change)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened {
                connection,
                peer: NodeId::Client(client),
            } => self.get_session(client).connection = Some(connection),
            Event::ConnectionClosed { connection, .. } => {
                // The client may have a newer connection by now, which must stay.
                for session in &mut self.sessions {
                    session.connection.take_if(|id| *id == connection);
                }
            }
            Event::Message {
                connection,
                peer: NodeId::Client(client),
                payload,
            } => self.handle_message(context, connection, client, payload)?,
            Event::SyncCompleted { sync } => {
                while let Some(commit) = self.pending_commits.pop_front_if(|next| next.sync <= sync)
                {
                    self.publish_commit(context, &commit)?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}
