//! A session hides the executions that end in an idle probe which passes.

use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{ExecutionResult, Outcome};
use syncsim_core::stage::PassedProbes;
use syncsim_core::time::VirtualTime;
use syncsim_generator::scenario::Scenario;
use syncsim_runner::layout::Codec;
use syncsim_runner::protocol::{
    PlanRequest, RunnerError, TaskInput, TaskMessage, TaskOutput, TaskRequest, TaskSettings,
    append_message, decode_value,
};
use syncsim_runner::session::{PlanSource, Session, TaskRunner, TaskStream};
use syncsim_runner::termination::{Termination, TerminationCause};
use syncsim_runner::{Attempt, ContainmentLevel};

/// The observation inside each probe.
const PROBE_INDEX: u32 = 99;
const PROBE_COUNT: u32 = 3;

fn create_passed_probes(count: u32) -> PassedProbes {
    decode_value(&[count as u8, 0]).unwrap()
}

/// Sends the observations 0 to `PROBE_COUNT`, with a probe between each two.
struct ProbingRunner {
    codec: Codec,
    failing_probe_index: Option<u32>,
}

impl ProbingRunner {
    fn execute_plan(&self, passed_probes: PassedProbes, indexes: &mut Vec<u32>) -> TaskOutput {
        let probe_index =
            (0..PROBE_COUNT).find(|&index| create_passed_probes(index) == passed_probes);
        indexes.extend(0..=probe_index.unwrap_or(PROBE_COUNT));
        indexes.extend(probe_index.map(|_| PROBE_INDEX));
        match probe_index.filter(|_| probe_index != self.failing_probe_index) {
            Some(index) => TaskOutput::ProbePassed(create_passed_probes(index + 1)),
            None => TaskOutput::Result(ExecutionResult {
                outcome: Outcome::Pass,
                trace_hash: TraceHash(0),
                client_count: 0,
                edit_count: 0,
                event_count: indexes.len() as u64,
                coverage: Default::default(),
            }),
        }
    }
}

impl TaskRunner for ProbingRunner {
    fn get_codec(&self) -> &Codec {
        &self.codec
    }

    fn generate_plan(&mut self, request: PlanRequest<'_>) -> Result<Vec<u8>, RunnerError> {
        request.generate_plan_bytes()
    }

    fn run_task(
        &mut self,
        request: TaskRequest<'_>,
        stream: &mut TaskStream<'_>,
    ) -> Result<Termination, RunnerError> {
        let mut indexes = Vec::new();
        let output = match request.input {
            TaskInput::Describe => TaskOutput::Description {
                engine_name: String::new(),
                model_name: String::new(),
                checks_convergence_only: false,
                contract: Default::default(),
            },
            _ => self.execute_plan(request.settings.passed_probes, &mut indexes),
        };
        let mut bytes = Vec::new();
        for index in indexes {
            if index == PROBE_INDEX {
                append_message(&mut bytes, &TaskMessage::ProbeStarted);
            }
            let time = VirtualTime(0);
            append_message(&mut bytes, &TaskMessage::Breakpoint { index, time });
        }
        append_message(&mut bytes, &TaskMessage::Finished(Ok(output)));
        assert!(stream.push_chunk(&bytes).is_continue());
        Ok(Termination {
            cause: TerminationCause::Finished,
            backtrace: Vec::new(),
            progress: Default::default(),
            cpu_micros: 1,
            peak_memory_bytes: 0,
        })
    }
}

#[test]
fn visitor_gets_exactly_the_observations_of_the_last_execution() {
    let cases = [
        (None, vec![0, 1, 2, 3], 4),
        (Some(0), vec![0, PROBE_INDEX], 2),
        (Some(2), vec![0, 1, 2, PROBE_INDEX], 4),
    ];
    for (failing_probe_index, expected_indexes, expected_task_count) in cases {
        let runner = Box::new(ProbingRunner {
            codec: Codec::default(),
            failing_probe_index,
        });
        let mut session = Session::start(
            runner,
            &Default::default(),
            String::new(),
            ContainmentLevel::Off,
        )
        .unwrap();
        let source = PlanSource::Seed(&Scenario::default(), Seed(0));
        let mut indexes = Vec::new();
        let attempt =
            session.execute_to_end(source, TaskSettings::default(), |message| match message {
                TaskMessage::Breakpoint { index, .. } => indexes.push(index),
                message => panic!("unexpected message {message:?}"),
            });
        let Ok(Attempt::Completed(report)) = attempt else {
            panic!("expected a result: {attempt:?}");
        };
        assert_eq!(indexes, expected_indexes);
        assert_eq!(report.result.event_count, indexes.len() as u64);
        assert_eq!(report.cpu_micros, expected_task_count);

        let bytes = session
            .encode_request(source, TaskSettings::default())
            .unwrap();
        let request: TaskRequest<'_> = decode_value(&bytes).unwrap();
        let passed_count = failing_probe_index.unwrap_or(PROBE_COUNT);
        assert_eq!(
            request.settings.passed_probes,
            create_passed_probes(passed_count)
        );
    }
}
