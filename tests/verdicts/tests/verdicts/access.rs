//! Access changes, restores of the backend and error responses, on explicit plans. The defects wrap
//! the backend of a correct engine, or claim more than it gives.

use syncsim::model::notebook::NotebookModel;
use syncsim::*;
use syncsim_core::id::StepId;
use syncsim_core::plan::action::{FailRequests, Grant, Offline, RestoreBackend, Revoke, Wipe};
use syncsim_core::plan::*;
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_correct_engines::CorrectEngine;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;
use syncsim_reference::ReferenceEngine;

pub const OWNER: ClientId = ClientId(0);
pub const GUEST: ClientId = ClientId(1);
pub const NOTEBOOK: NotebookId = NotebookId(0);

#[derive(Clone, Copy, PartialEq)]
pub enum Defect {
    None,
    /// The backend keeps serving a revoked client.
    IgnoresRevocations,
    /// The backend takes a revoked client for a member while it handles a message of that client.
    AuthorizesNoWrite,
    /// The backend takes every client for a member of every notebook.
    BroadcastsToAll,
    /// The contract says `reupload`, whatever the clients do.
    ClaimsReupload,
    /// No defect: the contract lacks `backend_crash`.
    LacksBackendCrash,
}

struct DefectiveEngine<E>(E, Defect);

/// The last field has the revocations since its start that no grant has ended.
struct DefectiveBackend<B>(B, Defect, Vec<AccessChange>);

impl<E: Engine> Engine for DefectiveEngine<E> {
    type Model = E::Model;
    type Client = E::Client;
    type Backend = DefectiveBackend<E::Backend>;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        Ok(Self(E::configure(options)?, Defect::None))
    }

    fn get_contract(&self) -> Contract {
        let mut contract = self.0.get_contract();
        if self.1 == Defect::ClaimsReupload {
            contract.restore_policy = RestorePolicy::Reupload;
        }
        if self.1 == Defect::LacksBackendCrash {
            contract.survived_faults.remove(&FaultKind::BackendCrash);
        }
        contract
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<E::Client> {
        self.0.start_client(context, config)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        let mut config = config.clone();
        if self.1 == Defect::BroadcastsToAll {
            for members in config.members.values_mut() {
                *members = vec![OWNER, GUEST];
            }
        }
        let backend = self.0.start_backend(context, &config)?;
        Ok(DefectiveBackend(backend, self.1, Vec::new()))
    }
}

impl<B: Node> Node for DefectiveBackend<B> {
    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        event: syncsim::stream::StreamEvent,
    ) -> EngineResult<()> {
        self.0.handle_stream_event(context, event)
    }

    fn handle_event(&mut self, context: &mut Context<'_>, event: Event<'_>) -> EngineResult<()> {
        let is_ignored = |change: &&AccessChange| {
            self.1 == Defect::AuthorizesNoWrite
                && matches!(event, Event::Message { peer, .. } if peer == change.client.into())
        };
        for &revocation in self.2.iter().filter(is_ignored) {
            let grant = AccessChange {
                is_member: true,
                ..revocation
            };
            self.0.handle_access_change(context, grant)?;
        }
        self.0.handle_event(context, event)?;
        let mut revocations = self.2.iter().filter(is_ignored);
        revocations.try_for_each(|&revocation| self.0.handle_access_change(context, revocation))
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        change: AccessChange,
    ) -> EngineResult<()> {
        (self.2).retain(|other| (other.client, other.notebook) != (change.client, change.notebook));
        self.2.extend((!change.is_member).then_some(change));
        if self.1 == Defect::IgnoresRevocations && !change.is_member {
            return Ok(());
        }
        self.0.handle_access_change(context, change)
    }
}

fn create_reference(defect: Defect) -> impl Engine {
    DefectiveEngine(ReferenceEngine::default(), defect)
}

pub fn create_design(name: &str, defect: Defect) -> impl Engine {
    let options = EngineOptions::from([("design".into(), name.into())]);
    let engine = CorrectEngine::<NotebookModel>::configure(&options).unwrap();
    DefectiveEngine(engine, defect)
}

pub fn to_duration(seconds: u64) -> VirtualDuration {
    VirtualDuration::from_secs(seconds)
}

/// Times are in seconds, and each step's ID is its index plus 1.
pub fn create_plan(steps: impl IntoIterator<Item = (u64, Action)>) -> Plan {
    let create_step = |((at, action), id)| Step {
        id: StepId(id),
        at: to_duration(at).into(),
        action,
        process: None,
    };
    let create_client = |id| ClientPlan {
        id,
        notebooks: vec![NOTEBOOK],
    };
    Plan {
        version: PLAN_VERSION,
        seed: Seed(1),
        clients: [OWNER, GUEST].map(create_client).into(),
        steps: steps.into_iter().zip(1..).map(create_step).collect(),
        barrier: to_duration(1_000).into(),
        settlement: SettlementPlan {
            timeout: VirtualDuration::ZERO,
            quiescence_period: to_duration(120),
        },
        event_limit: 1_000_000,
        topology: None,
    }
}

pub fn create_edit(client: ClientId, kind: EditKind, target: Option<ItemId>) -> Action {
    Action::Edit(EditIntent {
        client,
        notebook: NOTEBOOK,
        kind,
        target,
        selector: 0,
        size_bytes: 1,
        non_ascii: false,
    })
}

pub fn create_note(client: ClientId) -> Action {
    create_edit(client, EditKind::CreateNote, None)
}

pub fn create_outage(seconds: u64) -> Action {
    Action::Offline(Offline {
        client: GUEST,
        duration: to_duration(seconds),
        silent: false,
    })
}

pub fn create_revocation(seconds: Option<u64>) -> Action {
    Action::Revoke(Revoke {
        client: GUEST,
        notebook: NOTEBOOK,
        duration: seconds.map(to_duration),
        is_notification_late: false,
    })
}

pub fn create_restore(backup_seconds: Option<u64>) -> Action {
    Action::RestoreBackend(RestoreBackend {
        backup_age: backup_seconds.map(to_duration),
        downtime: to_duration(1),
    })
}

pub fn execute(engine: &impl Engine, plan: &Plan) -> ExecutionResult {
    execute_plan(engine, plan, Box::new(NullObserver))
}

/// Expects a pass, with these numbers of required and of excused edits.
#[track_caller]
pub fn assert_passes(engine: &impl Engine, plan: &Plan, expected_counts: (u64, u64)) {
    let result = execute(engine, plan);
    assert_eq!(result.outcome, Outcome::Pass);
    let coverage = result.coverage;
    let counts = (coverage.required_edit_count, coverage.excused_edit_count);
    assert_eq!(counts, expected_counts);
}

#[track_caller]
pub fn assert_fails(engine: &impl Engine, plan: &Plan, expected: &str) {
    let Outcome::Fail(violation) = execute(engine, plan).outcome else {
        panic!("expected the failure `{expected}`");
    };
    let signature = format!("{}: {}", violation.oracle, violation.kind);
    assert_eq!(signature, expected, "{}", violation.message);
}

/// The guest makes one edit that the backend acknowledges, one that is pending at the revocation, and
/// one after that.
fn create_revocation_plan(seconds: Option<u64>) -> Plan {
    create_plan([
        (1, create_note(GUEST)),
        (10, create_outage(20)),
        (11, create_note(GUEST)),
        (12, create_revocation(seconds)),
        (13, create_note(GUEST)),
        (200, create_note(GUEST)),
    ])
}

#[test]
fn revocation_keeps_only_acknowledged_edits_required() {
    let permanent = create_revocation_plan(None);
    let temporary = create_revocation_plan(Some(100));
    assert_passes(&create_reference(Defect::None), &permanent, (1, 1));
    let deleting_engine = create_design("state_reupload", Defect::None);
    assert_passes(&deleting_engine, &permanent, (1, 1));
    assert_passes(&deleting_engine, &temporary, (2, 2));
    // This engine keeps its outbox, so the backend acknowledges every edit in the end.
    assert_passes(&create_reference(Defect::None), &temporary, (4, 0));
}

#[test]
fn edit_after_a_revocation_must_be_absent_and_unconfirmed() {
    /// Its client keeps syncing a notebook that it has left. When it is told, it acknowledges the edit
    /// of the second field at `backend`.
    struct UnawareEngine(ReferenceEngine, Option<EditId>);

    struct UnawareClient(<ReferenceEngine as Engine>::Client, Option<EditId>);

    impl Engine for UnawareEngine {
        type Model = NotebookModel;
        type Client = UnawareClient;
        type Backend = <ReferenceEngine as Engine>::Backend;

        fn configure(options: &EngineOptions) -> EngineResult<Self> {
            Ok(Self(ReferenceEngine::configure(options)?, None))
        }

        fn get_contract(&self) -> Contract {
            self.0.get_contract()
        }

        fn start_client(
            &self,
            context: &mut Context<'_>,
            config: &ClientConfig,
        ) -> EngineResult<UnawareClient> {
            Ok(UnawareClient(self.0.start_client(context, config)?, self.1))
        }

        fn start_backend(
            &self,
            context: &mut Context<'_>,
            config: &BackendConfig,
        ) -> EngineResult<Self::Backend> {
            self.0.start_backend(context, config)
        }
    }

    impl Node for UnawareClient {
        fn handle_event(
            &mut self,
            context: &mut Context<'_>,
            event: Event<'_>,
        ) -> EngineResult<()> {
            self.0.handle_event(context, event)
        }

        fn handle_access_change(
            &mut self,
            context: &mut Context<'_>,
            _: AccessChange,
        ) -> EngineResult<()> {
            if let Some(edit) = self.1 {
                context.acknowledge_edit(edit, AcknowledgementLevel::Backend);
            }
            Ok(())
        }
    }

    impl Client<NotebookModel> for UnawareClient {
        fn apply_edit(
            &mut self,
            context: &mut Context<'_>,
            notebook: NotebookId,
            id: EditId,
            edit: &model::notebook::NoteEdit,
        ) -> EngineResult<()> {
            self.0.apply_edit(context, notebook, id, edit)
        }

        fn list_items(
            &mut self,
            context: &mut Context<'_>,
            notebook: NotebookId,
        ) -> EngineResult<Vec<ItemId>> {
            self.0.list_items(context, notebook)
        }

        fn read_item(
            &mut self,
            context: &mut Context<'_>,
            notebook: NotebookId,
            item: ItemId,
        ) -> EngineResult<Option<model::notebook::Note>> {
            self.0.read_item(context, notebook, item)
        }
    }

    let plan = create_revocation_plan(None);
    let create_engine = |defect| DefectiveEngine(UnawareEngine(Default::default(), None), defect);
    let expected = "model: rejected_edit";
    assert_fails(&create_engine(Defect::IgnoresRevocations), &plan, expected);
    assert_passes(&create_engine(Defect::None), &plan, (1, 1));
    let acknowledging_engine = UnawareEngine(Default::default(), Some(EditId(5)));
    let expected = "acknowledgement: impossible_acknowledgement";
    assert_fails(&acknowledging_engine, &plan, expected);
}

#[test]
fn online_client_uploads_an_edit_before_a_late_notification() {
    let revocation = Revoke {
        client: GUEST,
        notebook: NOTEBOOK,
        duration: None,
        is_notification_late: true,
    };
    let plan = create_plan([
        (1, create_note(OWNER)),
        (5, revocation.into()),
        (5, create_note(GUEST)),
    ]);
    let engine = create_design("state_reupload", Defect::AuthorizesNoWrite);
    assert_fails(&engine, &plan, "model: rejected_edit");
    assert_passes(
        &create_design("state_reupload", Defect::None),
        &plan,
        (1, 0),
    );
    assert_passes(&create_reference(Defect::None), &plan, (1, 0));
}

#[test]
fn unauthorized_value_that_reaches_a_member_fails_despite_a_new_grant() {
    let revocation = Revoke {
        client: GUEST,
        notebook: NOTEBOOK,
        duration: Some(to_duration(100)),
        is_notification_late: true,
    };
    let plan = create_plan([
        (5, revocation.into()),
        (5, create_note(GUEST)),
        (200, create_note(OWNER)),
    ]);
    let engine = create_design("state_reupload", Defect::AuthorizesNoWrite);
    assert_fails(&engine, &plan, "isolation: unauthorized_write");
    assert_passes(&create_reference(Defect::None), &plan, (2, 0));
}

#[test]
fn quick_preset_reveals_a_backend_that_authorizes_no_write() {
    let scenario = Scenario::get_preset("quick").unwrap();
    let engine = create_design("state_reupload", Defect::AuthorizesNoWrite);
    let correct_engine = create_design("state_reupload", Defect::None);
    let is_reported = |&seed: &u64| {
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        assert_eq!(execute(&correct_engine, &plan).outcome, Outcome::Pass);
        matches!(execute(&engine, &plan).outcome, Outcome::Fail(_))
    };
    let failure_count = (0..200).filter(is_reported).count();
    assert!(failure_count >= 6, "{failure_count} of 200 seeds failed");
}

#[test]
fn value_that_reaches_a_former_member_fails_isolation() {
    let engine = create_reference(Defect::IgnoresRevocations);
    let later_edit = create_plan([(1, create_revocation(None)), (2, create_note(OWNER))]);
    assert_fails(&engine, &later_edit, "isolation: leaked_value");
    assert_passes(&create_reference(Defect::None), &later_edit, (1, 0));
    // This value is on its way at the revocation.
    let earlier_edit = create_plan([(1, create_note(OWNER)), (1, create_revocation(None))]);
    assert_passes(&engine, &earlier_edit, (1, 0));
}

#[test]
fn value_that_reaches_a_client_of_another_notebook_fails_isolation() {
    let engine = create_reference(Defect::BroadcastsToAll);
    let mut plan = create_plan([(1, create_note(OWNER))]);
    plan.clients[1].notebooks = vec![NotebookId(1)];
    assert_fails(&engine, &plan, "isolation: leaked_value");
    let grant = Grant {
        client: GUEST,
        notebook: NOTEBOOK,
    };
    let before_grant = create_plan([(1, create_note(OWNER)), (9, grant.into())]);
    assert_fails(&engine, &before_grant, "isolation: leaked_value");
    assert_passes(&create_reference(Defect::None), &before_grant, (1, 0));
}

#[test]
fn generated_revocations_reveal_a_backend_that_ignores_them() {
    let scenario = Scenario::parse("edit_count = 200\naccess.revoke_count = 2").unwrap();
    let engine = create_reference(Defect::IgnoresRevocations);
    let has_leak = |seed| {
        let mut plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        // This backend also accepts unauthorized writes, which are reported before a leak.
        let mut revocation_ends = std::collections::BTreeMap::new();
        plan.steps.retain(|step| {
            let membership = step.action.as_kind().find_membership();
            if let Action::Revoke(Revoke { duration, .. }) = step.action {
                let end = duration.map_or(plan.barrier, |duration| step.at + duration);
                let latest_end = revocation_ends.entry(membership).or_insert(end);
                *latest_end = end.max(*latest_end);
            }
            step.action.get_edit().is_none() || revocation_ends.get(&membership) < Some(&step.at)
        });
        matches!(execute(&engine, &plan).outcome, Outcome::Fail(violation) if violation.kind == "leaked_value")
    };
    assert!((0..20).filter(|&seed| has_leak(seed)).count() >= 10);

    // The plans as generated must reveal the defect as often, by either kind.
    let fails_isolation = |&seed: &u64| {
        let plan = generate_plan(&scenario, &engine.get_contract(), Seed(seed)).unwrap();
        matches!(execute(&engine, &plan).outcome, Outcome::Fail(violation) if violation.oracle.to_string() == "isolation")
    };
    let failure_count = (0..20).filter(fails_isolation).count();
    assert!(failure_count >= 10, "{failure_count} of 20 seeds failed");
}

#[test]
fn restore_excuses_what_its_policy_allows() {
    let steps = [
        (1, create_note(GUEST)),
        (10, create_restore(Some(100))),
        (20, create_note(GUEST)),
        (100, create_outage(100)),
        (120, create_note(GUEST)),
        (400, create_note(GUEST)),
    ];
    let plan = create_plan(steps.clone());
    let reuploading_engine = create_design("state_reupload", Defect::None);
    assert_passes(&reuploading_engine, &plan, (4, 0));
    assert_passes(&create_reference(Defect::None), &plan, (4, 0));
    // The reset loses the first edit, and rejects the second.
    assert_passes(&create_design("client_reset", Defect::None), &plan, (2, 1));
    let engine = create_design("client_reset", Defect::ClaimsReupload);
    assert_fails(&engine, &plan, "durability: missing_edit");

    let wipe = Wipe {
        client: GUEST,
        downtime: to_duration(1),
    };
    let with_wipe = create_plan(steps.into_iter().take(4).chain([(150, wipe.into())]));
    assert_passes(&create_reference(Defect::None), &with_wipe, (1, 1));
}

#[test]
fn lost_removal_may_uncover_an_earlier_addition_of_a_tag() {
    let toggle_tag =
        |client| create_edit(client, OptionalEditKind::ReaddTag.into(), Some(ItemId(1)));
    let plan = create_plan([
        (1, create_note(OWNER)),
        (2, toggle_tag(OWNER)),
        (3, toggle_tag(GUEST)),
        (4, create_revocation(None)),
        (5, toggle_tag(OWNER)),
        (6, toggle_tag(OWNER)),
        (7, create_restore(None)),
    ]);
    assert_passes(&create_reference(Defect::None), &plan, (4, 1));
}

#[test]
fn request_that_gets_an_error_reaches_the_backend_only_if_it_is_handled() {
    for is_handled in [false, true] {
        let fault = FailRequests {
            client: GUEST,
            status: ErrorStatus::GatewayTimeout,
            is_handled,
            duration: to_duration(1),
        };
        let plan = create_plan([(1, fault.into()), (1, create_note(GUEST))]);
        let result = execute(&create_reference(Defect::None), &plan);
        assert_eq!(result.outcome, Outcome::Pass);
        assert_eq!(result.coverage.fault_counts["error_response"], 1);
        let duplicate_count =
            result.coverage.sometimes_counts["the backend discards a duplicate operation"];
        assert_eq!(duplicate_count, u64::from(is_handled));
    }
}

#[test]
fn stateless_backend_need_not_read_its_storage_in_a_start_without_requests() {
    let owner_outage = Offline {
        client: OWNER,
        duration: to_duration(100),
        silent: false,
    };
    let plan = create_plan([
        (1, create_note(GUEST)),
        (10, create_outage(100)),
        (10, owner_outage.into()),
        (20, create_restore(Some(1))),
        (30, create_restore(None)),
    ]);
    let engine = create_design("state_reupload", Defect::LacksBackendCrash);
    assert_passes(&engine, &plan, (1, 0));
}
