//! The excuse of a replica after a restore of the backend or a revocation, and when it ends.
//!
//! Until then the process may discard its replica, also repeatedly. One exchange with the backend proves
//! little: an engine may notice a restore only at its next pull or checksum. So the excuse ends with two
//! exchanges that are `max_convergence_time` apart. It also pauses while nothing reaches the process,
//! because only an input can make it discard the replica.

use std::collections::{BTreeMap, VecDeque};

use super::{DISPLAY_TIMEOUT, Evidence};
use crate::excuse::ExcuseReason;
use crate::id::NotebookId;
use crate::index::ProcessIndex;
use crate::model::view::Reader;
use crate::time::{VirtualDuration, VirtualTime};

/// A process may lack items, because it has discarded its replica and is downloading it again.
#[derive(Clone, Copy)]
pub(super) struct ReplicaExcuse {
    pub reason: ExcuseReason,
    /// It covers the items that the first `edit_count` edits created.
    pub edit_count: u32,
    /// It does not cover what the process shows or edits from this time on.
    pub end: Option<VirtualTime>,
}

/// The time of a read that followed an exchange with the new backend.
#[derive(Clone, Copy)]
struct Exchange {
    time: VirtualTime,
    start_count: u32,
}

/// What is known about one process's replica of one notebook.
#[derive(Default)]
pub(super) struct Resync {
    /// The counts of restores, discarded edits and disk replacements for which the exchanges hold.
    epoch: [u32; 3],
    /// The first read of the current period without inputs.
    isolated_at: Option<VirtualTime>,
    first_exchange: Option<Exchange>,
    completion: Option<Exchange>,
    /// The time and the ledger index of each `backend` acknowledgement that no read has followed.
    acknowledgements: VecDeque<(VirtualTime, u32)>,
}

/// Returns the initial state of each replica that has a `backend` acknowledgement, if any needs one.
pub(super) fn create_resyncs(
    evidence: Evidence<'_>,
) -> BTreeMap<(ProcessIndex, NotebookId), Resync> {
    let mut resyncs = BTreeMap::<_, Resync>::new();
    if evidence.restores.is_empty() && !evidence.memberships.has_revocation() {
        return resyncs;
    }
    for (index, record) in (0..).zip(evidence.ledger.get_records()) {
        if let Some(time) = record.acknowledged_backend_at {
            let resync = resyncs.entry((record.process, record.notebook));
            (resync.or_default().acknowledgements).push_back((time, index));
        }
    }
    for resync in resyncs.values_mut() {
        resync.acknowledgements.make_contiguous().sort();
    }
    resyncs
}

impl Resync {
    /// Forgets what does not hold for `reader`. Returns true if the excuse pauses from this read on.
    pub(super) fn begin_read(&mut self, evidence: Evidence<'_>, reader: &Reader) -> bool {
        let epoch = [
            reader.restore_count,
            reader.discarded_edit_count,
            reader.disk_replacement_count,
        ];
        let is_lost = |exchange: &mut Exchange| {
            epoch != self.epoch
                || (exchange.start_count != reader.start_count
                    && !evidence.is_state_persisted(
                        reader,
                        exchange.start_count,
                        VirtualTime(0)..exchange.time,
                    ))
        };
        self.first_exchange.take_if(is_lost);
        self.completion.take_if(is_lost);
        (self.isolated_at).take_if(|time| epoch != self.epoch || *time <= reader.last_input_at);
        self.epoch = epoch;
        let begins_pause = self.find_end().is_none()
            && evidence.is_isolated(
                reader,
                reader.time,
                evidence.get_contract(reader.client).persistence_delay,
            );
        if begins_pause {
            self.isolated_at = Some(reader.time);
        }
        begins_pause
    }

    /// Returns the value of [`ReplicaExcuse::end`] for the current read.
    pub(super) fn find_end(&self) -> Option<VirtualTime> {
        let completed_at = (self.completion).map(|exchange| exchange.time + VirtualDuration(1));
        completed_at.or(self.isolated_at)
    }

    /// Records the exchanges before `reader`, whose latest edit from another client has
    /// `received_index`. Returns true if they complete the recovery.
    pub(super) fn finish_read(
        &mut self,
        evidence: Evidence<'_>,
        reader: &Reader,
        excuse: ReplicaExcuse,
        received_index: Option<u32>,
    ) -> bool {
        let records = evidence.ledger.get_records();
        // An edit that can have come from a peer, or with a copied disk, proves nothing about the backend.
        let activity = evidence.activity;
        let device = activity.get_table().get_device(reader.process);
        let copied_count = activity.disk_copies.count_earlier_edits(device);
        let mut latest_index =
            received_index.filter(|&index| !activity.has_peer_message() && index >= copied_count);
        while let Some((_, index)) =
            (self.acknowledgements).pop_front_if(|entry| entry.0 < reader.time)
        {
            let record = &records[index as usize];
            if record.start_count == reader.start_count
                && record.disk_replacement_count == reader.disk_replacement_count
            {
                latest_index = latest_index.max(Some(index));
            }
        }
        let Some(index) = latest_index.filter(|&index| index >= excuse.edit_count) else {
            return false;
        };
        let exchange = Exchange {
            time: reader.time,
            start_count: reader.start_count,
        };
        let first = *self.first_exchange.get_or_insert(exchange);
        let edit_time = records[index as usize].time;
        let timeout = evidence.contracts.shared.max_convergence_time
            + evidence.transfer_allowance.compute_duration();
        let is_completed = self.completion.is_none()
            && edit_time > first.time
            && (evidence.activity).has_run_for(reader.process, first.time, edit_time, timeout);
        if is_completed {
            self.completion = Some(exchange);
        }
        is_completed
    }
}

impl Evidence<'_> {
    /// Returns the excuse for the latest restore or revocation before `reader`, without its end.
    pub(super) fn find_replica_excuse(&self, reader: &Reader) -> Option<ReplicaExcuse> {
        let restore = self.restores[..reader.restore_count as usize].last();
        let (edit_count, reason) = Ord::max(
            (
                restore.map_or(0, |restore| restore.edit_count),
                ExcuseReason::BackendRestore,
            ),
            (reader.discarded_edit_count, ExcuseReason::Revocation),
        );
        (edit_count > 0).then_some(ReplicaExcuse {
            reason,
            edit_count,
            end: None,
        })
    }

    /// Returns true if nothing has reached the process of `reader` from `delay` before `time` until
    /// its read. Another process of its device could reach it through the disk.
    pub(super) fn is_isolated(
        &self,
        reader: &Reader,
        time: VirtualTime,
        delay: VirtualDuration,
    ) -> bool {
        let processes = (self.activity.get_table()).list_device_processes(reader.process);
        processes.len() == 1
            && (self.activity).has_run_for(
                reader.process,
                reader.last_input_at,
                time,
                delay.max(DISPLAY_TIMEOUT),
            )
            && self.is_loaded(reader.client, reader.start_count, time)
    }
}
