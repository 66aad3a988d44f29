//! Upgrades and faults of services, as an engine sees them.

use std::cell::RefCell;
use std::rc::Rc;

use serde_json::{Value, json};
use syncsim::{
    AcknowledgementLevel, BackendConfig, ClientConfig, ConflictScope, Context, Contract,
    DeletionPolicy, EditKind, Engine, EngineOptions, EngineResult, FaultKind, PreviousVersion,
    Service, UpgradeOrder,
};
use syncsim_core::plan::Plan;
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::{Interest, NullObserver, Observer, TraceEvent, TraceRecord};
use syncsim_reference::ReferenceEngine;

const BARRIER_SECONDS: u64 = 100;

/// The reference engine with another contract. It records each start until the barrier.
struct RecordingEngine {
    reference: ReferenceEngine,
    contract: Contract,
    starts: RefCell<Vec<String>>,
}

impl RecordingEngine {
    fn new(change_contract: impl FnOnce(&mut Contract)) -> Self {
        let mut engine = Self::configure(&EngineOptions::new()).unwrap();
        change_contract(&mut engine.contract);
        engine
    }

    fn record_start(&self, context: &Context<'_>) {
        let seconds = context.get_simulator_time().as_secs();
        let start = format!(
            "{seconds}s {} age {}",
            context.get_node_id(),
            context.get_version_age()
        );
        (self.starts.borrow_mut()).extend((seconds <= BARRIER_SECONDS).then_some(start));
    }

    fn list_starts(self, plan: &Plan) -> Vec<String> {
        let result = execute_plan(&self, plan, Box::new(NullObserver));
        assert_eq!(result.outcome, Outcome::Pass);
        self.starts.into_inner()
    }
}

impl Engine for RecordingEngine {
    type Model = <ReferenceEngine as Engine>::Model;
    type Client = <ReferenceEngine as Engine>::Client;
    type Backend = <ReferenceEngine as Engine>::Backend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let reference = ReferenceEngine::configure(options)?;
        Ok(Self {
            contract: reference.get_contract(),
            reference,
            starts: RefCell::default(),
        })
    }

    fn get_contract(&self) -> Contract {
        self.contract.clone()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        self.record_start(context);
        self.reference.start_client(context, config)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        self.record_start(context);
        self.reference.start_backend(context, config)
    }
}

/// Returns a plan for two clients. Times are in seconds.
fn create_plan(steps: &[(u64, Value)], topology: Value) -> Plan {
    let steps = (1..)
        .zip(steps)
        .map(|(id, (at, action))| json!({"id": id, "at": format!("{at}s"), "action": action}));
    let plan = json!({
        "version": 2,
        "seed": "1",
        "clients": [{"id": 0, "notebooks": [0]}, {"id": 1, "notebooks": [0]}],
        "steps": Vec::from_iter(steps),
        "barrier": format!("{BARRIER_SECONDS}s"),
        "settlement": {"timeout": "0s", "quiescence_period": "2m"},
        "event_limit": 1_000_000,
        "topology": topology,
    });
    serde_json::from_value(plan).unwrap()
}

fn create_edit(client: u32, kind: &str) -> Value {
    json!({"edit": {
        "client": client, "notebook": 0, "kind": kind, "target": null, "selector": 0,
        "size_bytes": 1, "non_ascii": false,
    }})
}

fn create_upgrade(node: Value, is_postponed: bool) -> Value {
    json!({"upgrade": {"node": node, "service": null, "downtime": "1s", "is_postponed": is_postponed}})
}

/// Every device is old. Only client 0 is upgraded.
fn create_rollout_plan() -> Plan {
    let steps = [
        (0, create_upgrade(json!("backend"), true)),
        (0, create_upgrade(json!({"client": 1}), true)),
        (1, create_edit(0, "create_note")),
        (10, create_upgrade(json!({"client": 0}), false)),
    ];
    create_plan(&steps, Value::Null)
}

fn create_service_plan(failure: Value) -> Plan {
    let nodes = json!(["backend", {"client": 0}, {"client": 1}, "backend", "backend"]);
    let devices = nodes.as_array().unwrap().iter();
    let names = (0..).zip(["database", "", "", "api-1", "api-2"]);
    let topology = json!({
        "devices": Vec::from_iter(devices.map(|node| json!({"node": node}))),
        "processes": Vec::from_iter(names.map(|(device, name)| json!({"device": device, "name": name}))),
    });
    let fault = json!({"service": "database", "failure": failure, "duration": "50s"});
    let steps = [
        (5, json!({"service_crash": fault})),
        (6, create_edit(0, "create_note")),
    ];
    create_plan(&steps, topology)
}

fn execute_on_reference(plan: &Plan) -> ExecutionResult {
    execute_plan(&ReferenceEngine::default(), plan, Box::new(NullObserver))
}

const OLD_STARTS: [&str; 3] = ["0s backend age 1", "0s client 0 age 1", "0s client 1 age 1"];

#[test]
fn backend_is_upgraded_before_a_client_and_an_incomplete_version_at_the_barrier() {
    let starts = RecordingEngine::new(|_| {}).list_starts(&create_rollout_plan());
    assert_eq!(starts[..3], OLD_STARTS);
    assert_eq!(
        starts[3..],
        [
            "11s backend age 0",
            "11s client 0 age 0",
            "100s client 1 age 0"
        ]
    );
}

#[test]
fn complete_version_stays_and_any_order_leaves_the_backend_alone() {
    let engine = RecordingEngine::new(|contract| {
        contract.previous_versions = vec![PreviousVersion::default()];
        contract.upgrade_order = UpgradeOrder::Any;
    });
    let starts = engine.list_starts(&create_rollout_plan());
    assert_eq!(starts[..3], OLD_STARTS);
    assert_eq!(starts[3..], ["11s client 0 age 0"]);
}

#[test]
fn backend_is_never_older_than_a_client_after_a_step_is_removed() {
    let mut plan = create_rollout_plan();
    plan.steps.remove(1);
    let starts = RecordingEngine::new(|_| {}).list_starts(&plan);
    assert_eq!(
        starts[..3],
        ["0s backend age 0", "0s client 0 age 1", "0s client 1 age 0"]
    );
}

#[test]
fn only_a_version_with_the_field_gets_its_edits() {
    let steps = [
        (1, create_edit(0, "create_note")),
        (2, create_edit(0, "increment_counter")),
        (3, create_upgrade(json!({"client": 0}), false)),
        (9, create_edit(0, "increment_counter")),
    ];
    let result = execute_on_reference(&create_plan(&steps, Value::Null));
    assert_eq!(result.outcome, Outcome::Pass);
    assert_eq!(result.coverage.required_edit_count, 3);
    assert_eq!(result.coverage.edit_counts["increment_counter"], 1);
    assert_eq!(result.coverage.fault_counts["upgrade"], 1);
}

/// Records when an edit is acknowledged `backend`, in seconds.
struct AcknowledgementRecorder(Rc<RefCell<Vec<u64>>>);

impl Observer for AcknowledgementRecorder {
    fn get_interest(&self) -> Interest {
        Interest {
            trace: true,
            ..Interest::default()
        }
    }

    fn record_trace(&mut self, record: &TraceRecord<'_>) {
        if let TraceEvent::Acknowledged {
            level: AcknowledgementLevel::Backend,
            ..
        } = record.event
        {
            self.0.borrow_mut().push(record.time.0 / 1_000_000);
        }
    }
}

#[test]
fn edit_reaches_a_failed_service_only_after_its_fault() {
    for failure in [
        json!({"partition": {"silent": false}}),
        json!({"partition": {"silent": true}}),
        json!({"crash": {"trigger": null, "unsynced_writes": "lose"}}),
    ] {
        let times = Rc::new(RefCell::new(Vec::new()));
        let observer = Box::new(AcknowledgementRecorder(times.clone()));
        let plan = create_service_plan(failure.clone());
        let result = execute_plan(&ReferenceEngine::default(), &plan, observer);
        assert_eq!(result.outcome, Outcome::Pass, "{failure}");
        assert_eq!(result.coverage.fault_counts["service_crash"], 1);
        assert!(times.borrow()[0] >= 55, "{failure}: {times:?}");
    }
}

#[test]
fn removed_services_take_their_steps_along() {
    let mut plan = create_service_plan(json!({"partition": {"silent": false}}));
    plan.remove_services(|name| name == "api-2");
    assert_eq!(Vec::from_iter(plan.list_services()), ["database", "api-1"]);
    assert_eq!(plan.steps.len(), 2);
    plan.remove_services(|_| true);
    assert_eq!(Vec::from_iter(plan.list_services()), [""]);
    assert_eq!(plan.steps.len(), 1);
    assert_eq!(execute_on_reference(&plan).outcome, Outcome::Pass);
}

#[test]
fn plan_for_other_versions_or_services_is_not_a_pass() {
    let engines = [
        RecordingEngine::new(|contract| contract.previous_versions.clear()),
        RecordingEngine::new(|contract| contract.services.push(Service::new("queue"))),
    ];
    for (engine, expected) in engines.iter().zip(["--previous-engine", "\"queue\""]) {
        let outcome = execute_plan(engine, &create_rollout_plan(), Box::new(NullObserver)).outcome;
        assert!(
            matches!(&outcome, Outcome::HarnessError(error) if error.message.contains(expected)),
            "{outcome:?}"
        );
    }
}

#[test]
fn impossible_deployments_name_the_entry() {
    type Change = fn(&mut Contract);
    let cases: [(Change, &str); 6] = [
        (
            |contract| contract.conflict_policy.scope = ConflictScope::PerRow,
            "needs the scope `per_field`",
        ),
        (
            |contract| contract.services.push(Service::new("api-1")),
            "`services[3]` repeats",
        ),
        (
            |contract| contract.services[0].name = "My API".into(),
            "`services[0]` has the name \"My API\"",
        ),
        (
            |contract| contract.previous_versions[0].missing_fields = ["title".into()].into(),
            "`previous_versions[0].missing_fields` has \"title\"",
        ),
        (
            |contract| contract.previous_versions[0].missing_edit_kinds = ["pin".into()].into(),
            "`previous_versions[0].missing_edit_kinds` has \"pin\"",
        ),
        (
            |contract| _ = contract.survived_faults.remove(&FaultKind::ClientCrash),
            "lacks `client_crash`",
        ),
    ];
    let contract = ReferenceEngine::default().get_contract();
    assert_eq!(contract.check_deployment(), Ok(()));
    for (change_contract, expected) in cases {
        let mut contract = contract.clone();
        change_contract(&mut contract);
        let message = contract.check_deployment().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn version_without_a_field_deletes_nothing_if_an_update_wins() {
    let mut contract = ReferenceEngine::default().get_contract();
    let version = contract.previous_versions[0].clone();
    assert!(version.may_make_edit(&EditKind::DeleteNote, &contract));
    contract.conflict_policy.deletion = DeletionPolicy::UpdateWins;
    assert!(!version.may_make_edit(&EditKind::DeleteNote, &contract));
    assert!(version.may_make_edit(&EditKind::SetTitle, &contract));
}
