//! Pins the trace hashes of committed plans, so that a refactoring cannot change an execution.
//!
//! The plans do not depend on the generator. After an intended change of the simulator's or the
//! reference engine's behavior, run `scripts/update-trace-hashes` and say so in the commit message.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs};

use syncsim::{
    BackendConfig, ClientConfig, Context, Contract, Engine, EngineOptions, EngineResult, FaultKind,
    TransportMode,
};
use syncsim_core::plan::{PausePoint, PausePointKind, Plan};
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_reference::ReferenceEngine;

const UPDATE_VARIABLE: &str = "SYNCSIM_UPDATE_TRACE_HASHES";
/// The engine options with which each plan is executed. The bug adds executions that fail.
const ENGINE_OPTIONS: [(&str, &str); 3] = [
    ("transport", "unordered"),
    ("transport", "ordered"),
    ("bug", "retry_loop"),
];

/// The reference engine with the additional option `transport`.
struct TransportEngine {
    reference: ReferenceEngine,
    transport_mode: TransportMode,
}

impl Engine for TransportEngine {
    type Model = <ReferenceEngine as Engine>::Model;
    type Client = <ReferenceEngine as Engine>::Client;
    type Backend = <ReferenceEngine as Engine>::Backend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let mut options = options.clone();
        let transport_mode = match options.remove("transport").as_deref() {
            Some("ordered") => TransportMode::Ordered,
            _ => TransportMode::Unordered,
        };
        Ok(Self {
            reference: ReferenceEngine::configure(&options)?,
            transport_mode,
        })
    }

    fn get_contract(&self) -> Contract {
        Contract {
            transport_mode: self.transport_mode,
            ..self.reference.get_contract()
        }
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        // It has no threads, so it reports a pause point as the process host does. Without an armed pause, that has no effect.
        let point = PausePoint {
            kind: PausePointKind::Disk,
            is_before: true,
        };
        context.take_thread_pause(point, 1, "fsync");
        self.reference.start_client(context, config)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        self.reference.start_backend(context, config)
    }
}

fn get_test_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/trace_hashes")
}

/// Returns the committed plans with their names, ascending by name.
fn read_plans() -> Vec<(String, Plan)> {
    let entries = fs::read_dir(get_test_directory().join("plans")).unwrap();
    let paths: BTreeSet<_> = entries.map(|entry| entry.unwrap().path()).collect();
    let read_plan = |path: PathBuf| {
        let name = path.file_stem().unwrap().to_string_lossy().into_owned();
        let plan = serde_json::from_slice(&fs::read(&path).unwrap());
        (name, plan.unwrap())
    };
    paths.into_iter().map(read_plan).collect()
}

fn execute_with_option(plan: &Plan, key: &str, value: &str) -> ExecutionResult {
    let has_queries = !plan.list_subscribers().is_empty();
    let has_limits = !plan.list_bandwidth_limits().is_empty();
    let has_clones = plan
        .steps
        .iter()
        .any(|step| step.find_fault_kind() == Some(FaultKind::DeviceClone));
    let options = EngineOptions::from([
        (key.to_owned(), value.to_owned()),
        ("subscriptions".to_owned(), has_queries.to_string()),
        ("bandwidth".to_owned(), has_limits.to_string()),
        ("clones".to_owned(), has_clones.to_string()),
    ]);
    let engine = TransportEngine::configure(&options).unwrap();
    execute_plan(&engine, plan, Box::new(NullObserver))
}

fn format_result(result: &ExecutionResult) -> String {
    let outcome = match &result.outcome {
        Outcome::Pass => "pass".to_owned(),
        Outcome::Fail(violation) => format!("fail:{}", violation.oracle),
        Outcome::HarnessError(error) => format!("harness_error:{}", error.reason),
    };
    let fault_count: u64 = result.coverage.fault_counts.values().sum();
    format!(
        "{} events={} faults={fault_count} {outcome}",
        result.trace_hash, result.event_count
    )
}

#[test]
fn committed_plans_keep_their_trace_hashes() {
    let mut actual = String::new();
    for (name, plan) in read_plans() {
        for (key, value) in ENGINE_OPTIONS {
            let result = format_result(&execute_with_option(&plan, key, value));
            actual += &format!("{name} {key}={value} {result}\n");
        }
    }
    let path = get_test_directory().join("expected.txt");
    if env::var_os(UPDATE_VARIABLE).is_some() {
        fs::write(&path, &actual).unwrap();
    }
    let expected = fs::read_to_string(path).unwrap();
    let hint = "if the change of behavior is intended, run scripts/update-trace-hashes";
    for (actual_line, expected_line) in actual.lines().zip(expected.lines()) {
        assert_eq!(actual_line, expected_line, "{hint}");
    }
    assert_eq!(actual.lines().count(), expected.lines().count(), "{hint}");
}

#[test]
fn committed_plans_fire_every_fault_kind() {
    let mut fired_faults = BTreeSet::new();
    for (_, plan) in read_plans() {
        let result = execute_with_option(&plan, "transport", "unordered");
        fired_faults.extend(result.coverage.fault_counts.into_keys());
    }
    for fault in FaultKind::KNOWN {
        assert!(
            fired_faults.contains(&fault.to_string()),
            "no plan fires {fault}"
        );
    }
}
