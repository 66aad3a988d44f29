//! The service that holds the logs. It presents each relayed connection to them as a client's own.

use std::collections::BTreeMap;

use syncsim::{ClientId, ConnectionId, Context, EngineError, EngineResult, Event, Node, NodeId};

use crate::backend::ReferenceBackend;
use crate::defects::{Bug, Defects};

pub struct Database {
    pub backend: ReferenceBackend,
    /// The connection of each client's latest request.
    client_connections: BTreeMap<ClientId, ConnectionId>,
}

impl Database {
    pub fn new(mut backend: ReferenceBackend, defects: Defects) -> Self {
        backend.reads_assigned_positions = defects.has_bug(Bug::CursorPassesOpenCommit);
        Self {
            backend,
            client_connections: BTreeMap::new(),
        }
    }

    #[inline(never)]
    pub fn handle_event(
        &mut self,
        context: &mut Context<'_>,
        event: Event<'_>,
    ) -> EngineResult<()> {
        let Event::Message {
            connection,
            peer: NodeId::Backend,
            payload,
        } = event
        else {
            return self.backend.handle_event(context, event);
        };
        let (client, payload) = (payload.split_first_chunk())
            .ok_or_else(|| EngineError::new("a relayed request names no client"))?;
        let client = ClientId(u32::from_le_bytes(*client));
        let peer = client.into();
        // A late request on an earlier connection takes the broadcasts away until the next request.
        if self.client_connections.insert(client, connection) != Some(connection) {
            (self.backend).handle_event(context, Event::ConnectionOpened { connection, peer })?;
        }
        let request = Event::Message {
            connection,
            peer,
            payload,
        };
        self.backend.handle_event(context, request)
    }
}
