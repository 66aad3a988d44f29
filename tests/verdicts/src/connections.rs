//! The client's reconnect delay, and the connections that it opens beside the one that syncs.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use syncsim::{ConnectionId, Context, Event, NodeId};

use crate::defect::Defect;

const STATUS_TIMER: &str = "status";
const STATUS_INTERVAL: Duration = Duration::from_secs(60);
const MAX_EXPIRING_CONNECTION_COUNT: usize = 40;

pub fn get_reconnect_delay(defect: Defect) -> Duration {
    match defect {
        Defect::ReconnectWithoutBackoff => Duration::from_millis(10),
        Defect::ShortReconnectDelay => Duration::from_millis(100),
        _ => Duration::from_secs(15),
    }
}

/// Connections that only test whether the backend is reachable.
#[derive(Default)]
pub struct StatusConnections {
    all: BTreeSet<ConnectionId>,
    unexpired: VecDeque<ConnectionId>,
}

impl StatusConnections {
    pub fn start(context: &mut Context<'_>, defect: Defect) -> Self {
        if matches!(defect, Defect::ConnectionLeak | Defect::ExpiringConnections) {
            context.set_timer(STATUS_TIMER, 0, STATUS_INTERVAL);
        }
        Self::default()
    }

    /// Returns true if `event` belongs to these connections.
    pub fn handle_event(
        &mut self,
        context: &mut Context<'_>,
        event: &Event<'_>,
        defect: Defect,
    ) -> bool {
        match event {
            Event::Timer {
                name: STATUS_TIMER, ..
            } => {
                let connection = context.connect(NodeId::Backend);
                self.all.insert(connection);
                self.unexpired.push_back(connection);
                if defect == Defect::ExpiringConnections
                    && self.unexpired.len() > MAX_EXPIRING_CONNECTION_COUNT
                    && let Some(oldest) = self.unexpired.pop_front()
                {
                    context.close(oldest);
                }
                context.set_timer(STATUS_TIMER, 0, STATUS_INTERVAL);
                true
            }
            Event::ConnectionOpened { connection, .. }
            | Event::ConnectionClosed { connection, .. } => self.all.contains(connection),
            _ => false,
        }
    }
}
