//! Executes seeds on the engine's runner, under the same containment as in a campaign.
//!
//! With the environment variable `PRINT_FAILURE_RATES` set, [`assert_defect_is_reported`] executes
//! every seed and prints how often each outcome occurred.

use std::collections::BTreeMap;

use syncsim_core::id::Seed;
use syncsim_core::result::{ExecutionResult, Oracle, Outcome, Violation};
use syncsim_generator::scenario::Scenario;
use syncsim_runner::Attempt;
use syncsim_runner::protocol::{EngineConfiguration, TaskSettings};
use syncsim_runner::session::{PlanSource, Session};
use syncsim_sandbox::RunnerProcess;

pub const RUNNER_PATH: &str = env!("CARGO_BIN_EXE_defective-engine");

/// The seeds `0..seed_count` of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct Seeds {
    /// The name of a preset, or the text of a scenario.
    pub scenario: &'static str,
    pub seed_count: u64,
}

pub const QUICK: Seeds = Seeds {
    scenario: "quick",
    seed_count: 1_000,
};
pub const RELEASE: Seeds = Seeds {
    scenario: "release",
    seed_count: 300,
};
pub const WITHOUT_FAULTS: Seeds = Seeds {
    scenario: "version = 1\nclient_count = 2\nedit_count = 30\nduration = \"10m\"\n[[notebooks]]\nnotebook_count = 1",
    seed_count: 20,
};

impl Seeds {
    pub fn load_scenario(self) -> Scenario {
        Scenario::get_preset(self.scenario)
            .unwrap_or_else(|| Scenario::parse(self.scenario).unwrap())
    }

    pub fn limit_seeds(self, seed_count: u64) -> Self {
        Self { seed_count, ..self }
    }
}

pub fn start_session(defect: &str) -> Session {
    let configuration = EngineConfiguration {
        options: [("defect".into(), defect.into())].into(),
        ..EngineConfiguration::default()
    };
    let (process, report) = RunnerProcess::start(RUNNER_PATH.as_ref(), ".".as_ref(), None).unwrap();
    Session::start(
        Box::new(process),
        &configuration,
        "test".into(),
        report.level,
    )
    .unwrap()
}

/// Executes each seed once, when the iterator reaches it.
pub fn execute_seeds(
    defect: &str,
    seeds: Seeds,
) -> impl Iterator<Item = (Seed, ExecutionResult)> + use<> {
    let mut session = start_session(defect);
    let scenario = seeds.load_scenario();
    (0..seeds.seed_count).map(Seed).map(move |seed| {
        let source = PlanSource::Seed(&scenario, seed);
        match session
            .execute_to_end(source, TaskSettings::default(), |_| {})
            .unwrap()
        {
            Attempt::Completed(report) => (seed, report.result),
            Attempt::Failed(attempt) => {
                panic!("seed {} has no result: {}", seed.0, attempt.message)
            }
        }
    })
}

/// Asserts that one of `seeds` fails `oracle` with the failure kind `kind`, and returns the first
/// such violation.
#[track_caller]
pub fn assert_defect_is_reported(
    defect: &str,
    seeds: Seeds,
    oracle: Oracle,
    kind: &str,
) -> Violation {
    let prints_rates = std::env::var_os("PRINT_FAILURE_RATES").is_some();
    let mut outcome_counts = BTreeMap::<String, u64>::new();
    let mut first_violation = None;
    for (_, result) in execute_seeds(defect, seeds) {
        *outcome_counts
            .entry(format_outcome(&result.outcome))
            .or_default() += 1;
        if let Outcome::Fail(violation) = result.outcome
            && violation.oracle == oracle
            && violation.kind == kind
        {
            first_violation.get_or_insert(*violation);
            if !prints_rates {
                break;
            }
        }
    }
    if prints_rates {
        println!("defect {defect}: {outcome_counts:?}");
    }
    let Some(violation) = first_violation else {
        panic!("expected `{oracle}: {kind}` for the defect {defect}, but got {outcome_counts:?}")
    };
    violation
}

#[track_caller]
pub fn assert_seeds_pass(defect: &str, seeds: Seeds) {
    for (seed, result) in execute_seeds(defect, seeds) {
        assert_eq!(result.outcome, Outcome::Pass, "seed {}", seed.0);
    }
}

fn format_outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Pass => "pass".into(),
        Outcome::Fail(violation) => format!("{}: {}", violation.oracle, violation.kind),
        Outcome::HarnessError(error) => format!("harness error: {}", error.reason),
    }
}
