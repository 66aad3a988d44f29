//! The record of every edit of an execution: its author, its acknowledgements, and whether it must
//! be present in the final state.

use crate::contract::AcknowledgementLevel;
use crate::excuse::{Excuse, ExcuseReason};
use crate::id::{ClientId, EditId, NotebookId};
use crate::index::ProcessIndex;
use crate::time::VirtualTime;

/// Whether an edit must be in the final state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requirement {
    /// It must be present, unless a present edit validly superseded it.
    Required,
    /// It may be present everywhere or nowhere.
    Optional,
    /// It must be absent.
    Rejected,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EditRecord {
    pub id: EditId,
    pub client: ClientId,
    /// The process of `client` that made the edit.
    pub process: ProcessIndex,
    pub notebook: NotebookId,
    pub time: VirtualTime,
    /// The author's wall clock, in microseconds since the Unix epoch.
    pub wall_clock_micros: u64,
    /// For a deferred edit, the lowest and the highest wall clock in the handlers that ran until its
    /// completion. The engine may have read any of them.
    pub waiting_wall_clock_micros: Option<(u64, u64)>,
    /// Whether the edit waited for its client's start to finish. The engine may then have read the
    /// wall clock at any later time.
    pub is_queued: bool,
    /// How often any process of `client` had started, up to the start that made the edit. So the two
    /// identify that start.
    pub start_count: u32,
    /// How often the author's disk had been wiped or restored.
    pub disk_replacement_count: u32,
    pub acknowledged_local_at: Option<VirtualTime>,
    pub acknowledged_backend_at: Option<VirtualTime>,
    pub rejected_at: Option<VirtualTime>,
    /// Final once settlement has begun to evaluate oracles.
    pub requirement: Requirement,
    /// The fault for which the edit is not required, if any. Final when `requirement` is.
    pub excuse: Option<Excuse>,
    /// It differs between two edits of one client and notebook if the client may have discarded its
    /// replica between them, after a revocation or a restore of the backend. Final when `requirement` is.
    pub replica_generation: u32,
}

impl EditRecord {
    /// Returns true if the process of this edit had made the edit `earlier`, or had it on its disk. Any
    /// other edit may have left the device in a message and then been lost in the crash.
    pub(crate) fn has_replica_of(&self, earlier: &Self) -> bool {
        let is_on_disk = (earlier.acknowledged_local_at).is_some_and(|time| time < self.time)
            && earlier.process == self.process
            && earlier.disk_replacement_count == self.disk_replacement_count
            && earlier.requirement != Requirement::Rejected;
        earlier.client == self.client
            && earlier.replica_generation == self.replica_generation
            && (earlier.start_count == self.start_count || is_on_disk)
    }

    /// Makes a required edit optional, if there is an `excuse`. Of several, the edit keeps the last
    /// reason and the earliest start.
    pub(crate) fn add_excuse(&mut self, excuse: Option<Excuse>) {
        let Some(excuse) = excuse else {
            return;
        };
        let start = (self.excuse).map_or(excuse.start, |other| other.start.min(excuse.start));
        self.excuse = Some(Excuse { start, ..excuse });
        if self.requirement == Requirement::Required {
            self.requirement = Requirement::Optional;
        }
    }

    /// Returns true if the edit must be absent for lack of access, but was acknowledged `backend`.
    pub(crate) fn has_unauthorized_acknowledgement(&self) -> bool {
        self.requirement == Requirement::Rejected
            && self.rejected_at.is_none()
            && self.acknowledged_backend_at.is_some()
    }

    pub(crate) fn has_excuse(&self, reason: ExcuseReason) -> bool {
        self.excuse.is_some_and(|excuse| excuse.reason == reason)
    }

    /// Returns true if the engine's timestamp of this edit must be later than that of `other`, in
    /// milliseconds, the precision of most engines.
    pub(crate) fn has_later_wall_clock(&self, other: &Self) -> bool {
        !self.is_queued
            && !other.is_queued
            && self.get_wall_clock_bounds().0 / 1_000 > other.get_wall_clock_bounds().1 / 1_000
    }

    /// Returns the lowest and the highest timestamp that the engine may have read, in microseconds.
    pub(crate) fn get_wall_clock_bounds(&self) -> (u64, u64) {
        (self.waiting_wall_clock_micros).unwrap_or((self.wall_clock_micros, self.wall_clock_micros))
    }

    /// Records that the engine may have read the timestamp `micros`.
    pub(crate) fn add_wall_clock(&mut self, micros: u64) {
        let (lowest, highest) = self.get_wall_clock_bounds();
        self.waiting_wall_clock_micros = Some((lowest.min(micros), highest.max(micros)));
    }

    /// Returns the time of the edit's first acknowledgement at `level`.
    pub fn get_acknowledgement_time(&self, level: AcknowledgementLevel) -> Option<VirtualTime> {
        match level {
            AcknowledgementLevel::Local => self.acknowledged_local_at,
            AcknowledgementLevel::Backend => self.acknowledged_backend_at,
        }
    }

    /// Returns the highest level at which the edit was acknowledged.
    pub fn find_highest_acknowledgement(&self) -> Option<AcknowledgementLevel> {
        let mut levels = [AcknowledgementLevel::Backend, AcknowledgementLevel::Local].into_iter();
        levels.find(|&level| self.get_acknowledgement_time(level).is_some())
    }

    /// Returns a sentence that says who made the edit and when it was acknowledged.
    pub fn describe_history(&self) -> String {
        let mut text = format!(
            "{} made {} in {} at {}",
            self.client, self.id, self.notebook, self.time
        );
        for (event, time) in [
            ("acknowledged `local`", self.acknowledged_local_at),
            ("acknowledged `backend`", self.acknowledged_backend_at),
            ("rejected", self.rejected_at),
        ] {
            if let Some(time) = time {
                text += &format!("; {event} at {time}");
            }
        }
        let reason = self.excuse.map(|excuse| excuse.reason);
        text + match (self.requirement, reason) {
            (Requirement::Optional, Some(ExcuseReason::Revocation)) => {
                "; optional, because its author lost access"
            }
            (Requirement::Optional, Some(ExcuseReason::BackendRestore)) => {
                "; optional, because the backend was restored"
            }
            (Requirement::Rejected, Some(ExcuseReason::Revocation))
                if self.rejected_at.is_none() =>
            {
                "; counts as rejected, because its author had lost access"
            }
            _ => "",
        }
    }
}

/// The edits that were handed to the engine, in that order.
#[derive(Clone, Debug, Default)]
pub struct Ledger {
    records: Vec<EditRecord>,
    /// For each edit ID, its index in `records` plus 1, or 0.
    positions: Vec<u32>,
    /// For each record, the number of records that its author had had the time to show, if they
    /// were its own. Without an entry, a client shows its edits at once.
    due_edit_counts: Vec<u32>,
}

impl Ledger {
    pub fn insert_record(&mut self, record: EditRecord) {
        let id = record.id.0 as usize;
        if self.positions.len() <= id {
            self.positions.resize(id + 1, 0);
        }
        self.records.push(record);
        self.positions[id] = self.records.len() as u32;
    }

    pub fn get_record(&self, edit: EditId) -> Option<&EditRecord> {
        self.find_index(edit).map(|index| &self.records[index])
    }

    pub fn get_record_mut(&mut self, edit: EditId) -> Option<&mut EditRecord> {
        self.find_index(edit).map(|index| &mut self.records[index])
    }

    pub fn get_records(&self) -> &[EditRecord] {
        &self.records
    }

    pub(crate) fn get_records_mut(&mut self) -> &mut [EditRecord] {
        &mut self.records
    }

    pub(crate) fn set_due_edit_counts(&mut self, due_edit_counts: Vec<u32>) {
        self.due_edit_counts = due_edit_counts;
    }

    /// Returns true if the read before `reader` had to reflect `edit`, which precedes it in program
    /// order.
    pub(crate) fn is_due_before(&self, edit: EditId, reader: EditId) -> bool {
        let count = self
            .find_index(reader)
            .and_then(|index| self.due_edit_counts.get(index));
        count.is_none_or(|&count| self.find_index(edit) < Some(count as usize))
    }

    /// Returns the index of `edit` in [`Ledger::get_records`].
    pub(crate) fn find_index(&self, edit: EditId) -> Option<usize> {
        let position = *self.positions.get(edit.0 as usize)?;
        position.checked_sub(1).map(|index| index as usize)
    }
}
