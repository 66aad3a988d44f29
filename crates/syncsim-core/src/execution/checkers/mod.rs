//! The record of an execution, and the oracles that judge it.
//!
//! The checkers receive observations, and copies of what clients read. A use of any type, field or method
//! of the world does not compile here. The module is private to `execution`, so the world cannot name it.

mod activity;
mod deliveries;
mod disk_copies;
mod edits;
mod judgement;
mod membership;
pub(super) mod meters;
pub(super) mod oracle;
mod stall_log;
mod subscriptions;

use std::rc::Rc;

use self::activity::ActivityLog;
use self::deliveries::DeliverySearch;
use self::membership::Memberships;
use self::meters::Meters;
use self::meters::transfer_time::TransferAllowance;
use self::oracle::classification::BackendRestore;
use self::oracle::engine_error;
use self::oracle::sync_status::SyncStatusLog;
use self::subscriptions::Subscriptions;
use crate::contract::NodeContracts;
use crate::id::{ClientId, NodeId};
use crate::index::ProcessIndex;
use crate::ledger::Ledger;
use crate::model::view::ViewLog;
use crate::observation::{Observation, ObservationRecord};
use crate::plan::Plan;
use crate::process_table::ProcessTable;
use crate::result::{Coverage, Violation};
use crate::time::VirtualTime;

pub(super) use self::edits::EditSubmission;

pub(super) struct Checkers {
    contracts: Rc<NodeContracts>,
    table: Rc<ProcessTable>,
    ledger: Ledger,
    activity: ActivityLog,
    memberships: Memberships,
    subscriptions: Subscriptions,
    sync_statuses: SyncStatusLog,
    /// In their order.
    restores: Vec<BackendRestore>,
    /// `None` unless the contract asks for the `isolation` oracle.
    delivery_search: Option<DeliverySearch>,
    /// The first violation that an observation has shown by itself.
    violation: Option<Box<Violation>>,
    /// The first read that showed an item of a notebook that its process had left.
    revoked_item: Option<Box<Violation>>,
    pub(super) view_log: ViewLog,
    pub(super) meters: Meters,
    pub(super) transfer_allowance: TransferAllowance,
    /// The counts of what has been judged.
    pub(super) coverage: Coverage,
    /// The reads of a notebook that have no result, because of `ExcuseReason::ConcurrentWrite`.
    pub(super) abandoned_read_count: u64,
    /// The edits that were not made, because the read that prepares them had no result.
    pub(super) abandoned_edit_count: u64,
}

impl Checkers {
    pub(super) fn new(
        plan: &Plan,
        contracts: Rc<NodeContracts>,
        table: Rc<ProcessTable>,
        view_log: ViewLog,
    ) -> Self {
        Self {
            ledger: Ledger::default(),
            activity: ActivityLog::new(table.clone()),
            memberships: Memberships::default(),
            subscriptions: Subscriptions::default(),
            sync_statuses: SyncStatusLog::new(&table),
            restores: Vec::new(),
            delivery_search: DeliverySearch::new(plan, &contracts.shared),
            violation: None,
            revoked_item: None,
            view_log,
            meters: Meters::new(plan, &contracts, table.clone()),
            transfer_allowance: TransferAllowance::new(plan, &table),
            coverage: Coverage::default(),
            abandoned_read_count: 0,
            abandoned_edit_count: 0,
            contracts,
            table,
        }
    }

    /// Records what has happened to `process`. The times of the calls must not decrease.
    #[inline(always)]
    pub(super) fn observe(
        &mut self,
        time: VirtualTime,
        process: ProcessIndex,
        observation: &Observation,
    ) {
        let activity = &mut self.activity;
        let edit_count = activity.get_edit_count();
        match *observation {
            Observation::Started => activity.record_start(process, time),
            Observation::LogicallyStarted => activity.record_logical_start(process, time),
            Observation::Stopped => {
                activity.record_stop(process, time);
                self.sync_statuses.record_status(process, None, time);
            }
            Observation::SyncStatusReported(status) => {
                self.sync_statuses
                    .record_status(process, Some(status), time)
            }
            Observation::LoadingChanged { is_loading } => {
                activity.record_loading(process, is_loading, time)
            }
            Observation::SuspensionChanged => activity.record_suspension_change(process, time),
            Observation::Stalled { end } => activity.record_timer_delay(process, time, end),
            Observation::Frozen {
                stall_end,
                resume_time,
            } => activity.record_freeze(process, time, stall_end, resume_time),
            Observation::StorageRead => activity.record_storage_read(process),
            Observation::StorageWritten => activity.record_write(process, time),
            Observation::SyncStarted { end } => activity.record_sync(process, time, end),
            Observation::StorageFailed => {
                // The engine has `persistence_delay` to repeat the call, and need not repeat a write to a cache.
                let contract = self.contracts.get_contract(self.table.rows[process].node);
                activity.record_timer_delay(process, time, time + contract.persistence_delay);
                activity.record_storage_failure(process, time);
            }
            Observation::UnsyncedWritesDropped => activity.record_lost_writes(process),
            Observation::DiskCrashed {
                mode,
                had_unsynced_writes,
                written_back_until,
            } => activity.record_crash(process, mode, had_unsynced_writes, written_back_until),
            Observation::DiskReplaced { is_empty } => {
                activity.record_disk_replacement(process, is_empty)
            }
            Observation::DiskCopied { source } => activity.record_disk_copy(process, source, time),
            Observation::BackendRestored { backup_time } => self.restores.push(BackendRestore {
                time,
                backup_time,
                edit_count,
            }),
            Observation::ConnectionAttempted => {
                self.meters.record_connection_attempt(process, time)
            }
            Observation::RequestRefused => activity.record_refusal(process, time),
            Observation::SentAfterClose {
                connection,
                peer,
                start_count,
            } => {
                (self.meters.stale_sends).record_send(process, start_count, connection, peer, time)
            }
            Observation::MessageDelivered { sender } => {
                activity.record_delivery(sender, process, time)
            }
            Observation::NotificationDelivered => activity.record_notification(process),
            Observation::AccessWithheld { notebook } => {
                (self.memberships).begin_exclusion(self.get_client_id(process), notebook, 0)
            }
            Observation::AccessChanged {
                notebook,
                is_member,
            } => {
                let client = self.get_client_id(process);
                if is_member {
                    self.memberships.end_exclusion(client, notebook);
                } else {
                    self.memberships
                        .begin_exclusion(client, notebook, edit_count);
                    self.memberships.record_revocation(client, notebook, time);
                }
            }
            Observation::RevocationDelivered { notebook } => {
                let client = self.get_client_id(process);
                (self.memberships).record_notification(client, notebook, None, edit_count);
            }
            Observation::AccessChangeHandled {
                notebook,
                is_member,
            } => {
                activity.record_input(process, time);
                if !is_member {
                    let client = self.get_client_id(process);
                    (self.memberships).record_notification(
                        client,
                        notebook,
                        Some(process),
                        edit_count,
                    );
                }
            }
            Observation::AccessLoaded { notebook } => {
                let client = self.get_client_id(process);
                (self.memberships).record_start(client, notebook, process, edit_count);
                self.subscriptions
                    .record_notification((client, notebook), process, edit_count);
            }
            Observation::QueryChanged {
                notebook,
                ref query,
            } => {
                let client = self.get_client_id(process);
                let has_started = !self.activity.list_starts(client).is_empty();
                self.subscriptions.record_change(
                    (client, notebook),
                    query.clone(),
                    has_started,
                    edit_count,
                );
            }
            Observation::QueryChangeHandled { notebook } => {
                let member = (self.get_client_id(process), notebook);
                self.subscriptions
                    .record_notification(member, process, edit_count);
            }
            Observation::EditQueued(edit) => {
                if let Some(record) = self.ledger.get_record_mut(edit) {
                    record.is_queued = true;
                }
            }
            Observation::EditAnswered {
                edit,
                level,
                logical_start_count,
            } => self.record_answer(time, process, edit, level, logical_start_count),
            Observation::ReadInvalid(ref read) => {
                let node = self.table.rows[process].node;
                (self.violation)
                    .get_or_insert_with(|| read.create_violation(node, time, &self.ledger));
            }
            Observation::EngineFailed(ref failure) => {
                self.report_engine_error(time, process, &failure.kind, &failure.message)
            }
        }
    }

    /// Observes and removes all `records`.
    #[inline(never)]
    pub(super) fn observe_all(&mut self, records: &mut Vec<ObservationRecord>) {
        for record in records.iter() {
            // Most handlers that are observed at all only write.
            match record.observation {
                Observation::StorageWritten => {
                    self.activity.record_write(record.process, record.time)
                }
                _ => self.observe_record(record),
            }
        }
        records.clear();
    }

    #[inline(never)]
    fn observe_record(&mut self, record: &ObservationRecord) {
        self.observe(record.time, record.process, &record.observation);
    }

    /// Returns the first violation among the observations so far.
    #[inline(always)]
    pub(super) fn check_observations(&mut self) -> Result<(), Box<Violation>> {
        match self.violation {
            None => Ok(()),
            Some(_) => self.violation.take().map_or(Ok(()), Err),
        }
    }

    pub(super) fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub(super) fn get_activity(&self) -> &ActivityLog {
        &self.activity
    }

    fn get_client_id(&self, process: ProcessIndex) -> ClientId {
        match self.table.rows[process].node {
            NodeId::Client(client) => client,
            NodeId::Backend => unreachable!("only clients are members, and are read and edited"),
        }
    }

    #[cold]
    fn report_engine_error(
        &mut self,
        time: VirtualTime,
        process: ProcessIndex,
        kind: &str,
        message: &str,
    ) {
        self.violation.get_or_insert_with(|| {
            let name = self.table.describe_process(process);
            engine_error::create_violation(
                self.table.rows[process].node,
                &name,
                time,
                kind,
                message,
            )
        });
    }
}
