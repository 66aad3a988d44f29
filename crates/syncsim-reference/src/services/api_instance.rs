//! A stateless service that relays each client's connection over one of its own to the database.

use std::collections::BTreeMap;

use syncsim::{ClientId, ConnectionId, Context, EngineResult, Event, NodeId};

use super::DATABASE_NAME;

/// A client's connection.
struct Downstream {
    client: ClientId,
    upstream: ConnectionId,
    /// The requests that wait for `upstream` to open. `None` once it is open.
    waiting_requests: Option<Vec<Vec<u8>>>,
}

#[derive(Default)]
pub struct ApiInstance {
    downstreams: BTreeMap<ConnectionId, Downstream>,
    /// The client's connection for each connection to the database.
    upstreams: BTreeMap<ConnectionId, ConnectionId>,
}

impl ApiInstance {
    #[inline(never)]
    pub fn handle_event(
        &mut self,
        context: &mut Context<'_>,
        event: Event<'_>,
    ) -> EngineResult<()> {
        match event {
            Event::ConnectionOpened {
                connection,
                peer: NodeId::Client(client),
            } => {
                let downstream = Downstream {
                    client,
                    upstream: context.connect_to_service(DATABASE_NAME),
                    waiting_requests: Some(Vec::new()),
                };
                self.upstreams.insert(downstream.upstream, connection);
                self.downstreams.insert(connection, downstream);
            }
            Event::ConnectionOpened { connection, .. } => self.flush_requests(context, connection),
            Event::Message {
                connection,
                payload,
                ..
            } => self.relay_message(context, connection, payload),
            Event::ConnectionClosed { connection, .. } => self.close_pair(context, connection),
            Event::Timer { .. }
            | Event::SyncCompleted { .. }
            | Event::ConnectivityChanged { .. } => {}
        }
        Ok(())
    }

    fn flush_requests(&mut self, context: &mut Context<'_>, upstream: ConnectionId) {
        let connection = self.upstreams.get(&upstream);
        let downstream = connection.and_then(|connection| self.downstreams.get_mut(connection));
        let requests = downstream.and_then(|downstream| downstream.waiting_requests.take());
        for request in requests.into_iter().flatten() {
            context.send(upstream, &request);
        }
    }

    /// Every request names its client, because any one of them may be lost or overtaken.
    fn relay_message(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        payload: &[u8],
    ) {
        if let Some(&client_connection) = self.upstreams.get(&connection) {
            context.send(client_connection, payload);
        } else if let Some(downstream) = self.downstreams.get_mut(&connection) {
            let request = [&downstream.client.0.to_le_bytes(), payload].concat();
            match &mut downstream.waiting_requests {
                Some(requests) => requests.push(request),
                None => context.send(downstream.upstream, &request),
            }
        }
    }

    /// A client learns of the loss of the database as it does without an API instance.
    fn close_pair(&mut self, context: &mut Context<'_>, connection: ConnectionId) {
        let client_connection = self.upstreams.get(&connection).copied();
        let client_connection = client_connection.unwrap_or(connection);
        if let Some(downstream) = self.downstreams.remove(&client_connection) {
            self.upstreams.remove(&downstream.upstream);
            context.close(downstream.upstream);
            context.close(client_connection);
        }
    }
}
