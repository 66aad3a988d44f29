//! A client's connection to the backend: reconnects with backoff, and heartbeats.

use std::time::Duration;

use syncsim::{ConnectionId, Context, EngineResult, TimerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::defects::{Defects, ProtocolChange};
use crate::probes::sometimes;
use crate::protocol::{ClientMessage, Encoder, HEARTBEAT_TAG};
use crate::services::connect_to_backend;

pub const HEARTBEAT_TIMER: &str = "heartbeat";
pub const RECONNECT_TIMER: &str = "reconnect";

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(30);
/// The connection counts as dead after this many consecutive heartbeats without any message.
const MAX_UNANSWERED_HEARTBEAT_COUNT: u32 = 3;
const MIN_BACKOFF_MILLISECONDS: u64 = 2_000;
const MAX_BACKOFF_MILLISECONDS: u64 = 40_000;

#[derive(Clone, Copy)]
enum State {
    /// The device has no network.
    Offline,
    BackingOff(TimerId),
    Connecting(ConnectionId),
    Open {
        id: ConnectionId,
        heartbeat_timer: TimerId,
    },
}

pub struct Connection {
    state: State,
    unanswered_heartbeat_count: u32,
    /// It doubles with each timeout if links may be slow, so that every download eventually fits.
    max_unanswered_heartbeat_count: u32,
    sent_heartbeat_count: u32,
    /// The value of `sent_heartbeat_count` when the latest answer to a heartbeat arrived.
    answered_heartbeat_count: u32,
    /// The connections that ended since the last message arrived.
    failure_count: u32,
    encoder: Encoder,
    jitter_seed: u64,
    defects: Defects,
}

impl Connection {
    pub fn new(jitter_seed: u64, defects: Defects) -> Self {
        Self {
            state: State::Offline,
            unanswered_heartbeat_count: 0,
            max_unanswered_heartbeat_count: MAX_UNANSWERED_HEARTBEAT_COUNT,
            sent_heartbeat_count: 0,
            answered_heartbeat_count: 0,
            failure_count: 0,
            encoder: Encoder::default(),
            jitter_seed,
            defects,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    /// Returns false for an earlier connection, whose events may still arrive.
    pub fn is_current(&self, connection: ConnectionId) -> bool {
        matches!(self.state, State::Connecting(id) | State::Open { id, .. } if id == connection)
    }

    /// Connects now, unless the device is offline or already has a connection.
    pub fn connect(&mut self, context: &mut Context<'_>) {
        match self.state {
            State::Connecting(_) | State::Open { .. } => return,
            State::BackingOff(timer) => context.cancel_timer(timer),
            State::Offline => {}
        }
        self.state = if context.is_online() {
            State::Connecting(connect_to_backend(context))
        } else {
            State::Offline
        };
    }

    pub fn handle_opened(&mut self, context: &mut Context<'_>, id: ConnectionId) {
        self.unanswered_heartbeat_count = 0;
        self.schedule_heartbeat(context, id);
        if self
            .defects
            .has_protocol_change(ProtocolChange::InitialHeartbeat)
        {
            context.send(id, HEARTBEAT_TAG);
        }
    }

    pub fn handle_closed(&mut self, context: &mut Context<'_>) {
        if let State::Open {
            heartbeat_timer, ..
        } = self.state
        {
            context.cancel_timer(heartbeat_timer);
        }
        self.state = if context.is_online() {
            let delay = self.compute_backoff(self.failure_count);
            State::BackingOff(context.set_timer(RECONNECT_TIMER, 0, delay))
        } else {
            State::Offline
        };
        self.failure_count += 1;
    }

    pub fn record_message(&mut self) {
        (self.unanswered_heartbeat_count, self.failure_count) = (0, 0);
    }

    pub fn record_heartbeat_answer(&mut self) {
        self.answered_heartbeat_count = self.sent_heartbeat_count;
    }

    pub fn get_sent_heartbeat_count(&self) -> u32 {
        self.sent_heartbeat_count
    }

    /// Returns whether a request that followed `heartbeat_count` heartbeats, or its response, may still be
    /// in the queue of a slow link. The answer to a later heartbeat would wait behind them.
    pub fn may_have_queued_request(&self, heartbeat_count: u32) -> bool {
        self.defects.has_bandwidth_limits && self.answered_heartbeat_count <= heartbeat_count
    }

    /// Closes the connection if it is open, and reconnects after the backoff.
    pub fn close(&mut self, context: &mut Context<'_>) {
        if let State::Open { id, .. } = self.state {
            context.close(id);
            self.handle_closed(context);
        }
    }

    /// Sends a heartbeat, or closes the connection if the backend has stopped answering.
    pub fn handle_heartbeat_timer(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        let State::Open { id, .. } = self.state else {
            return Ok(());
        };
        if self.unanswered_heartbeat_count == self.max_unanswered_heartbeat_count {
            context.assert_sometimes(sometimes::HEARTBEAT_TIMED_OUT, true);
            if self.defects.has_bandwidth_limits {
                self.max_unanswered_heartbeat_count *= 2;
            }
            self.close(context);
            return Ok(());
        }
        self.sent_heartbeat_count += 1;
        self.unanswered_heartbeat_count += 1;
        self.schedule_heartbeat(context, id);
        context.send(id, HEARTBEAT_TAG);
        Ok(())
    }

    pub fn send_message(
        &mut self,
        context: &mut Context<'_>,
        message: &ClientMessage<'_>,
    ) -> EngineResult<()> {
        let State::Open { id, .. } = self.state else {
            context.assert_always("messages are sent only on an open connection", false);
            return Ok(());
        };
        self.encoder.send_message(context, id, message)
    }

    /// Returns an exponential backoff plus up to 50% of jitter, which spreads out reconnect storms.
    pub fn compute_backoff(&self, failure_count: u32) -> Duration {
        let base = MAX_BACKOFF_MILLISECONDS.min(MIN_BACKOFF_MILLISECONDS << failure_count.min(16));
        let jitter = xxh3_64_with_seed(&failure_count.to_le_bytes(), self.jitter_seed) % (base / 2);
        let is_longer = self
            .defects
            .has_protocol_change(ProtocolChange::LongerBackoff);
        let base = if is_longer {
            base + (base + jitter) / 4
        } else {
            base
        };
        Duration::from_millis(base + jitter)
    }

    fn schedule_heartbeat(&mut self, context: &mut Context<'_>, id: ConnectionId) {
        let heartbeat_timer = context.set_timer(HEARTBEAT_TIMER, 0, HEARTBEAT_INTERVAL);
        self.state = State::Open {
            id,
            heartbeat_timer,
        };
    }
}
