//! The executor's side of the protocol, whatever carries it.

use std::borrow::Cow;
use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_core::plan::Plan;
use syncsim_core::result::Outcome;
use syncsim_core::stage::Stage;
use syncsim_generator::scenario::Scenario;

use super::layout::{Codec, ConversionError, Converted, UnknownMembers};
use super::protocol::{
    EngineConfiguration, MessageBuffer, PlanRequest, RunnerError, TaskInput, TaskMessage,
    TaskOutput, TaskRequest, TaskSettings,
};
use super::{Attempt, ContainmentLevel, EngineDescription};
use crate::checkout_paths::CheckoutPaths;
use crate::error_kind::add_error_frame;
use crate::source_path::SourceFrame;
use crate::termination::{Termination, TerminationCause};

/// Each reported program costs the executor a scan of its installation.
pub const MAX_CHILD_PROGRAM_COUNT: usize = 32;

/// What to execute.
#[derive(Clone, Copy, Debug)]
pub enum PlanSource<'a> {
    /// The build's own generator makes the plan.
    Seed(&'a Scenario, Seed),
    Plan(&'a Plan),
}

/// A started native or wasm runner.
pub trait TaskRunner: Send {
    /// Returns the codec for the runner's layout.
    fn get_codec(&self) -> &Codec;

    /// Returns an encoded plan.
    fn generate_plan(&mut self, request: PlanRequest<'_>) -> Result<Vec<u8>, RunnerError>;

    /// Runs one task, passes its output to `stream`, and cancels it when `stream` breaks.
    fn run_task(
        &mut self,
        request: TaskRequest<'_>,
        stream: &mut TaskStream<'_>,
    ) -> Result<Termination, RunnerError>;

    /// Is told the programs that the engine's command has started, as the runner reports them.
    fn watch_programs(&mut self, _paths: &[String]) -> Result<(), RunnerError> {
        Ok(())
    }

    fn resolve_backtrace(&mut self, _termination: &Termination) -> Vec<SourceFrame> {
        Vec::new()
    }

    /// Returns the function that contains `location`, which is `file:line`, if the runner has line tables.
    fn find_function(&mut self, _location: &str) -> Result<Option<String>, RunnerError> {
        Ok(None)
    }
}

/// Receives every message of a task but the last.
pub type MessageVisitor<'a> = &'a mut dyn FnMut(TaskMessage<'_>) -> ControlFlow<()>;

/// Decodes the output of one task.
pub struct TaskStream<'a> {
    codec: Codec,
    buffer: MessageBuffer,
    visit_message: MessageVisitor<'a>,
    output: Option<Result<TaskOutput, RunnerError>>,
    is_canceled: bool,
    program_paths: Vec<String>,
}

impl TaskStream<'_> {
    pub fn push_chunk(&mut self, chunk: &[u8]) -> ControlFlow<()> {
        self.buffer.push_chunk(chunk);
        while let Some(bytes) = self.buffer.pop_message() {
            match decode_task_message(&self.codec, bytes, &mut Vec::new()) {
                Ok(None) => {}
                Ok(Some(TaskMessage::Finished(output))) => self.output = Some(output),
                Ok(Some(TaskMessage::ChildProgram(path))) => {
                    if self.program_paths.len() < MAX_CHILD_PROGRAM_COUNT {
                        self.program_paths.push(path);
                    }
                }
                Ok(Some(message)) => {
                    self.is_canceled = (self.visit_message)(message).is_break();
                    if self.is_canceled {
                        return ControlFlow::Break(());
                    }
                }
                Err(error) => {
                    self.output = Some(Err(error.into()));
                    return ControlFlow::Break(());
                }
            }
        }
        ControlFlow::Continue(())
    }
}

/// Returns `None` for an observation of a kind that only a newer release knows.
fn decode_task_message<'a>(
    codec: &Codec,
    bytes: &'a [u8],
    buffer: &'a mut Vec<u8>,
) -> Result<Option<TaskMessage<'a>>, ConversionError> {
    match codec.decode_message(bytes, buffer) {
        // Plans are generated from the contract, so a part of it must not be skipped.
        Ok(
            description @ Converted {
                value: TaskMessage::Finished(Ok(TaskOutput::Description { .. })),
                ..
            },
        ) if (description.omissions.iter())
            .any(|omission| omission.path.contains(".contract.")) =>
        {
            description.require_complete().map(Some)
        }
        Ok(message) => Ok(Some(message.value)),
        Err(ConversionError::UnknownMember(path)) if !path.starts_with("Finished.") => Ok(None),
        Err(error) => Err(error),
    }
}

/// A runner whose engine has accepted its configuration.
pub struct Session {
    runner: Box<dyn TaskRunner>,
    configuration: Vec<u8>,
    description: EngineDescription,
    total_cpu_micros: u64,
    checkout_paths: CheckoutPaths,
}

impl Session {
    /// Asks the engine to describe itself.
    pub fn start(
        mut runner: Box<dyn TaskRunner>,
        configuration: &EngineConfiguration,
        platform: String,
        containment_level: ContainmentLevel,
    ) -> Result<Self, RunnerError> {
        let configuration = runner.get_codec().encode_message(configuration)?.value;
        let request = TaskRequest {
            configuration: &configuration,
            input: TaskInput::Describe,
            settings: TaskSettings::default(),
            breakpoints: Cow::default(),
        };
        let ended_task = run_task(&mut *runner, request, &mut |_| ControlFlow::Continue(()))?;
        let Some(TaskOutput::Description {
            engine_name,
            model_name,
            checks_convergence_only,
            contract,
        }) = ended_task.output
        else {
            return Err(describe_start_failure(
                ended_task.into_attempt(&mut *runner),
            ));
        };
        let description = EngineDescription {
            engine_name,
            model_name,
            checks_convergence_only,
            contract,
            platform,
            containment_level,
            unknown_members: UnknownMembers::from_layout(runner.get_codec().get_runner_layout()),
        };
        Ok(Self {
            runner,
            configuration,
            description,
            total_cpu_micros: 0,
            checkout_paths: CheckoutPaths::default(),
        })
    }

    /// Applies `paths` to the kind of each later failure.
    pub fn set_checkout_paths(&mut self, paths: CheckoutPaths) {
        self.checkout_paths = paths;
    }

    pub fn get_description(&self) -> &EngineDescription {
        &self.description
    }

    /// Returns the CPU time of all executions so far.
    pub fn get_total_cpu_micros(&self) -> u64 {
        self.total_cpu_micros
    }

    pub fn generate_plan(&mut self, scenario: &Scenario, seed: Seed) -> Result<Plan, RunnerError> {
        let request = build_plan_request(&self.description, scenario, seed);
        let bytes = self.runner.generate_plan(request)?;
        let mut buffer = Vec::new();
        let plan = self
            .runner
            .get_codec()
            .decode_message(&bytes, &mut buffer)?;
        Ok(plan.require_complete()?)
    }

    /// Returns true if the runner knows every step kind and field that `plan` uses.
    pub fn is_plan_supported(&self, plan: &Plan) -> bool {
        self.runner.get_codec().is_identity() || self.encode_plan(plan).is_ok()
    }

    fn encode_plan(&self, plan: &Plan) -> Result<Vec<u8>, RunnerError> {
        let plan = if self.description.has_bulk_steps() {
            Cow::Borrowed(plan)
        } else {
            plan.expand_bulk_steps()
        };
        let bytes = self.runner.get_codec().encode_message(&*plan);
        bytes
            .and_then(Converted::require_complete)
            .map_err(|error| {
                RunnerError::InvalidInput(format!(
                    "the build's version of syncsim cannot execute this plan: {error}; rebuild the \
                 engine with this version of syncsim"
                ))
            })
    }

    fn build_input<'a>(
        &self,
        description: &'a EngineDescription,
        source: PlanSource<'a>,
    ) -> Result<TaskInput<'a>, RunnerError> {
        Ok(match source {
            PlanSource::Seed(scenario, seed) => {
                TaskInput::Seed(build_plan_request(description, scenario, seed))
            }
            PlanSource::Plan(plan) => TaskInput::Plan(self.encode_plan(plan)?.into()),
        })
    }

    /// Returns `None` if `visit_message` ended the execution early.
    pub fn execute(
        &mut self,
        source: PlanSource<'_>,
        settings: TaskSettings,
        visit_message: MessageVisitor<'_>,
    ) -> Result<Option<Attempt>, RunnerError> {
        self.execute_with_breakpoints(source, settings, &[], visit_message)
    }

    /// Like [`Self::execute`]; see [`TaskRequest::breakpoints`].
    pub fn execute_with_breakpoints(
        &mut self,
        source: PlanSource<'_>,
        mut settings: TaskSettings,
        breakpoints: &[u64],
        visit_message: MessageVisitor<'_>,
    ) -> Result<Option<Attempt>, RunnerError> {
        let ended_task =
            self.run_until_result(source, &mut settings, breakpoints, visit_message)?;
        Ok((!ended_task.is_canceled).then(|| self.convert_ended_task(ended_task)))
    }

    fn convert_ended_task(&mut self, ended_task: EndedTask) -> Attempt {
        let mut attempt = ended_task.into_attempt(&mut *self.runner);
        if let Attempt::Completed(report) = &mut attempt {
            self.checkout_paths
                .rewrite_outcome(&mut report.result.outcome);
        }
        attempt
    }

    /// Runs a new task after each idle probe that passes, and after a fatal panic in the destructor of a
    /// crashed node, and records that in `settings`. Each task repeats the messages before that point,
    /// so `visit_message` gets those of the last.
    fn run_until_result(
        &mut self,
        source: PlanSource<'_>,
        settings: &mut TaskSettings,
        breakpoints: &[u64],
        visit_message: MessageVisitor<'_>,
    ) -> Result<EndedTask, RunnerError> {
        settings.handler_timeout_millis = Some(settings.limits.handler_timeout_millis);
        let mut visited_count = 0_u64;
        let mut has_probe_failed = false;
        let initial_cpu_micros = self.total_cpu_micros;
        loop {
            let request = TaskRequest {
                configuration: &self.configuration,
                input: self.build_input(&self.description, source)?,
                settings: *settings,
                breakpoints: breakpoints.into(),
            };
            let mut message_count = 0;
            let mut is_withholding = false;
            let mut ended_task = run_task(&mut *self.runner, request, &mut |message| {
                if matches!(message, TaskMessage::ProbeStarted) {
                    is_withholding = !has_probe_failed;
                    return ControlFlow::Continue(());
                }
                // Another task would not repeat these, so they are neither counted nor withheld.
                if let TaskMessage::ProfileSample(_) | TaskMessage::ScriptProfile(_) = message {
                    return visit_message(message);
                }
                message_count += 1;
                if is_withholding || message_count <= visited_count {
                    return ControlFlow::Continue(());
                }
                visited_count = message_count;
                visit_message(message)
            })?;
            self.total_cpu_micros =
                (self.total_cpu_micros).saturating_add(ended_task.termination.cpu_micros);
            ended_task.termination.cpu_micros = self.total_cpu_micros - initial_cpu_micros;
            match ended_task.output {
                Some(TaskOutput::ProbePassed(probes)) if probes.follows(settings.passed_probes) => {
                    settings.passed_probes = probes;
                }
                Some(TaskOutput::DestructorPanicked(mask)) if mask > settings.leaked_part_mask => {
                    settings.leaked_part_mask = mask;
                }
                None if ended_task.termination.cause.has_result()
                    && settings.passed_probes.is_control_running() =>
                {
                    // The engine has crashed on the renamed values.
                    settings.passed_probes = settings.passed_probes.abandon_control();
                }
                _ if message_count > visited_count => has_probe_failed = true,
                _ => return Ok(ended_task),
            }
        }
    }

    /// Executes with a visitor that cannot end the execution.
    pub fn execute_to_end(
        &mut self,
        source: PlanSource<'_>,
        settings: TaskSettings,
        visit_message: impl FnMut(TaskMessage<'_>),
    ) -> Result<Attempt, RunnerError> {
        self.execute_and_record_probes(source, &mut { settings }, visit_message)
    }

    /// Like [`Self::execute_to_end`], and leaves in `settings` what the last task needed. With those
    /// settings, another execution repeats that task alone.
    pub fn execute_and_record_probes(
        &mut self,
        source: PlanSource<'_>,
        settings: &mut TaskSettings,
        mut visit_message: impl FnMut(TaskMessage<'_>),
    ) -> Result<Attempt, RunnerError> {
        let ended_task = self.run_until_result(source, settings, &[], &mut |message| {
            visit_message(message);
            ControlFlow::Continue(())
        })?;
        Ok(self.convert_ended_task(ended_task))
    }

    /// Returns the last encoded `TaskRequest` that `execute` would send. It executes the plan to
    /// learn which idle probes pass, and the result of a control run of `isolation`.
    pub fn encode_request(
        &mut self,
        source: PlanSource<'_>,
        mut settings: TaskSettings,
    ) -> Result<Vec<u8>, RunnerError> {
        let last_stage = match self.description.contract.isolates_notebooks {
            true => Stage::History,
            false => Stage::Plan,
        };
        let mut probe_settings = TaskSettings {
            breakpoint_event_index: None,
            last_stage: Some(last_stage),
            ..settings
        };
        self.run_until_result(source, &mut probe_settings, &[], &mut |_| {
            ControlFlow::Continue(())
        })?;
        settings.passed_probes = probe_settings.passed_probes;
        settings.leaked_part_mask = probe_settings.leaked_part_mask;
        let request = TaskRequest {
            configuration: &self.configuration,
            input: self.build_input(&self.description, source)?,
            settings,
            breakpoints: Cow::default(),
        };
        Ok(self.runner.get_codec().encode_message(&request)?.value)
    }
}

fn build_plan_request<'a>(
    description: &'a EngineDescription,
    scenario: &'a Scenario,
    seed: Seed,
) -> PlanRequest<'a> {
    PlanRequest {
        scenario: Cow::Borrowed(scenario),
        contract: Cow::Borrowed(&description.contract),
        seed,
    }
}

struct EndedTask {
    termination: Termination,
    output: Option<TaskOutput>,
    is_canceled: bool,
}

fn run_task(
    runner: &mut dyn TaskRunner,
    request: TaskRequest<'_>,
    visit_message: MessageVisitor<'_>,
) -> Result<EndedTask, RunnerError> {
    let mut stream = TaskStream {
        codec: runner.get_codec().clone(),
        buffer: MessageBuffer::default(),
        visit_message,
        output: None,
        is_canceled: false,
        program_paths: Vec::new(),
    };
    let timeout_millis = request.settings.limits.handler_timeout_millis;
    let mut termination = runner.run_task(request, &mut stream)?;
    runner.watch_programs(&stream.program_paths)?;
    if let Some(Ok(TaskOutput::Result(result))) = &mut stream.output
        && let Outcome::Fail(violation) = &mut result.outcome
    {
        add_error_frame(violation, |location| runner.find_function(location))?;
    }
    termination.convert_version_1_hang(timeout_millis);
    Ok(EndedTask {
        termination,
        output: stream.output.transpose()?,
        is_canceled: stream.is_canceled,
    })
}

impl EndedTask {
    fn into_attempt(self, runner: &mut dyn TaskRunner) -> Attempt {
        // Sampling the stack of a hung task interrupts it, so what it writes afterwards is void.
        if let Some(TaskOutput::Result(result)) = self.output
            && !matches!(self.termination.cause, TerminationCause::HandlerTimeout(_))
        {
            return self.termination.into_attempt(Some(result), &[]);
        }
        let frames = runner.resolve_backtrace(&self.termination);
        self.termination.into_attempt(None, &frames)
    }
}

fn describe_start_failure(attempt: Attempt) -> RunnerError {
    let cause = match attempt {
        Attempt::Failed(attempt) => return RunnerError::Host(attempt.message),
        Attempt::Completed(report) => match report.result.outcome {
            Outcome::Fail(violation) => violation.message,
            Outcome::HarnessError(error) => error.message,
            Outcome::Pass => "it sent no description".into(),
        },
    };
    RunnerError::InvalidInput(format!("the engine cannot be configured: {cause}"))
}
