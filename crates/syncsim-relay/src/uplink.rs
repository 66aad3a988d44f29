//! A client's connection to the backend, which is reopened whenever the device is online.

use syncsim::{ConnectionId, Context, Event, NodeId};

use crate::backoff::Backoff;

const RECONNECT_TIMER: &str = "reconnect";

/// Keeps one connection to the backend open. Engines with their own protocol can use it too.
pub struct Uplink {
    connection: Option<ConnectionId>,
    is_open: bool,
    reconnect_timer: Backoff,
}

impl Uplink {
    pub fn start(context: &mut Context<'_>) -> Self {
        let mut uplink = Self {
            connection: None,
            is_open: false,
            reconnect_timer: Backoff::new(RECONNECT_TIMER, 0),
        };
        uplink.connect(context);
        uplink
    }

    pub fn get_open_connection(&self) -> Option<ConnectionId> {
        self.connection.filter(|_| self.is_open)
    }

    /// Pass every event of the client to this function first.
    pub fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) {
        match event {
            Event::ConnectionOpened { .. } => {
                self.is_open = true;
                self.reconnect_timer.reset(context);
            }
            Event::ConnectionClosed { .. } => {
                (self.connection, self.is_open) = (None, false);
                self.reconnect_timer.schedule(context);
            }
            Event::Timer { name, .. } if name == RECONNECT_TIMER => {
                self.reconnect_timer.record_expiry();
                self.connect(context);
            }
            Event::ConnectivityChanged { .. } => {
                self.reconnect_timer.reset(context);
                self.connect(context);
            }
            _ => {}
        }
    }

    fn connect(&mut self, context: &mut Context<'_>) {
        if self.connection.is_none() && context.is_online() {
            self.connection = Some(context.connect(NodeId::Backend));
        }
    }
}
