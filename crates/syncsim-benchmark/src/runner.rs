//! Executes plans on the reference engine.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;

use rustix::time::{ClockId, clock_gettime};
use syncsim_core::contract::Contract;
use syncsim_core::engine::Engine;
use syncsim_core::id::Seed;
use syncsim_core::plan::{Plan, generate_plan};
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::scenario::Scenario;
use syncsim_core::shrink::{CandidateExecutor, ShrinkOptions, ShrinkOutcome, shrink_plan};
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::{FiredFault, Interest, NullObserver, Observer};
use syncsim_reference::{Bug, ReferenceEngine};

pub struct Runner(ReferenceEngine);

/// Returns the result of `run` and the CPU seconds that it took.
fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, f64) {
    let read_seconds = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let start = read_seconds();
    (run(), read_seconds() - start)
}

impl Runner {
    pub fn start(bug: Option<Bug>) -> Self {
        let options = bug.map(|bug| ("bug".to_owned(), bug.to_string()));
        Self(ReferenceEngine::configure(&options.into_iter().collect()).expect("the bug exists"))
    }

    pub fn generate_plan(&mut self, scenario: &Scenario, seed: Seed) -> Plan {
        generate_plan(scenario, &self.0.get_contract(), seed).expect("the scenario is valid")
    }

    pub fn execute_seed(&mut self, scenario: &Scenario, seed: Seed) -> (Outcome, f64) {
        measure_cpu_time(|| {
            let plan = self.generate_plan(scenario, seed);
            self.execute_plan(&plan)
        })
    }

    pub fn execute_plan(&mut self, plan: &Plan) -> Outcome {
        execute_plan(&self.0, plan, Box::new(NullObserver)).outcome
    }

    pub fn shrink_seed(&mut self, scenario: &Scenario, seed: Seed) -> (ShrinkOutcome, f64) {
        measure_cpu_time(|| {
            let plan = self.generate_plan(scenario, seed);
            let Ok(outcome) = shrink_plan(self, &plan, ShrinkOptions::default());
            outcome
        })
    }
}

struct FaultRecorder(Rc<RefCell<Vec<FiredFault>>>, bool);

impl Observer for FaultRecorder {
    fn get_interest(&self) -> Interest {
        Interest {
            fired_faults: self.1,
            ..Interest::default()
        }
    }

    fn record_fired_fault(&mut self, fault: &FiredFault) {
        self.0.borrow_mut().push(*fault);
    }
}

impl CandidateExecutor for Runner {
    type Error = Infallible;

    fn get_contract(&self) -> Contract {
        self.0.get_contract()
    }

    fn execute_candidate(
        &mut self,
        plan: &Plan,
        fired_faults: Option<&mut Vec<FiredFault>>,
    ) -> Result<Option<ExecutionResult>, Infallible> {
        let recorded = Rc::new(RefCell::default());
        let result = execute_plan(
            &self.0,
            plan,
            Box::new(FaultRecorder(recorded.clone(), fired_faults.is_some())),
        );
        if let Some(fired_faults) = fired_faults {
            *fired_faults = recorded.take();
        }
        Ok(Some(result))
    }
}
