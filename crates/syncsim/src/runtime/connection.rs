//! Message-oriented connections. The contract's transport mode decides whether they are ordered.

use super::reactor::{ConnectionState, Reactor, poll_reactor};
use crate::ambient::{
    apply_effect, get_node_local, is_crashing, try_get_node_local, try_with_context, with_context,
};
use crate::{CloseReason, ConnectionId, ErrorStatus, NodeId};

/// An open connection. Dropping it closes it. To send and receive in different tasks, share it in
/// an `Rc` or `Arc`.
pub struct Connection {
    id: ConnectionId,
    peer: NodeId,
}

impl Connection {
    /// Returns the node at the other end.
    pub fn get_peer(&self) -> NodeId {
        self.peer
    }

    /// Never waits, and does nothing once the connection is closed.
    #[track_caller]
    pub fn send(&self, payload: &[u8]) {
        apply_effect(|context| context.send(self.id, payload));
    }

    /// Returns the next message, or the reason for the close once all messages have been returned.
    /// Dropping the future loses no message.
    pub async fn receive(&self) -> Result<Vec<u8>, CloseReason> {
        self.wait_for_state(|state| match state.messages.pop_front() {
            Some(message) => Some(Ok(message)),
            None => state.close_reason.map(Err),
        })
        .await
    }

    /// Returns the status with which a proxy has answered, once [`Self::receive`] has reported the close.
    pub fn get_error_status(&self) -> Option<ErrorStatus> {
        let reactor = get_node_local::<Reactor>();
        let connections = reactor.connections.borrow();
        connections.get(&self.id)?.error_status
    }

    async fn wait_for_state<T>(&self, get_value: impl Fn(&mut ConnectionState) -> Option<T>) -> T {
        poll_reactor(|reactor, waker| {
            let mut connections = reactor.connections.borrow_mut();
            let state = (connections.get_mut(&self.id))
                .expect("a connection is used only by the node that opened or accepted it");
            let value = get_value(state);
            state.waiters.register_unless_ready(value, waker)
        })
        .await
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(reactor) = try_get_node_local::<Reactor>() {
            reactor.connections.borrow_mut().remove(&self.id);
            let id = self.id;
            // Inside `with_context`, the context is in use.
            if try_with_context(|context| context.close(id)).is_none() && !is_crashing() {
                super::spawn(async move { with_context(|context| context.close(id)) });
            }
        }
    }
}

/// Opens a connection to `peer`.
pub async fn connect(peer: NodeId) -> Result<Connection, CloseReason> {
    let id = with_context(|context| context.connect(peer));
    (get_node_local::<Reactor>().connections.borrow_mut()).insert(id, ConnectionState::default());
    let connection = Connection { id, peer };
    let get_result = |state: &mut ConnectionState| match state.was_opened {
        true => Some(Ok(())),
        false => state.close_reason.map(Err),
    };
    connection.wait_for_state(get_result).await?;
    Ok(connection)
}

/// Returns the next connection that another node opened to this one.
pub async fn accept() -> Connection {
    poll_reactor(|reactor, waker| {
        let incoming = reactor.incoming_connections.borrow_mut().pop_front();
        let connection = incoming.map(|(id, peer)| Connection { id, peer });
        (reactor.accept_waiters).register_unless_ready(connection, waker)
    })
    .await
}

/// Completes as soon as the device has a network.
pub async fn wait_until_online() {
    poll_reactor(|reactor, waker| {
        let is_online = with_context(|context| context.is_online());
        (reactor.connectivity_waiters).register_unless_ready(is_online.then_some(()), waker)
    })
    .await;
}
