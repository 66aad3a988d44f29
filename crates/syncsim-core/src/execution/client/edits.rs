//! Handing edits to clients.

use super::reads::describe_replica;
use crate::execution::checkers::{Checkers, EditSubmission};
use crate::world::process::operation::state::Progress;
use std::borrow::Cow;
use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::continuation::Continuation;
use super::reader::{ClientReader, CurrentState};
use crate::boundary::Context;
use crate::contract::schema::{SchemaEditKind, SchemaOperation};
use crate::contract::{EditKind, ItemEffect, OptionalEditKind, get_item_effect};
use crate::engine::{Client, Engine, EngineResult};
use crate::execution::simulation::{Abort, Simulation};
use crate::id::{EditId, ItemId, NotebookId};
use crate::index::ProcessIndex;
use crate::ledger::EditRecord;
use crate::model::view::Reader;
use crate::model::{Model, NotebookState, StateReader};
use crate::plan::EditIntent;
use crate::time::VirtualDuration;
use crate::trace::{Handler, TraceEvent};
use crate::world::scheduler::pending::Cause;

/// How long an edit waits before another read, if its author's state may be about to change.
const REREAD_DELAY: VirtualDuration = VirtualDuration::from_secs(2);
/// While no edit has been visible, each of this many is followed by a read of its notebook, and later ones only
/// when their number has doubled. A subscriber, or an offline client that waits for the backend, may show
/// no edit of a bulk step, and those reads would cost the square of its count.
const MAX_CONSECUTIVE_READ_COUNT: u32 = 1_024;

/// Records what the author of an edit reads, for the `view` oracle.
struct RecordingReader<'a, M: Model, C> {
    reader: ClientReader<'a, C>,
    /// The result of a read that has waited. It answers in place of the client.
    snapshot: Option<&'a NotebookState<M>>,
    checkers: &'a mut Checkers,
}

impl<M: Model, C> RecordingReader<'_, M, C> {
    fn describe_read(&mut self) -> Reader {
        let world = &mut *self.reader.world;
        if !world.observations.is_empty() {
            self.checkers.observe_all(&mut world.observations);
        }
        (self.checkers).create_reader(describe_replica(
            world,
            self.reader.process,
            self.reader.notebook,
        ))
    }
}

impl<M: Model, C: Client<M>> StateReader<M> for RecordingReader<'_, M, C> {
    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        let ids = match self.snapshot {
            Some(state) => state.keys().copied().collect(),
            None => self.reader.list_items()?,
        };
        let reader = self.describe_read();
        self.checkers.view_log.record_list(reader, &ids);
        Ok(ids)
    }

    fn has_edit_kind(&self, kind: &EditKind) -> bool {
        let world = &*self.reader.world;
        let process = self.reader.process;
        let version = world.find_previous_version(process);
        version.is_none_or(|version| version.has_edit_kind(kind))
            && (!world.contracts.has_kinds()
                || world.get_contract(process).edit_kinds.contains(kind))
    }

    fn find_undo_session(&mut self) -> Option<u64> {
        let reader = self.describe_read();
        // A client may discard its replica after a revocation, and a rejected edit may or may not be on its undo
        // stack. Both counts only grow, so their sum changes whenever one does.
        let rejection_count = self.checkers.count_own_rejections(reader.client) as u64;
        let reset_count = u64::from(reader.discarded_edit_count) + rejection_count;
        // After a restore, it may discard its replica at an unknown time.
        (reader.restore_count == 0).then_some(u64::from(reader.start_count) << 32 | reset_count)
    }

    fn read_item(&mut self, id: ItemId) -> EngineResult<Option<M::Item>> {
        let item = match self.snapshot {
            Some(state) => state.get(&id).cloned(),
            None => self.reader.read_item(id)?,
        };
        if M::VIEW_SCHEMA.is_some() {
            let reader = self.describe_read();
            (self.checkers.view_log).record_item::<M>(reader, id, item.as_ref());
        }
        Ok(item)
    }
}

impl<'a, E: Engine> Simulation<'a, E> {
    /// Returns the edit of an `Input::Edit`. A `step_index` beyond the plan stands for a repetition of
    /// `repeated_edit`, under a new ID.
    fn get_edit(&self, step_index: u32) -> (EditId, Cow<'a, EditIntent>) {
        let steps = &self.plan.steps;
        let edit = match steps.get(step_index as usize) {
            Some(step) => {
                (step.action.get_edit()).map(|intent| (EditId(step.id.0), Cow::Borrowed(intent)))
            }
            None => self.repeated_edit.clone().map(|intent| {
                let last_id = steps.iter().map(|step| step.id.0).max().unwrap_or(0);
                (
                    EditId(last_id + 1 + step_index - steps.len() as u32),
                    Cow::Owned(intent),
                )
            }),
        };
        edit.expect("an edit input refers to an edit")
    }

    fn is_planned_edit(&self, step_index: u32) -> bool {
        (step_index as usize) < self.plan.steps.len()
    }

    fn count_executed_edit(&mut self, step_index: u32) {
        self.executed_edit_count += u32::from(self.is_planned_edit(step_index));
    }

    /// Prepares the edit of a step against `snapshot`, or against reads of the client, and hands it over.
    pub(in crate::execution) fn apply_edit(
        &mut self,
        process: ProcessIndex,
        step_index: u32,
        cause: Cause,
        snapshot: Option<&NotebookState<E::Model>>,
    ) -> Result<(), Abort> {
        let (id, planned_intent) = self.get_edit(step_index);
        let substitute = self
            .find_intent_during_pause(process, &planned_intent)
            .or_else(|| self.find_substitute_intent(process, &planned_intent));
        let intent = substitute.as_ref().unwrap_or(&planned_intent);
        let notebook = intent.notebook;
        // No user can edit a notebook that the app does not show, or shows read-only.
        if !self.access.is_accessible(process, notebook)
            || (self.world.read_only_members).contains(&(intent.client, notebook))
        {
            self.count_executed_edit(step_index);
            return Ok(());
        }
        self.world.tracer.observer.enter_model();
        let mut reader = RecordingReader {
            reader: ClientReader {
                world: &mut self.world,
                instance: self.instances[process].get_client_mut(),
                value_renamer: self.value_renamer.as_mut(),
                process,
                notebook,
            },
            snapshot,
            checkers: &mut self.checkers,
        };
        let prepared = self.model.prepare_edit(id, intent, &mut reader);
        let Some(prepared) = self.finish_read(process, prepared)? else {
            self.set_continuation(process, Continuation::PrepareEdit { step_index, cause });
            return Ok(());
        };
        self.count_executed_edit(step_index);
        let Some(mut edit) = prepared else {
            return Ok(());
        };

        let is_substitute = substitute.is_some() || self.model.is_last_edit_substitute();
        self.edit_kinds.push(match planned_intent {
            Cow::Borrowed(intent) if !is_substitute => Some(&intent.kind),
            Cow::Borrowed(_) | Cow::Owned(_) => None,
        });
        let world = &mut self.world;
        // The JSON is hashed as well as traced, so that tracing allocates nothing.
        let mut json = std::mem::take(&mut world.scratch_buffer);
        json.clear();
        serde_json::to_writer(&mut json, &edit).expect("a model's edits serialize as JSON");
        let renamed_json =
            (self.value_renamer.as_mut()).map(|renamer| renamer.rename_values(id, &json));
        let device = world.get_device(process);
        let submission = EditSubmission {
            id,
            edit: &edit,
            json: &json,
            renamed_json: renamed_json.as_deref(),
            author: describe_replica(world, process, notebook),
            wall_clock_micros: device.clock.get_micros(world.now),
            is_online: device.is_online(),
        };
        let index = self.checkers.record_edit(&self.model, submission);
        if let (Some(renamer), Some(renamed_json)) = (&mut self.value_renamer, renamed_json) {
            renamer.replace_value(&mut edit, &renamed_json);
        }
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
        world.scratch_buffer = json;

        let instance = self.instances[process].get_client_mut();
        let result = instance.apply_edit(&mut Context::new(world), notebook, id, &edit);
        self.finish_event_handler(result)?;
        self.checkers.finish_edit_handler(index);
        if self.world.is_operation_deferred(process) {
            self.set_continuation(process, Continuation::FinishEdit { notebook, index });
            return Ok(());
        }
        self.finish_edit(process, notebook)
    }

    /// Continues an edit whose author has deferred a read. One read of the whole notebook replaces
    /// the model's reads, which could otherwise see different states.
    pub(super) fn resume_edit(
        &mut self,
        process: ProcessIndex,
        step_index: u32,
        cause: Cause,
    ) -> Result<(), Abort> {
        let notebook = self.get_edit(step_index).1.notebook;
        match self.try_read_current_state(process, notebook)? {
            CurrentState::Unverified(_) if self.may_have_pending_change(process) => {
                self.world
                    .schedule_operation_completion(process, REREAD_DELAY);
                self.set_continuation(process, Continuation::PrepareEdit { step_index, cause });
            }
            CurrentState::Read(state) | CurrentState::Unverified(state) => {
                self.apply_edit(process, step_index, cause, Some(&state))?
            }
            CurrentState::Deferred => {
                self.set_continuation(process, Continuation::PrepareEdit { step_index, cause });
            }
            CurrentState::Abandoned => {
                self.count_executed_edit(step_index);
                self.checkers.abandoned_edit_count += 1;
            }
        }
        Ok(())
    }

    /// Returns true if a timer may yet change the offsets in the state of `process`, whose operation holds its inputs.
    fn may_have_pending_change(&mut self, process: ProcessIndex) -> bool {
        let held_since = self.world.get_operation(process).held_since;
        self.world
            .get_contract(process)
            .edit_kinds
            .iter()
            .any(has_offsets)
            && (self.checkers).may_have_undisplayed_input(process, held_since, self.world.now)
    }

    /// Call it before a handler of `process`, in which a deferred edit may get its timestamp.
    #[inline]
    pub(in crate::execution) fn record_waiting_edit_clock(&mut self, process: ProcessIndex) {
        let world = &self.world;
        let operation = world.processes[process].operation.as_deref();
        if operation.is_some_and(|operation| operation.progress == Progress::Waiting)
            && let Some(Continuation::FinishEdit { index, .. }) = self.continuations[process]
        {
            let micros = world.get_device(process).clock.get_micros(world.now);
            self.checkers.record_waiting_edit(index, micros);
        }
    }

    /// Returns a creation if the state that is read for `intent` may change before the engine applies it. The
    /// edit may wait for a lock of a paused thread, which first commits another author's edit or a rejection.
    #[inline]
    fn find_intent_during_pause(
        &self,
        process: ProcessIndex,
        intent: &EditIntent,
    ) -> Option<EditIntent> {
        let is_creation = |kind: &EditKind| get_item_effect(kind) == ItemEffect::Create;
        if !self.world.may_have_paused_thread(process) || is_creation(&intent.kind) {
            return None;
        }
        let contract = self.world.get_contract(process);
        let start_count = self.world.processes[process].logical_start_count;
        // A start may have to download the edits of an earlier one.
        let is_foreign = |record: &EditRecord| {
            record.notebook == intent.notebook
                && (record.process, record.start_count) != (process, start_count)
        };
        let records = self.checkers.get_ledger().get_records();
        if !contract.rejects_edits && !records.iter().any(is_foreign) {
            return None;
        }
        let version = self.world.find_previous_version(process);
        let kind = contract.edit_kinds.iter().find(|kind| {
            is_creation(kind)
                && OptionalEditKind::from_edit_kind(kind).is_none()
                && version.is_none_or(|version| version.has_edit_kind(kind))
        })?;
        Some(EditIntent {
            kind: kind.clone(),
            target: None,
            ..intent.clone()
        })
    }

    /// Returns the edit that `process` makes in place of `intent`, if its version lacks that kind.
    #[inline]
    fn find_substitute_intent(
        &self,
        process: ProcessIndex,
        intent: &EditIntent,
    ) -> Option<EditIntent> {
        let version = self.world.find_previous_version(process)?;
        if version.may_make_edit(&intent.kind, &self.contract) {
            return None;
        }
        Some(EditIntent {
            kind: version
                .find_substitute_kind(self.world.get_contract(process))?
                .clone(),
            ..intent.clone()
        })
    }

    /// Reads the author of an edit, until some read has shown that edits take effect.
    pub(super) fn finish_edit(
        &mut self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> Result<(), Abort> {
        let edit_count = self.executed_edit_count;
        let is_due = edit_count <= MAX_CONSECUTIVE_READ_COUNT || edit_count.is_power_of_two();
        if self.has_visible_edit || !is_due || self.world.is_exiting(process) {
            return Ok(());
        }
        self.record_reads(process, [notebook].into(), false)
    }

    /// Returns how many edits of each kind the engine received and did not reject.
    pub(in crate::execution) fn count_edits(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::<&EditKind, u64>::new();
        for (record, kind) in self
            .checkers
            .get_ledger()
            .get_records()
            .iter()
            .zip(&self.edit_kinds)
        {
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

/// Returns true if `kind` inserts into a text or a list, whose edits have offsets or indexes.
fn has_offsets(kind: &EditKind) -> bool {
    use SchemaOperation::{InsertElement, InsertText};
    *kind == EditKind::InsertText
        || SchemaEditKind::from_edit_kind(kind)
            .is_some_and(|kind| matches!(kind.operation, InsertText | InsertElement))
}
