//! Records the edits, the engine's answers to them, and the circumstances of each read.

use super::Checkers;
use super::oracle::view::DISPLAY_TIMEOUT;
use crate::contract::AcknowledgementLevel;
use crate::id::{ClientId, EditId};
use crate::index::ProcessIndex;
use crate::ledger::{EditRecord, Requirement};
use crate::model::Model;
use crate::model::view::Reader;
use crate::observation::ReplicaState;
use crate::time::VirtualTime;

/// An edit that its author is about to receive.
pub(crate) struct EditSubmission<'a, M: Model> {
    pub(in crate::execution) id: EditId,
    pub(in crate::execution) edit: &'a M::Edit,
    pub(in crate::execution) json: &'a [u8],
    /// What the engine gets instead of `json`, in the control run of `isolation`.
    pub(in crate::execution) renamed_json: Option<&'a [u8]>,
    pub(in crate::execution) author: ReplicaState,
    pub(in crate::execution) wall_clock_micros: u64,
    pub(in crate::execution) is_online: bool,
}

impl Checkers {
    /// Returns the edit's index in the ledger.
    pub(in crate::execution) fn record_edit<M: Model>(
        &mut self,
        model: &M,
        submission: EditSubmission<'_, M>,
    ) -> u32 {
        let EditSubmission { id, author, .. } = submission;
        let json = submission.renamed_json.unwrap_or(submission.json);
        let index = self.activity.get_edit_count();
        let client = self.get_client_id(author.process);
        let membership = self.memberships.get_membership(client, author.notebook);
        let record = EditRecord {
            id,
            client,
            process: author.process,
            notebook: author.notebook,
            time: author.time,
            wall_clock_micros: submission.wall_clock_micros,
            start_count: author.logical_start_count,
            disk_replacement_count: author.disk_replacement_count,
            acknowledged_local_at: None,
            acknowledged_backend_at: None,
            is_queued: false,
            waiting_wall_clock_micros: None,
            rejected_at: None,
            requirement: Requirement::Optional,
            excuse: None,
            replica_generation: membership.discarded_edit_count,
        };
        (self.view_log).record_edit(model, &record, index, submission.edit);
        self.ledger.insert_record(record);
        self.activity.record_edit(!submission.is_online);
        self.meters.record_edit(author.process, json);
        self.transfer_allowance
            .record_edit(author.notebook, submission.json);
        if let Some(search) = &mut self.delivery_search {
            search.record_edit(id, json, submission.json, !membership.is_excluded());
        }
        index
    }

    /// Call it once the handler of the edit with the ledger index `index` has been observed.
    pub(in crate::execution) fn finish_edit_handler(&mut self, index: u32) {
        if self.ledger.get_records()[index as usize].is_queued {
            self.view_log.record_queued_edit(index as usize);
        }
    }

    /// Records that the deferred edit with the ledger index `index` may get the timestamp `micros`.
    pub(in crate::execution) fn record_waiting_edit(&mut self, index: u32, micros: u64) {
        let record = &mut self.ledger.get_records_mut()[index as usize];
        record.add_wall_clock(micros);
        self.view_log.record_waiting_edit(record, index);
    }

    /// Returns true if `process`, whose inputs are held from `held_since` on, need not yet show one of them.
    pub(in crate::execution) fn may_have_undisplayed_input(
        &self,
        process: ProcessIndex,
        held_since: VirtualTime,
        now: VirtualTime,
    ) -> bool {
        let input_time = (self.activity).get_last_input_time(self.get_client_id(process));
        !(self.activity).has_run_for(process, input_time.min(held_since), now, DISPLAY_TIMEOUT)
    }

    /// Describes a read of `replica` that has just returned.
    pub(in crate::execution) fn create_reader(&self, replica: ReplicaState) -> Reader {
        let client = self.get_client_id(replica.process);
        let membership = self.memberships.get_membership(client, replica.notebook);
        Reader {
            client,
            process: replica.process,
            notebook: replica.notebook,
            start_count: replica.logical_start_count,
            disk_replacement_count: replica.disk_replacement_count,
            time: replica.time,
            edit_count: self.activity.get_edit_count(),
            discarded_edit_count: membership.discarded_edit_count,
            query_history_length: self
                .subscriptions
                .get_history(client, replica.notebook)
                .get_length(),
            last_input_at: self.activity.get_last_input_time(client),
            restore_count: self.restores.len() as u32,
            reachable_edit_count: self.activity.count_reachable_edits(replica.process),
            received_edit_count: self.activity.count_received_edits(replica.process),
        }
    }

    /// Returns the number of its own edits that `client` has rejected.
    pub(in crate::execution) fn count_own_rejections(&self, client: ClientId) -> usize {
        let edits = self.activity.author_rejections.keys();
        let records = edits.filter_map(|&edit| self.ledger.get_record(edit));
        records.filter(|record| record.client == client).count()
    }

    /// Records an acknowledgement by `process`, or without a `level` a rejection.
    pub(super) fn record_answer(
        &mut self,
        time: VirtualTime,
        process: ProcessIndex,
        edit: EditId,
        level: Option<AcknowledgementLevel>,
        logical_start_count: u32,
    ) {
        let Some(index) = self.ledger.find_index(edit) else {
            let message = format!("answered {edit}, which no client made");
            return self.report_engine_error(time, process, "unknown_edit", &message);
        };
        let record = &mut self.ledger.get_records_mut()[index];
        // A clone may take the edits on its disk for its own. Its answer tells their author's user nothing,
        // and obliges that device to nothing.
        let device = self.table.get_device(process);
        let author_device = self.table.get_device(record.process);
        let copies = &self.activity.disk_copies;
        if copies
            .list_copies(author_device, index as u32)
            .any(|copy| copy.holder == device)
        {
            return;
        }
        let answered_at = match level {
            Some(AcknowledgementLevel::Local) => &mut record.acknowledged_local_at,
            Some(AcknowledgementLevel::Backend) => &mut record.acknowledged_backend_at,
            None => &mut record.rejected_at,
        };
        if answered_at.is_none() {
            *answered_at = Some(time);
            if let Some(level) = level {
                (self.activity).record_acknowledgement(edit, index as u32, record.process, level);
            } else if self.table.rows[process].node == record.client.into() {
                (self.activity.author_rejections).insert(edit, logical_start_count);
            }
        }
        let record = &self.ledger.get_records()[index];
        if record.rejected_at.is_some()
            && record.acknowledged_backend_at.is_some()
            && !(self.get_fault_history()).may_revise_answer(index as u32, record)
        {
            let message = format!("{edit} was both rejected and acknowledged `backend`");
            self.report_engine_error(time, process, "rejected_acknowledged_edit", &message);
        } else if level.is_none() && !self.contracts.get_contract(record.client).rejects_edits {
            let message = format!("rejected {edit}, but the contract's `rejects_edits` is false");
            self.report_engine_error(time, process, "undeclared_rejection", &message);
        }
    }
}
