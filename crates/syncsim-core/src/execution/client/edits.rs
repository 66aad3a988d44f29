//! Handing edits to clients.

use std::borrow::Cow;
use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::reader::ClientReader;
use crate::boundary::Context;
use crate::contract::AcknowledgementLevel;
use crate::contract::EditKind;
use crate::engine::{Client, Engine, EngineResult};
use crate::execution::checkers::oracle::classification::{self, FaultHistory};
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{EditId, ItemId, NotebookId};
use crate::index::ProcessIndex;
use crate::ledger::{EditRecord, Requirement};
use crate::model::view::{Reader, ViewLog};
use crate::model::{Model, NotebookState, StateReader};
use crate::plan::{Action, EditIntent, Step};
use crate::trace::{Handler, TraceEvent};
use crate::world::World;
use crate::world::process::operation::state::Continuation;
use crate::world::scheduler::pending::Cause;

/// Records what the author of an edit reads, for the `view` oracle.
struct RecordingReader<'a, M: Model, C> {
    reader: ClientReader<'a, C>,
    /// The result of a read that has waited. It answers in place of the client.
    snapshot: Option<&'a NotebookState<M>>,
    view_log: &'a mut ViewLog,
}

impl<M: Model, C> RecordingReader<'_, M, C> {
    fn describe_read(&self) -> Reader {
        (self.reader.world).create_reader(self.reader.process, self.reader.notebook)
    }
}

impl<M: Model, C: Client<M>> StateReader<M> for RecordingReader<'_, M, C> {
    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let ids = match self.snapshot {
            Some(state) => state.keys().copied().collect(),
            None => self.reader.list_items()?,
        };
        self.view_log.record_list::<M>(self.describe_read(), &ids);
        Ok(ids)
    }

    fn has_edit_kind(&self, kind: &EditKind) -> bool {
        let version = (self.reader.world).find_previous_version(self.reader.process);
        version.is_none_or(|version| version.has_edit_kind(kind))
    }

    fn read_item(&mut self, id: ItemId) -> EngineResult<Option<M::Item>> {
        let item = match self.snapshot {
            Some(state) => state.get(&id).cloned(),
            None => self.reader.read_item(id)?,
        };
        if M::VIEW_SCHEMA.is_some() {
            (self.view_log).record_item::<M>(self.describe_read(), id, item.as_ref());
        }
        Ok(item)
    }
}

fn get_intent(step: &Step) -> &EditIntent {
    match &step.action {
        Action::Edit(intent) => intent,
        _ => unreachable!("an edit input refers to an edit step"),
    }
}

impl<E: Engine> Simulation<'_, E> {
    /// Prepares the edit of a step against `snapshot`, or against reads of the client, and hands it over.
    pub(crate) fn apply_edit(
        &mut self,
        process: ProcessIndex,
        step_index: u32,
        cause: Cause,
        snapshot: Option<&NotebookState<E::Model>>,
    ) -> Result<(), Abort> {
        let step = &self.plan.steps[step_index as usize];
        let planned_intent = get_intent(step);
        let substitute = self.world.find_substitute_intent(process, planned_intent);
        let intent = substitute.as_ref().unwrap_or(planned_intent);
        let id = EditId(step.id.0);
        let notebook = intent.notebook;
        // No user can edit a notebook that the app does not show.
        if !self.world.access.is_accessible(process, notebook) {
            self.executed_edit_count += 1;
            return Ok(());
        }
        self.world.tracer.observer.enter_model();
        let mut reader = RecordingReader {
            reader: ClientReader {
                world: &mut self.world,
                instance: self.instances[process].get_client_mut(),
                process,
                notebook,
            },
            snapshot,
            view_log: &mut self.view_log,
        };
        let prepared = self.model.prepare_edit(id, intent, &mut reader);
        let Some(prepared) = self.finish_read(process, prepared)? else {
            (self.world).set_continuation(process, Continuation::PrepareEdit { step_index, cause });
            return Ok(());
        };
        self.executed_edit_count += 1;
        let Some(edit) = prepared else {
            return Ok(());
        };

        let is_substitute = substitute.is_some() || self.model.is_last_edit_substitute();
        let kind = (!is_substitute).then_some(&planned_intent.kind);
        self.edit_kinds.push(kind);
        let world = &mut self.world;
        let index = world.insert_edit_record(id, process, notebook);
        let record = &world.ledger.get_records()[index as usize];
        (self.view_log).record_edit(&self.model, record, index, &edit);
        // The JSON is hashed as well as traced, so that tracing allocates nothing.
        let mut json = std::mem::take(&mut world.scratch_buffer);
        json.clear();
        serde_json::to_writer(&mut json, &edit).expect("a model's edits serialize as JSON");
        world.payload_meter.record_edit(&json);
        world.enter_handler(process, Handler::Edit, cause, xxh3_64(&json));
        world.record_trace(process, || {
            let (kind, target) = self.model.identify_last_edit(intent);
            TraceEvent::Edit {
                id,
                notebook,
                kind: Cow::Borrowed(kind),
                target,
                edit: String::from_utf8_lossy(&json),
            }
        });
        if let Some(isolation) = &mut world.isolation {
            let client = world.ledger.get_records()[index as usize].client;
            let membership = world.access.memberships.get_membership(client, notebook);
            isolation
                .oracle
                .record_edit(id, &json, !membership.is_excluded());
        }
        world.scratch_buffer = json;

        let instance = self.instances[process].get_client_mut();
        let result = instance.apply_edit(&mut Context::new(world), notebook, id, &edit);
        if world.ledger.get_records()[index as usize].is_queued {
            self.view_log.record_queued_edit(index as usize);
        }
        self.finish_event_handler(result)?;
        if self.world.is_operation_deferred(process) {
            (self.world).set_continuation(process, Continuation::FinishEdit { notebook, index });
            return Ok(());
        }
        self.finish_edit(process, notebook)
    }

    /// Continues an edit whose author has deferred a read. One read of the whole notebook replaces
    /// the model's reads, which could otherwise see different states.
    pub(crate) fn resume_edit(
        &mut self,
        process: ProcessIndex,
        step_index: u32,
        cause: Cause,
    ) -> Result<(), Abort> {
        let notebook = get_intent(&self.plan.steps[step_index as usize]).notebook;
        let Some(state) = self.try_read_current_state(process, notebook)? else {
            (self.world).set_continuation(process, Continuation::PrepareEdit { step_index, cause });
            return Ok(());
        };
        self.apply_edit(process, step_index, cause, Some(&state))
    }

    /// Call it before a handler of `process`, in which a deferred edit may get its timestamp.
    #[inline]
    pub(crate) fn record_waiting_edit_clock(&mut self, process: ProcessIndex) {
        let world = &mut self.world;
        if let Some(index) = world.find_deferred_edit(process) {
            let micros = world.get_device(process).clock.get_micros(world.now);
            let record = &mut world.ledger.get_records_mut()[index as usize];
            record.add_wall_clock(micros);
            self.view_log.record_waiting_edit(record, index);
        }
    }

    /// Reads the author of an edit, until some read has shown that edits take effect.
    pub(crate) fn finish_edit(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> Result<(), Abort> {
        if self.has_visible_edit || self.world.is_exiting(process) {
            return Ok(());
        }
        self.record_reads(process, [notebook].into(), false)
    }

    /// Returns how many edits of each kind the engine received and did not reject.
    pub(crate) fn count_edits(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::<&EditKind, u64>::new();
        for (record, kind) in self.world.ledger.get_records().iter().zip(&self.edit_kinds) {
            if let (Some(kind), None) = (kind, record.rejected_at) {
                *counts.entry(kind).or_default() += 1;
            }
        }
        let counts = counts.into_iter();
        counts
            .map(|(kind, count)| (kind.to_string(), count))
            .collect()
    }
}

impl World {
    /// Returns the edit's index in the ledger.
    fn insert_edit_record(
        &mut self,
        id: EditId,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> u32 {
        let index = self.activity.get_edit_count();
        let client = self.get_client_id(process);
        let author = &self.processes[process];
        let device = &self.devices[author.get_device()];
        let membership = self.access.memberships.get_membership(client, notebook);
        self.ledger.insert_record(EditRecord {
            id,
            client,
            process,
            notebook,
            time: self.now,
            wall_clock_micros: device.clock.get_micros(self.now),
            start_count: author.logical_start_count,
            disk_replacement_count: device.get_disk_replacement_count(),
            acknowledged_local_at: None,
            acknowledged_backend_at: None,
            is_queued: false,
            waiting_wall_clock_micros: None,
            rejected_at: None,
            requirement: Requirement::Optional,
            excuse: None,
            replica_generation: membership.discarded_edit_count,
        });
        self.activity.record_edit(!device.is_online());
        self.processes[process].retry_meter.record_edit();
        index
    }

    /// Records the circumstances of an acknowledgement by `process`, or for `None` of a rejection,
    /// unless it repeats an earlier one.
    pub(crate) fn record_answer_evidence(
        &mut self,
        process: ProcessIndex,
        edit: EditId,
        level: Option<AcknowledgementLevel>,
    ) {
        let Some(index) = self.ledger.find_index(edit) else {
            return;
        };
        let record = &self.ledger.get_records()[index];
        match level {
            Some(level) if record.get_acknowledgement_time(level).is_none() => {
                (self.activity).record_acknowledgement(edit, index as u32, record.process, level);
            }
            None if record.rejected_at.is_none()
                && self.get_node_id(process) == record.client.into() =>
            {
                let start_count = self.processes[process].logical_start_count;
                self.activity.author_rejections.insert(edit, start_count);
            }
            Some(_) | None => {}
        }
    }

    fn get_fault_history(&self) -> FaultHistory<'_> {
        FaultHistory {
            contract: &self.contract,
            activity: &self.activity,
            memberships: &self.access.memberships,
            restores: &self.backend_backups.restores,
        }
    }

    /// Returns true if the engine may both reject `edit` and acknowledge it `backend`.
    pub(crate) fn may_revise_answer(&self, edit: EditId) -> bool {
        self.ledger.find_index(edit).is_some_and(|index| {
            let record = &self.ledger.get_records()[index];
            (self.get_fault_history()).may_revise_answer(index as u32, record)
        })
    }

    /// Decides for each edit whether it must be in the final state.
    pub(crate) fn classify_edits(&mut self) {
        let mut ledger = std::mem::take(&mut self.ledger);
        (self.get_fault_history()).classify_edits(ledger.get_records_mut());
        classification::count_edits(ledger.get_records(), &mut self.counters.coverage);
        self.ledger = ledger;
    }
}
