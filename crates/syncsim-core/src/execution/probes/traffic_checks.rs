//! Fails an execution on the readings of the meters of payloads, connection attempts, retries and stale sends.

use crate::contract::Check;
use crate::engine::{ConnectionId, Engine};
use crate::execution::checkers::oracle::settlement;
use crate::execution::simulation::{Abort, Simulation};
use crate::index::ProcessIndex;
use crate::world::World;
use crate::world::network::payloads::PayloadId;
use crate::world::scheduler::pending::Cause;

impl World {
    /// Call it when the running process sends on `connection`, whose end it knows to be closed.
    #[cold]
    #[inline(never)]
    pub(crate) fn record_stale_send(&mut self, connection: ConnectionId, peer: ProcessIndex) {
        let process = self.handler.process;
        let start_count = self.processes[process].get_start_count();
        (self.stale_sends).record_send(process, start_count, connection, peer, self.now);
    }
}

impl<E: Engine> Simulation<'_, E> {
    /// Call it before the delivery of a payload of `min_examined_length` or more.
    #[cold]
    #[inline(never)]
    pub(crate) fn examine_payload(
        &mut self,
        sender: ProcessIndex,
        payload: PayloadId,
    ) -> Result<(), Abort> {
        let world = &mut self.world;
        let bytes = world.payloads.get(&payload);
        if !world.payload_meter.record_payload(sender, bytes) {
            return Ok(());
        }
        Err(settlement::report_growing_messages(
            world.get_node_id(sender),
            world.now,
            bytes.len(),
            world.payload_meter.max_admitted_length,
        )
        .into())
    }

    /// Call it when a connection attempt of `process` has failed.
    pub(crate) fn check_reconnect_rate(
        &mut self,
        process: ProcessIndex,
        cause: Cause,
    ) -> Result<(), Abort> {
        let now = self.world.now;
        let min_pause = self.world.timer_meter.get_min_polling_interval();
        let notebook_count = self.world.timer_meter.get_notebook_count(process);
        let meter = &mut self.world.processes[process].reconnect_meter;
        if !meter.record_failure(now, min_pause) {
            return Ok(());
        }
        let meter = std::mem::take(meter);
        // A loop without any timer is `endless_messages`, also after shrinking has lowered that limit.
        let is_endless_chain = u64::from(cause.get_depth()) >= meter.failure_count;
        if is_endless_chain
            || meter.has_enough_backoffs(notebook_count)
            || !self.contract.is_check_enabled(Check::EndlessActivity)
        {
            return Ok(());
        }

        Err(settlement::report_reconnect_loop(
            self.world.get_node_id(process),
            meter.start..now,
            meter.failure_count,
            min_pause,
        )
        .into())
    }

    pub(crate) fn check_stale_sends(&self) -> Result<(), Abort> {
        let world = &self.world;
        match world.stale_sends.find_leak() {
            Some((process, peer, count))
                if self.contract.is_check_enabled(Check::EndlessActivity) =>
            {
                let [node, peer] = [process, peer].map(|process| world.get_node_id(process));
                Err(settlement::report_stale_sends(node, peer, count).into())
            }
            _ => Ok(()),
        }
    }

    /// Call it before `process` gets an error response.
    pub(crate) fn check_retry_rate(&mut self, process: ProcessIndex) -> Result<(), Abort> {
        let world = &mut self.world;
        let now = world.now;
        let node = world.get_node_id(process);
        let meter = &mut world.processes[process].retry_meter;
        meter.record_response(now);
        if !meter.is_loop(now, world.timer_meter.get_notebook_count(process))
            || !self.contract.is_check_enabled(Check::EndlessActivity)
        {
            return Ok(());
        }
        let min_pause = world.timer_meter.get_min_polling_interval();
        let period = meter.start..now;
        Err(settlement::report_retry_loop(node, period, meter.retry_count, min_pause).into())
    }
}
