//! A client's connection to the backend, with exponential backoff.

use std::time::Duration;

use serde::Serialize;
use syncsim::{ConnectionId, Context, Event, NodeId};

use crate::encoding::send_message;

pub const DEFAULT_MAX_BACKOFF: Duration = Duration::from_secs(60);
const MIN_BACKOFF: Duration = Duration::from_secs(1);

/// Ignores `ConnectivityChanged`: only the backoff timer reconnects.
pub struct Link {
    connection: Option<ConnectionId>,
    backoff: Duration,
    max_backoff: Duration,
}

impl Link {
    pub fn open(context: &mut Context<'_>, max_backoff: Duration) -> Self {
        context.connect(NodeId::Backend);
        Self {
            connection: None,
            backoff: MIN_BACKOFF,
            max_backoff,
        }
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    /// Discards `message` while disconnected.
    pub fn send_message(&self, context: &mut Context<'_>, message: &impl Serialize) {
        if let Some(connection) = self.connection {
            send_message(context, connection, message);
        }
    }

    pub fn observe_event(&mut self, context: &mut Context<'_>, event: &Event<'_>) {
        match event {
            Event::ConnectionOpened { connection, .. } => self.connection = Some(*connection),
            Event::Message { .. } => self.backoff = MIN_BACKOFF,
            Event::ConnectionClosed { .. } => {
                self.connection = None;
                context.set_timer("reconnect", 0, self.backoff);
                self.backoff = (self.backoff * 2).min(self.max_backoff);
            }
            Event::Timer {
                name: "reconnect", ..
            } => {
                context.connect(NodeId::Backend);
            }
            _ => {}
        }
    }
}
