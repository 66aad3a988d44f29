//! Telling a poll from a livelock by a control run: the same engine, restarted without its edits.
//!
//! A timer's rate and causal path cannot decide that, because an edit may restart a poll, and a
//! resend may use a timer that has run since the start.

use super::fresh_start::EmptyDisks;
use crate::contract::{AcknowledgementLevel, FaultKind};
use crate::engine::Engine;
use crate::execution::checkers::meters::timer::{Excess, MIN_WINDOW, Overload};
use crate::execution::checkers::oracle::settlement::ActivityEnd;
use crate::execution::simulation::{Abort, Simulation};
use crate::id::NodeId;
use crate::index::ProcessIndex;
use crate::time::VirtualDuration;
use crate::world::scheduler::pending::Input;

impl<E: Engine> Simulation<'_, E> {
    /// Judges the timers that stayed active after settlement. It restarts every process, so it
    /// follows the other oracles.
    pub(in crate::execution) fn check_persistent_timers(&mut self) -> Result<(), Abort> {
        let overloads = std::mem::take(&mut self.idle.persistent_overloads);
        self.run_controls(overloads)
    }

    /// Fails unless each timer of `overloads` is about as active in a control run.
    pub(super) fn run_controls(&mut self, mut overloads: Vec<Overload>) -> Result<(), Abort> {
        let levels = &self.contract.acknowledgement_levels;
        let can_wipe_clients =
            self.survives_fault(FaultKind::Wipe) && levels.contains(&AcknowledgementLevel::Backend);
        // Without a download, these cannot be told from gossip of a state that is not empty.
        overloads.retain(|overload| {
            can_wipe_clients || (overload.excess != Excess::Unexplained && !overload.has_ended)
        });
        self.run_control(EmptyDisks::All, &mut overloads)?;
        if can_wipe_clients {
            self.run_control(EmptyDisks::Clients, &mut overloads)?;
        } else if let Some(overload) = overloads.iter().find(|overload| overload.has_quiet_peer) {
            return Err(self.report_overload(overload, ActivityEnd::QuietPeer));
        } else {
            self.run_control(EmptyDisks::None, &mut overloads)?;
        }
        match overloads.first() {
            Some(overload) if overload.has_ended => {
                Err(self.report_overload(overload, ActivityEnd::Resend))
            }
            Some(overload) if overload.is_loop => {
                Err(self.report_overload(overload, ActivityEnd::Loop))
            }
            Some(overload) => Err(self.report_overload(overload, ActivityEnd::Control)),
            None => Ok(()),
        }
    }

    /// Removes the `overloads` that also occur after a restart with `empty_disks`.
    fn run_control(
        &mut self,
        empty_disks: EmptyDisks,
        overloads: &mut Vec<Overload>,
    ) -> Result<(), Abort> {
        if overloads.is_empty() {
            return Ok(());
        }
        let disks = if empty_disks != EmptyDisks::None || self.survives_all_crashes() {
            Some(self.restart_with_empty_disks(empty_disks)?)
        } else {
            self.begin_idle_period(self.world.now);
            self.resume_timers();
            None
        };
        let has_data = empty_disks != EmptyDisks::All;
        let duration = self.get_settlement_timeout() + MIN_WINDOW;
        let download_end = self.world.now + VirtualDuration(duration.0 / 2);
        let timeout = self.world.now + duration;
        self.run_until(self.world.now + MIN_WINDOW)?;
        // A client that loads lazily polls only for what has been read.
        self.read_running_clients()?;
        let mut loops = Vec::new();
        while !overloads.is_empty() && self.world.now <= timeout {
            if self.world.now >= download_end {
                self.checkers.meters.payloads.begin_search();
            }
            self.run_window()?;
            let resend_counts = self.checkers.meters.payloads.end_search();
            // A node that sends what it has only downloaded gossips, and may do so faster after an edit.
            overloads.retain(|overload| {
                !(overload.has_ended && resend_counts.contains_key(&overload.process))
            });
            let repeated = overloads.extract_if(.., |overload| self.has_similar_activity(overload));
            // A download also starts an echo again.
            loops.extend(repeated.filter(|overload| has_data && overload.is_loop));
        }
        for overload in loops {
            if !self.is_request_loop(overload)? {
                overloads.insert(0, overload);
                break;
            }
        }
        disks.map_or(Ok(()), |disks| self.restore_disks(disks))
    }

    /// Returns true if the loop of `overload` consists of requests and their responses. An echo needs
    /// other clients, reaches them, or makes the backend write.
    fn is_request_loop(&mut self, mut overload: Overload) -> Result<bool, Abort> {
        let client = match overload.activity.node {
            NodeId::Client(client) => Some(client),
            NodeId::Backend => {
                overload.activity.firing_count /= self.plan.clients.len() as u64;
                (self.checkers.get_ledger().get_records().first()).map(|record| record.client)
            }
        };
        let other_devices = self.list_client_devices(client);
        self.run_while_suspended(&other_devices, |simulation| {
            simulation.run_window()?;
            let initial_count = simulation.count_side_effects(&other_devices);
            simulation.run_window()?;
            let count =
                (simulation.count_side_effects(&other_devices)).saturating_sub(initial_count);
            Ok(simulation.has_similar_activity(&overload)
                && 4 * count < overload.activity.firing_count)
        })
    }

    /// Returns the backend's writes plus the messages that wait on the devices of `suspended`.
    fn count_side_effects(&self, suspended: &[ProcessIndex]) -> u64 {
        let world = &self.world;
        let services = world.table.list_node_processes(NodeId::Backend).iter();
        let write_count: u64 =
            (services.map(|&service| world.get_device(service).disk.count_writes())).sum();
        let message_count = (suspended.iter())
            .flat_map(|&device| world.table.list_device_processes(device))
            .flat_map(|&process| &world.processes[process].inbox)
            .filter(|(input, _)| matches!(input, Input::Message { .. }))
            .count();
        write_count + message_count as u64
    }
}
