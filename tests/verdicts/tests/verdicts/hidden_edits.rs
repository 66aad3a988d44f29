//! Each excuse of the `view` oracle ends: the `quick` preset reveals a client that hides an edit only
//! after the event that begins the excuse.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::*;
use syncsim_core::plan::action::{Tab, TabChange};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::result::{Oracle, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_correct_engines::CorrectEngine;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::ReferenceEngine;

/// It is below `max_convergence_time`, so that the final state is right.
const HIDING_TIME: Duration = Duration::from_secs(300);

/// When a client keeps showing the title that it has replaced.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trigger {
    /// The note precedes a restore of the backend.
    BackendRestore,
    /// The note precedes a revocation of the client.
    NewGrant,
    /// The note was created twice.
    Recreation,
    /// Another tab is frozen.
    FrozenTab,
    /// Never, but a deleted note stays hidden even if its deletion is rejected.
    Deletion,
}

#[derive(Default)]
struct History {
    notes: BTreeSet<(NotebookId, ItemId)>,
    /// The notes that fulfill the trigger on every client.
    affected_notes: BTreeSet<(NotebookId, ItemId)>,
}

struct HidingEngine<E> {
    engine: Rc<E>,
    trigger: Trigger,
    plan: Plan,
    history: Rc<RefCell<History>>,
}

struct HidingClient<C> {
    client: C,
    trigger: Trigger,
    history: Rc<RefCell<History>>,
    freezes: Vec<Range<Duration>>,
    revoked_notes: BTreeSet<(NotebookId, ItemId)>,
    /// For each new title of a note, the previous one and the time until which that is shown.
    hidden_titles: BTreeMap<(ItemId, String), (String, Duration)>,
    hidden_notes: BTreeMap<ItemId, Duration>,
}

impl<E: Engine<Model = NotebookModel>> Engine for HidingEngine<E> {
    type Model = NotebookModel;
    type Client = HidingClient<E::Client>;
    type Backend = E::Backend;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new("the tests select a trigger directly"))
    }

    fn get_contract(&self) -> Contract {
        self.engine.get_contract()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        let freezes = self.plan.steps.iter().filter_map(|step| match step.action {
            Action::Tab(Tab {
                client,
                change: TabChange::Freeze(duration),
            }) if context.get_node_id() == client.into() => Some(
                Duration::from_micros(step.at.0)..Duration::from_micros((step.at + duration).0),
            ),
            _ => None,
        });
        Ok(HidingClient {
            freezes: freezes.collect(),
            client: self.engine.start_client(context, config)?,
            trigger: self.trigger,
            history: Rc::clone(&self.history),
            revoked_notes: BTreeSet::new(),
            hidden_titles: BTreeMap::new(),
            hidden_notes: BTreeMap::new(),
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<E::Backend> {
        let history = &mut *self.history.borrow_mut();
        if self.trigger == Trigger::BackendRestore
            && context.get_restore_count() > 0
            && history.affected_notes.is_empty()
        {
            history.affected_notes.clone_from(&history.notes);
        }
        self.engine.start_backend(context, config)
    }
}

impl<C: Node> Node for HidingClient<C> {
    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: syncsim::stream::StreamEvent,
    ) -> EngineResult<()> {
        self.client.handle_stream_event(context, event)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        self.client.handle_event(context, event)
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        event: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.client.handle_device_event(context, event)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        if self.trigger == Trigger::NewGrant && !change.is_member {
            let history = self.history.borrow();
            self.revoked_notes.extend(
                history
                    .notes
                    .iter()
                    .filter(|note| note.0 == change.notebook),
            );
        }
        self.client.handle_access_change(context, change)
    }
}

impl<C: Client<NotebookModel>> Client<NotebookModel> for HidingClient<C> {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        let note = edit.get_note_id();
        let now = context.get_simulator_time();
        let history = &mut *self.history.borrow_mut();
        let key = (notebook, note);
        let is_affected =
            history.affected_notes.contains(&key) || self.revoked_notes.contains(&key);
        let end = match self.trigger {
            Trigger::FrozenTab => {
                (self.freezes.iter()).find_map(|freeze| freeze.contains(&now).then_some(freeze.end))
            }
            _ => is_affected.then_some(Duration::MAX),
        };
        match (edit, end) {
            (NoteEdit::CreateNote { .. }, _)
                if !history.notes.insert(key) && self.trigger == Trigger::Recreation =>
            {
                history.affected_notes.insert(key);
            }
            (NoteEdit::CreateNote { .. }, _) => _ = self.hidden_notes.remove(&note),
            (NoteEdit::DeleteNote { .. }, _) if self.trigger == Trigger::Deletion => {
                self.hidden_notes.insert(note, now + HIDING_TIME);
            }
            (NoteEdit::SetTitle { title, .. }, Some(end)) => {
                let previous = self
                    .client
                    .read_item(context, notebook, note)?
                    .unwrap_or_default();
                self.hidden_titles.insert(
                    (note, title.clone()),
                    (previous.title, end.min(now + HIDING_TIME)),
                );
            }
            _ => {}
        }
        self.client.apply_edit(context, notebook, id, edit)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.hidden_notes
            .retain(|_, end| context.get_simulator_time() < *end);
        let mut notes = self.client.list_items(context, notebook)?;
        notes.retain(|note| !self.hidden_notes.contains_key(note));
        Ok(notes)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        item: ItemId,
    ) -> EngineResult<Option<Note>> {
        let now = context.get_simulator_time();
        let mut note = self.client.read_item(context, notebook, item)?;
        if let Some(note) = &mut note
            && let Some((previous, end)) = self.hidden_titles.get(&(item, note.title.clone()))
            && now < *end
        {
            note.title.clone_from(previous);
        }
        Ok(note.filter(|_| self.hidden_notes.get(&item).is_none_or(|&end| now >= end)))
    }
}

/// Asserts that some seeds fail the `view` oracle with `trigger`, and that `engine` itself passes them.
#[track_caller]
fn assert_quick_seeds_reveal(engine: impl Engine<Model = NotebookModel>, trigger: Trigger) {
    const MIN_FAILURE_COUNT: usize = 3;
    const SEED_COUNT: u64 = 2_000;
    let scenario = Scenario::get_preset("quick").unwrap();
    let engine = Rc::new(engine);
    let mut contract = engine.get_contract();
    // The wrapper forwards no error status, and reads the monotonic clock as the plan's time.
    contract.survived_faults.remove(&FaultKind::ErrorResponse);
    contract.survived_faults.remove(&FaultKind::Suspension);
    let is_failing = |plan: &Plan| {
        let engine = HidingEngine {
            engine: Rc::clone(&engine),
            trigger,
            plan: plan.clone(),
            history: Rc::default(),
        };
        let outcome = execute_plan(&engine, plan, Box::new(NullObserver)).outcome;
        matches!(outcome, Outcome::Fail(violation) if violation.oracle == Oracle::View)
    };
    let failing_plans = (0..SEED_COUNT)
        .map(|seed| generate_plan(&scenario, &contract, Seed(seed)).unwrap())
        .filter(is_failing);
    if std::env::var_os("PRINT_FAILURE_RATES").is_some() {
        println!("{trigger:?}: {} failures", failing_plans.clone().count());
    }
    let plans = Vec::from_iter(failing_plans.take(MIN_FAILURE_COUNT));
    assert_eq!(plans.len(), MIN_FAILURE_COUNT);
    for plan in plans {
        let result = execute_plan(&*engine, &plan, Box::new(NullObserver));
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", plan.seed);
    }
}

#[test]
fn edit_that_is_hidden_after_a_restore_of_the_backend_fails() {
    assert_quick_seeds_reveal(ReferenceEngine::default(), Trigger::BackendRestore);
}

#[test]
fn edit_that_is_hidden_after_a_new_grant_fails() {
    assert_quick_seeds_reveal(ReferenceEngine::default(), Trigger::NewGrant);
}

#[test]
fn edit_that_is_hidden_after_a_recreation_fails() {
    assert_quick_seeds_reveal(ReferenceEngine::default(), Trigger::Recreation);
}

#[test]
fn edit_that_is_hidden_while_another_tab_is_frozen_fails() {
    assert_quick_seeds_reveal(ReferenceEngine::default(), Trigger::FrozenTab);
}

#[test]
fn note_that_stays_hidden_after_its_rejected_deletion_fails() {
    let options = EngineOptions::from([("design".into(), "validating".into())]);
    let engine = CorrectEngine::<NotebookModel>::configure(&options).unwrap();
    assert_quick_seeds_reveal(engine, Trigger::Deletion);
}
