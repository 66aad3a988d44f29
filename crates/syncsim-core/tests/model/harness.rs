//! Drives a model directly: the test states what each author sees and what is required.

use std::collections::BTreeMap;

use syncsim_core::contract::{ConflictPolicy, Contract, EditKind};
use syncsim_core::engine::EngineResult;
use syncsim_core::id::{ClientId, EditId, ItemId, NotebookId, Seed, StepId};
use syncsim_core::ledger::{EditRecord, Ledger, Requirement};
use syncsim_core::model::notebook::{NoteEdit, NotebookModel};
use syncsim_core::model::rows::{RowEdit, RowModel};
use syncsim_core::model::{Model, NotebookState, StateReader};
use syncsim_core::plan::{Action, EditIntent, PLAN_VERSION, Plan, SettlementPlan, Step};
use syncsim_core::result::{Coverage, Violation};
use syncsim_core::time::{VirtualDuration, VirtualTime};

pub const NOTEBOOK: NotebookId = NotebookId(0);

/// A model whose edits the test can apply to one replica's state.
pub trait LocalEdits: Model {
    fn apply_edit(edit: &Self::Edit, state: &mut NotebookState<Self>);
}

impl LocalEdits for NotebookModel {
    fn apply_edit(edit: &NoteEdit, state: &mut NotebookState<Self>) {
        let id = edit.get_note_id();
        let note = edit.apply_to(state.remove(&id));
        state.extend(note.map(|note| (id, note)));
    }
}

impl LocalEdits for RowModel {
    fn apply_edit(edit: &RowEdit, state: &mut NotebookState<Self>) {
        let id = edit.get_row_id();
        let row = edit.apply_to(state.remove(&id));
        state.extend(row.map(|row| (id, row)));
    }
}

/// The author's state, the items that were read, and how often the author has restarted.
struct Reader<'a, M: Model>(&'a NotebookState<M>, &'a mut Vec<ItemId>, u32);

impl<M: Model> StateReader<M> for Reader<'_, M> {
    fn list_items(&mut self) -> EngineResult<Vec<ItemId>> {
        Ok(self.0.keys().copied().collect())
    }

    fn find_undo_session(&mut self) -> Option<u64> {
        Some(self.2.into())
    }

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<M::Item>> {
        self.1.push(item);
        Ok(self.0.get(&item).cloned())
    }
}

pub fn create_intent(client: u32, kind: EditKind, target: u32, selector: u32) -> EditIntent {
    EditIntent {
        client: ClientId(client),
        notebook: NOTEBOOK,
        kind,
        target: Some(ItemId(target)),
        selector,
        size_bytes: 6,
        non_ascii: false,
    }
}

pub struct Harness<M> {
    pub model: M,
    pub ledger: Ledger,
    /// The wall clock of the next edit.
    pub wall_clock_millis: u64,
    /// The items that the model read for the latest edit.
    pub read_ids: Vec<ItemId>,
    restart_counts: BTreeMap<ClientId, u32>,
    wipe_counts: BTreeMap<ClientId, u32>,
}

impl<M: Model> Harness<M> {
    pub fn new(conflict_policy: ConflictPolicy) -> Self {
        Self::with_plan(conflict_policy, &[])
    }

    /// Step `n` of the plan has `intents[n]`.
    pub fn with_plan(conflict_policy: ConflictPolicy, intents: &[EditIntent]) -> Self {
        let contract = Contract {
            conflict_policy,
            edit_kinds: EditKind::list_model_kinds(M::NAME),
            ..Contract::default()
        };
        Self::with_contract(&contract, intents)
    }

    pub fn with_contract(contract: &Contract, intents: &[EditIntent]) -> Self {
        Self::with_actions(contract, intents.iter().cloned().map(Action::Edit))
    }

    /// Step `n` of the plan has the action `n`.
    pub fn with_actions(contract: &Contract, actions: impl Iterator<Item = Action>) -> Self {
        let steps = (0..).zip(actions).map(|(id, action)| Step {
            id: StepId(id),
            at: VirtualTime(0),
            action,
            process: None,
        });
        let plan = Plan {
            version: PLAN_VERSION,
            seed: Seed(0),
            clients: Vec::new(),
            steps: steps.collect(),
            barrier: VirtualTime(0),
            settlement: SettlementPlan {
                timeout: VirtualDuration::ZERO,
                quiescence_period: VirtualDuration::ZERO,
            },
            event_limit: 0,
            topology: None,
        };
        Self {
            model: M::new(&plan, contract),
            ledger: Ledger::default(),
            wall_clock_millis: 1_000_000,
            read_ids: Vec::new(),
            restart_counts: BTreeMap::new(),
            wipe_counts: BTreeMap::new(),
        }
    }

    /// Prepares the next edit, as a required one. Edits are numbered from 0.
    pub fn prepare_edit(&mut self, intent: &EditIntent, seen: &NotebookState<M>) -> M::Edit {
        let id = EditId(self.ledger.get_records().len() as u32);
        self.read_ids.clear();
        let restart_count = *self.restart_counts.get(&intent.client).unwrap_or(&0);
        let edit = self.model.prepare_edit(
            id,
            intent,
            &mut Reader(seen, &mut self.read_ids, restart_count),
        );
        self.ledger.insert_record(EditRecord {
            excuse: None,
            replica_generation: 0,
            process: Default::default(),
            id,
            client: intent.client,
            notebook: intent.notebook,
            time: VirtualTime(id.0.into()),
            wall_clock_micros: self.wall_clock_millis * 1_000,
            start_count: 1 + restart_count,
            disk_replacement_count: *self.wipe_counts.get(&intent.client).unwrap_or(&0),
            acknowledged_local_at: None,
            acknowledged_backend_at: None,
            is_queued: false,
            waiting_wall_clock_micros: None,
            rejected_at: None,
            requirement: Requirement::Required,
        });
        self.wall_clock_millis += 1;
        edit.unwrap().unwrap()
    }

    /// Returns the state of an author who saw `seen` and made the next edit.
    pub fn make_edit(&mut self, seen: &NotebookState<M>, intent: EditIntent) -> NotebookState<M>
    where
        M: LocalEdits,
    {
        let mut state = seen.clone();
        M::apply_edit(&self.prepare_edit(&intent, seen), &mut state);
        state
    }

    /// Gives the later edits of `client` a new process and, if `is_wiped`, a new disk.
    pub fn restart_client(&mut self, client: u32, is_wiped: bool) {
        *self.restart_counts.entry(ClientId(client)).or_default() += 1;
        *self.wipe_counts.entry(ClientId(client)).or_default() += u32::from(is_wiped);
    }

    /// Acknowledges `edit` at the level `local` when it was made.
    pub fn acknowledge_locally(&mut self, edit: u32) {
        let record = self.ledger.get_record_mut(EditId(edit)).unwrap();
        record.acknowledged_local_at = Some(record.time);
    }

    pub fn set_requirement(&mut self, edit: u32, requirement: Requirement) {
        self.ledger
            .get_record_mut(EditId(edit))
            .unwrap()
            .requirement = requirement;
    }

    /// Returns the number of checked edits, or the first violation.
    pub fn check_state(&mut self, state: &NotebookState<M>) -> Result<u64, Box<Violation>> {
        let mut coverage = Coverage::default();
        (self.model).check_durability(NOTEBOOK, state, &self.ledger, &mut coverage)?;
        self.model.check_state(NOTEBOOK, state, &self.ledger)?;
        Ok(coverage.checked_edit_count)
    }

    /// Returns `pass`, or the oracle, the failure kind and the witness edit.
    pub fn get_outcome(&mut self, state: &NotebookState<M>) -> String {
        let Err(violation) = self.check_state(state) else {
            return "pass".into();
        };
        let edit = violation.witness.edit.map(|edit| format!(" {}", edit.0));
        let edit = edit.unwrap_or_default();
        format!("{} {}{edit}", violation.oracle, violation.kind)
    }
}
