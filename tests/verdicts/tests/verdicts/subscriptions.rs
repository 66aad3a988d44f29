//! Each rule of the fault `subscription`, with a plan that breaks it and one that it allows.

use std::time::Duration;

use syncsim::model::notebook::{Note, NoteEdit, NotebookModel};
use syncsim::*;
use syncsim_core::plan::action::{Read, Subscribe};
use syncsim_core::plan::{Action, EditIntent, Plan};
use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_correct_engines::CorrectEngine;

use crate::access::{
    GUEST, NOTEBOOK, OWNER, assert_fails, assert_passes, create_outage, create_plan,
    create_restore, execute,
};

/// The selectors of the edits that write each prefix.
const PREFIX_A: u32 = 0;
const PREFIX_B: u32 = 1;
/// The note that the third step of a plan creates.
const NOTE: ItemId = ItemId(3);
const POLL_TIMER: &str = "note_poll";
const POLL_INTERVAL: Duration = Duration::from_secs(300);

/// One read of a note, which the client's replica has.
struct NoteRead {
    client: ClientId,
    seconds: u64,
    /// The time at which the reading process started.
    start_seconds: u64,
    note: Note,
    is_match: bool,
}

impl NoteRead {
    fn filter_note(self) -> Option<Note> {
        self.is_match.then_some(self.note)
    }

    /// Returns true for the reads of the guest between 100 s and 200 s.
    fn is_in_window(&self) -> bool {
        self.client == GUEST && (100..200).contains(&self.seconds)
    }
}

type ShowNote = fn(NoteRead) -> Option<Note>;

/// A correct engine that replicates everything, and a function that decides what its clients show.
struct FilteringEngine {
    inner: CorrectEngine<NotebookModel>,
    show_note: ShowNote,
    /// Whether a client has a periodic timer for each note that it has created since its start.
    polls_notes: bool,
}

struct FilteringClient<C> {
    inner: C,
    client: ClientId,
    start_seconds: u64,
    show_note: ShowNote,
    polls_notes: bool,
}

fn create_engine(show_note: ShowNote) -> FilteringEngine {
    let options = EngineOptions::from([("design".into(), "state_reupload".into())]);
    FilteringEngine {
        inner: CorrectEngine::configure(&options).unwrap(),
        show_note,
        polls_notes: false,
    }
}

impl Engine for FilteringEngine {
    type Model = NotebookModel;
    type Client = FilteringClient<<CorrectEngine<NotebookModel> as Engine>::Client>;
    type Backend = <CorrectEngine<NotebookModel> as Engine>::Backend;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new("the tests select a function directly"))
    }

    fn get_contract(&self) -> Contract {
        let mut contract = self.inner.get_contract();
        contract.survived_faults.insert(FaultKind::Subscription);
        contract
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        Ok(FilteringClient {
            inner: self.inner.start_client(context, config)?,
            client: config.client,
            start_seconds: context.get_simulator_time().as_secs(),
            show_note: self.show_note,
            polls_notes: self.polls_notes,
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        self.inner.start_backend(context, config)
    }
}

impl<C: Node> Node for FilteringClient<C> {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        if let Event::Timer {
            name: POLL_TIMER, ..
        } = event
        {
            context.set_timer(POLL_TIMER, 0, POLL_INTERVAL);
            return Ok(());
        }
        self.inner.handle_event(context, event)
    }
}

impl<C: Client<NotebookModel>> Client<NotebookModel> for FilteringClient<C> {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: EditId,
        edit: &NoteEdit,
    ) -> EngineResult<()> {
        if self.polls_notes && matches!(edit, NoteEdit::CreateNote { .. }) {
            context.set_timer(POLL_TIMER, 0, POLL_INTERVAL);
        }
        self.inner.apply_edit(context, notebook, id, edit)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        let mut ids = Vec::new();
        for id in self.inner.list_items(context, notebook)? {
            ids.extend(self.read_item(context, notebook, id)?.map(|_| id));
        }
        Ok(ids)
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        id: ItemId,
    ) -> EngineResult<Option<Note>> {
        let query = context.find_query(notebook);
        let note = self.inner.read_item(context, notebook, id)?;
        Ok(note.and_then(|note| {
            (self.show_note)(NoteRead {
                client: self.client,
                seconds: context.get_simulator_time().as_secs(),
                start_seconds: self.start_seconds,
                is_match: query.is_none_or(|query| query.matches_value(&note.title)),
                note,
            })
        }))
    }
}

fn create_query(client: ClientId, prefixes: &[&str]) -> Action {
    let action = Subscribe {
        client,
        notebook: NOTEBOOK,
        prefixes: Some(prefixes.iter().map(|&prefix| prefix.into()).collect()),
    };
    action.into()
}

fn create_edit(client: ClientId, kind: EditKind, selector: u32) -> Action {
    Action::Edit(EditIntent {
        client,
        notebook: NOTEBOOK,
        target: (kind != EditKind::CreateNote).then_some(NOTE),
        kind,
        selector,
        size_bytes: 1,
        non_ascii: false,
    })
}

fn create_read() -> Action {
    let action = Read {
        client: GUEST,
        message_count: 0,
    };
    action.into()
}

/// The guest subscribes to `a-`, and `author` creates [`NOTE`] with `selector`. The guest is read at 50 s
/// and at 150 s.
fn create_guest_plan(
    author: ClientId,
    selector: u32,
    further_steps: impl IntoIterator<Item = (u64, Action)>,
) -> Plan {
    let mut steps = vec![
        (0, create_query(GUEST, &["a-"])),
        (0, create_read()),
        (1, create_edit(author, EditKind::CreateNote, selector)),
        (50, create_read()),
        (150, create_read()),
    ];
    steps.extend(further_steps);
    steps.sort_by_key(|step| step.0);
    create_plan(steps)
}

#[track_caller]
fn assert_outcome(show_note: ShowNote, plan: &Plan, expected: &str) {
    assert_eq!(
        execute(&create_engine(NoteRead::filter_note), plan).outcome,
        Outcome::Pass
    );
    match expected {
        "pass" => assert_eq!(
            execute(&create_engine(show_note), plan).outcome,
            Outcome::Pass
        ),
        _ => assert_fails(&create_engine(show_note), plan, expected),
    }
}

#[test]
fn final_state_has_exactly_the_matching_items() {
    let matching_plan = create_guest_plan(OWNER, PREFIX_A, []);
    let hide_notes: ShowNote = |read| (read.client == OWNER).then_some(read.note);
    assert_outcome(
        hide_notes,
        &matching_plan,
        "convergence: subscribed_item_missing",
    );
    let change_counter: ShowNote = |mut read| {
        read.note.counter += u64::from(read.client == GUEST && read.seconds > 1_000);
        read.filter_note()
    };
    assert_outcome(
        change_counter,
        &matching_plan,
        "convergence: different_states",
    );
    let other_plan = create_guest_plan(OWNER, PREFIX_B, []);
    assert_outcome(
        |read| Some(read.note),
        &other_plan,
        "convergence: item_outside_subscription",
    );
}

#[test]
fn edit_outside_every_query_is_checked() {
    let plan = create_guest_plan(GUEST, PREFIX_B, [(2, create_query(OWNER, &["a-"]))]);
    assert_passes(&create_engine(NoteRead::filter_note), &plan, (1, 0));
    assert_outcome(|_| None, &plan, "durability: missing_edit");
}

#[test]
fn restarted_client_keeps_its_query() {
    let forget_query: ShowNote =
        |read| (read.is_match || read.start_seconds > 0).then_some(read.note);
    let result = execute(
        &create_engine(forget_query),
        &create_guest_plan(OWNER, PREFIX_B, []),
    );
    assert!(
        matches!(&result.outcome, Outcome::Fail(violation) if violation.kind.ends_with("_client_differs")),
        "{:?}",
        result.outcome
    );
}

#[test]
fn read_shows_only_items_that_have_matched_or_that_its_client_created() {
    let ignore_query: ShowNote = |read| (read.is_match || read.is_in_window()).then_some(read.note);
    let plan = create_guest_plan(OWNER, PREFIX_B, []);
    assert_outcome(ignore_query, &plan, "view: item_outside_subscription");
    let later_match = [
        (300, create_query(GUEST, &["b-"])),
        (301, create_edit(OWNER, EditKind::SetTitle, PREFIX_A)),
    ];
    let plan = create_guest_plan(OWNER, PREFIX_B, later_match);
    assert_outcome(ignore_query, &plan, "view: item_outside_subscription");
    for plan in [
        create_guest_plan(GUEST, PREFIX_B, []),
        create_guest_plan(
            OWNER,
            PREFIX_A,
            [(60, create_edit(OWNER, EditKind::SetTitle, PREFIX_B))],
        ),
        create_guest_plan(OWNER, PREFIX_A, [(60, create_query(GUEST, &["b-"]))]),
    ] {
        assert_outcome(ignore_query, &plan, "pass");
    }
}

#[test]
fn read_lacks_only_items_that_may_have_left() {
    let hide_note: ShowNote = |read| (read.is_match && !read.is_in_window()).then_some(read.note);
    let create_removal = || create_edit(OWNER, EditKind::SetTitle, PREFIX_B);
    let create_change = || create_query(GUEST, &["a-", "b-"]);
    for (further_steps, expected) in [
        (vec![], "view: own_edit_missing"),
        (vec![(60, create_removal())], "pass"),
        (
            vec![(60, create_edit(OWNER, EditKind::SetTitle, PREFIX_A))],
            "pass",
        ),
        (
            vec![(60, create_edit(GUEST, EditKind::SetTitle, PREFIX_A))],
            "view: own_edit_missing",
        ),
        (vec![(60, create_change())], "pass"),
        // Neither has happened at the time of the read.
        (
            vec![(160, create_removal()), (160, create_change())],
            "view: own_edit_missing",
        ),
        // The removal cannot have arrived.
        (
            vec![(55, create_outage(200)), (60, create_removal())],
            "view: own_edit_missing",
        ),
    ] {
        assert_outcome(
            hide_note,
            &create_guest_plan(GUEST, PREFIX_A, further_steps),
            expected,
        );
    }
}

#[test]
fn item_that_returns_has_what_its_client_has_shown() {
    let restore_title: ShowNote = |mut read| {
        if read.is_in_window() {
            read.note.title = "a-title-3".into();
        }
        read.filter_note()
    };
    let further_steps = [
        (10, create_edit(OWNER, EditKind::SetTitle, PREFIX_A)),
        (60, create_query(GUEST, &[])),
        (70, create_query(GUEST, &["a-"])),
    ];
    let plan = create_guest_plan(OWNER, PREFIX_A, further_steps);
    assert_outcome(restore_title, &plan, "view: read_regressed");
}

#[test]
fn restore_of_the_backend_excuses_only_what_its_author_may_have_dropped() {
    let engine = create_engine(NoteRead::filter_note);
    for (selector, expected_counts) in [(PREFIX_A, (1, 0)), (PREFIX_B, (0, 1))] {
        let plan = create_guest_plan(GUEST, selector, [(200, create_restore(None))]);
        assert_passes(&engine, &plan, expected_counts);
    }
}

/// Each update that the subscriber repeated would create a note, and so a timer.
#[test]
fn timers_of_items_that_their_author_does_not_show_are_no_leak() {
    let engine = FilteringEngine {
        polls_notes: true,
        ..create_engine(NoteRead::filter_note)
    };
    let creations = (0..30).map(|_| (2, create_edit(GUEST, EditKind::CreateNote, PREFIX_A)));
    let further_steps = creations.chain([
        (3, create_edit(GUEST, EditKind::IncrementCounter, 0)),
        (4, create_query(GUEST, &[])),
    ]);
    let mut plan = create_guest_plan(GUEST, PREFIX_A, further_steps);
    for seed in 0..48 {
        plan.seed = Seed(seed);
        assert_eq!(
            execute(&engine, &plan).outcome,
            Outcome::Pass,
            "seed {seed}"
        );
    }
}

/// The subscriber never shows its note, and the owner deletes that before it is read.
#[test]
fn execution_in_which_no_read_shows_an_edit_is_not_vacuous() {
    let deletion = (500, create_edit(OWNER, EditKind::DeleteNote, 0));
    let plan = create_guest_plan(GUEST, PREFIX_B, [deletion, (20, create_query(GUEST, &[]))]);
    assert_passes(&create_engine(NoteRead::filter_note), &plan, (2, 0));
}

#[test]
fn query_beyond_a_limit_is_an_invalid_plan() {
    let long_prefix = "a".repeat(33);
    for prefixes in [&["a-"; 17][..], &[&long_prefix]] {
        let plan = create_guest_plan(OWNER, PREFIX_A, [(2, create_query(GUEST, prefixes))]);
        let outcome = execute(&create_engine(NoteRead::filter_note), &plan).outcome;
        assert!(
            matches!(&outcome, Outcome::HarnessError(error) if error.reason == HarnessErrorReason::InvalidPlan),
            "{outcome:?}"
        );
    }
}
