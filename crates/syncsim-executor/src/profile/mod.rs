//! Measures where the CPU time of one execution goes.
//!
//! Streaming a trace can cost more than the engine. So one execution yields the trace, from which each event gets
//! its process and cause, and another is sampled without it. Node's profiler gets a third. All have one trace hash.

mod causes;
mod functions;

use std::collections::{BTreeMap, HashMap};

use syncsim_core::plan::Plan;
use syncsim_core::result::{HarnessError, HarnessErrorReason, Outcome};
use syncsim_core::stage::Stage;
use syncsim_core::time::VirtualTime;
use syncsim_process::manifest::is_process_build;
use syncsim_runner::profile::{ProfileSample, ScriptProfile};
use syncsim_runner::protocol::{TaskMessage, TaskSettings};
use syncsim_runner::script_coverage::COVERAGE_FILE_NAME;
use syncsim_runner::{Attempt, ExecutionLimits, ExecutionReport};

use self::causes::CauseTracker;
pub use self::causes::{CauseKind, EventClass};
pub use self::functions::{FunctionResolver, ProfiledFunction};
use crate::composition::find_composition;
use crate::executor::{Executor, create_settings};
use crate::{Build, ExecutorError, PlanSource};

/// How the functions of a build's part are measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProfiledHost {
    /// By backtraces, if every part of the build is such an engine.
    Rust,
    /// By Node's profiler.
    JavaScript,
    /// Not at all.
    Process,
    /// Not at all.
    Stdio,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct EventUsage {
    pub cpu_seconds: f64,
    pub event_count: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FunctionUsage {
    pub self_seconds: f64,
    pub total_seconds: f64,
}

/// The times of `events`, `setup_seconds`, `simulator_seconds` and `unsampled_seconds` add up to the CPU time.
#[derive(Clone, Debug, Default)]
pub struct Profile {
    pub events: BTreeMap<EventClass, EventUsage>,
    /// Before the first handler.
    pub setup_seconds: f64,
    /// Between handlers.
    pub simulator_seconds: f64,
    /// The time after an execution's last sample, and that of the sampling itself.
    pub unsampled_seconds: f64,
    pub sample_count: u64,
    pub functions: BTreeMap<ProfiledFunction, FunctionUsage>,
}

impl Profile {
    /// Adds `other`, with its times multiplied by `time_factor`.
    pub fn add_profile(&mut self, other: Self, time_factor: f64) {
        for (class, usage) in other.events {
            let sum = self.events.entry(class).or_default();
            sum.cpu_seconds += usage.cpu_seconds * time_factor;
            sum.event_count += usage.event_count;
        }
        for (function, usage) in other.functions {
            let sum = self.functions.entry(function).or_default();
            sum.self_seconds += usage.self_seconds * time_factor;
            sum.total_seconds += usage.total_seconds * time_factor;
        }
        self.setup_seconds += other.setup_seconds * time_factor;
        self.simulator_seconds += other.simulator_seconds * time_factor;
        self.unsampled_seconds += other.unsampled_seconds * time_factor;
        self.sample_count += other.sample_count;
    }

    fn add_script_profile(&mut self, script: ScriptProfile, cpu_seconds: f64) {
        // The child is sampled during the whole execution, whichever process runs.
        let sample_seconds = cpu_seconds / script.sample_count.max(1) as f64;
        for row in script.functions {
            let function = ProfiledFunction {
                function: row.function,
                is_engine_code: !row.location.contains("node_modules/"),
                location: Some(row.location),
            };
            let usage = self.functions.entry(function).or_default();
            usage.self_seconds += row.self_sample_count as f64 * sample_seconds;
            usage.total_seconds += row.total_sample_count as f64 * sample_seconds;
        }
    }
}

/// Returns the distinct hosts of the parts of `build`.
pub fn list_profiled_hosts(build: &Build) -> Vec<ProfiledHost> {
    let find_host = |metadata: &BTreeMap<String, String>, directory: String| {
        if is_process_build(metadata) {
            ProfiledHost::Process
        } else if !metadata.contains_key("command") {
            ProfiledHost::Rust
        } else if build.find_file(&(directory + COVERAGE_FILE_NAME)).is_some() {
            ProfiledHost::JavaScript
        } else {
            ProfiledHost::Stdio
        }
    };
    let Some(composition) = find_composition(build) else {
        return vec![find_host(build.get_metadata(), String::new())];
    };
    let parts = composition.parts.iter().enumerate();
    let mut hosts = Vec::from_iter(parts.map(|(index, part)| {
        let directory = syncsim_runner::composition::get_part_directory(index);
        find_host(&part.metadata, format!("{directory}/"))
    }));
    hosts.sort();
    hosts.dedup();
    hosts
}

/// Sums samples, whose weights stand in for seconds until the CPU time of the execution is known.
struct SampleSums {
    classes: Vec<EventClass>,
    event_classes: Vec<u32>,
    class_usages: Vec<EventUsage>,
    backtrace_weights: HashMap<Vec<u64>, f64>,
    total_weight: f64,
    profile: Profile,
}

impl SampleSums {
    fn new(tracker: CauseTracker) -> Self {
        let (classes, event_classes) = tracker.classify_events();
        let mut class_usages = vec![EventUsage::default(); classes.len()];
        for &class_index in &event_classes {
            class_usages[class_index as usize].event_count += 1;
        }
        Self {
            classes,
            event_classes,
            class_usages,
            backtrace_weights: HashMap::new(),
            total_weight: 0.0,
            profile: Profile::default(),
        }
    }

    fn add_sample(&mut self, sample: ProfileSample) {
        let weight = sample.weight_micros as f64;
        self.total_weight += weight;
        self.profile.sample_count += 1;
        let Some(event_index) = sample.event_index else {
            self.profile.setup_seconds += weight;
            return;
        };
        let class_index = self.event_classes.get(event_index as usize);
        let Some(&class_index) = class_index.filter(|_| !sample.is_in_model) else {
            self.profile.simulator_seconds += weight;
            return;
        };
        self.class_usages[class_index as usize].cpu_seconds += weight;
        if let Some(backtrace) = sample.backtrace {
            *self.backtrace_weights.entry(backtrace).or_default() += weight;
        }
    }

    fn into_profile(
        mut self,
        cpu_seconds: f64,
        has_guests: bool,
        resolver: &mut FunctionResolver,
    ) -> Result<Profile, ExecutorError> {
        for (backtrace, weight) in self.backtrace_weights {
            let functions = resolver.list_functions(&backtrace)?;
            for (depth, function) in functions.into_iter().enumerate() {
                let usage = self.profile.functions.entry(function).or_default();
                usage.total_seconds += weight;
                usage.self_seconds += if depth == 0 { weight } else { 0.0 };
            }
        }
        self.profile.events = self.classes.into_iter().zip(self.class_usages).collect();
        // With guests, a weight is wall time. Otherwise it is CPU time, and spreading the remainder over the
        // samples would favor the beginning of a short execution.
        let max_factor = if has_guests { f64::INFINITY } else { 1e-6 };
        let time_factor = (cpu_seconds / self.total_weight.max(1.0)).min(max_factor);
        let mut profile = Profile::default();
        profile.add_profile(self.profile, time_factor);
        profile.unsampled_seconds = (cpu_seconds - self.total_weight * time_factor).max(0.0);
        Ok(profile)
    }
}

/// The report of the sampled execution and its profile, or why the plan has none.
pub type ProfileResult = Result<(ExecutionReport, Profile), HarnessError>;

/// Returns the report of `attempt` if it has a verdict, and the trace hash of `expected`.
fn check_attempt(
    attempt: Attempt,
    expected: Option<&ExecutionReport>,
) -> Result<ExecutionReport, HarnessError> {
    let report = match attempt {
        Attempt::Completed(report) => *report,
        Attempt::Failed(attempt) => return Err(attempt.into()),
    };
    if let Outcome::HarnessError(error) = report.result.outcome {
        return Err(error);
    }
    let trace_hash = report.result.trace_hash;
    match expected.map(|expected| expected.result.trace_hash) {
        Some(expected_hash) if expected_hash != trace_hash => Err(HarnessError {
            reason: HarnessErrorReason::Nondeterminism,
            message: format!(
                "two executions have the trace hashes {expected_hash} and {trace_hash}"
            ),
        }),
        _ => Ok(report),
    }
}

impl Executor {
    /// Fails unless the build's runner can be sampled.
    pub fn check_profile_support(&self) -> Result<(), ExecutorError> {
        let unknown_members = &self.get_description().unknown_members;
        let message = if self.build.is_wasm() {
            "a wasm build cannot be profiled; pass its project as --engine"
        } else if unknown_members.contains("TaskSettings", "streams_samples") {
            "this build was made by a release without `profile`; pass its project as --engine, after \
             `syncsim init --update-sdk`"
        } else {
            return Ok(());
        };
        Err(ExecutorError::InvalidInput(message.to_owned()))
    }

    /// Executes `plan` without its steps on both fork servers, whose start would otherwise be charged to the first
    /// profile. That of a JavaScript build costs as much as a short seed.
    pub fn warm_up_servers(
        &mut self,
        mut plan: Plan,
        limits: ExecutionLimits,
    ) -> Result<(), ExecutorError> {
        plan.steps.clear();
        plan.barrier = VirtualTime(0);
        let settings = TaskSettings {
            last_stage: Some(Stage::Plan),
            ..create_settings(limits)
        };
        for _ in 0..2 {
            self.session
                .execute_to_end(PlanSource::Plan(&plan), settings, |_| {})?;
        }
        Ok(())
    }

    /// `resolver` must be that of this executor's build.
    pub fn profile_plan(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        resolver: &mut FunctionResolver,
    ) -> Result<ProfileResult, ExecutorError> {
        let hosts = list_profiled_hosts(&self.build);
        let mut settings = TaskSettings {
            streams_frames: true,
            streams_trace: true,
            ..create_settings(limits)
        };
        let mut tracker = CauseTracker::new();
        let record_message = |message: TaskMessage<'_>| match message {
            TaskMessage::Frame(frame) => tracker.record_frame(frame),
            TaskMessage::Trace(record) => tracker.record_trace(&record),
            _ => {}
        };
        let session = &mut self.session;
        let attempt = session.execute_and_record_probes(source, &mut settings, record_message)?;
        let traced_report = match check_attempt(attempt, None) {
            Ok(report) => report,
            Err(error) => return Ok(Err(error)),
        };
        // With the recorded probes, each further execution is one task.
        (settings.streams_frames, settings.streams_trace) = (false, false);

        let sampling_settings = TaskSettings {
            streams_samples: true,
            samples_stacks: hosts == [ProfiledHost::Rust],
            ..settings
        };
        let mut sums = SampleSums::new(tracker);
        let attempt = session.execute_to_end(source, sampling_settings, |message| {
            if let TaskMessage::ProfileSample(sample) = message {
                sums.add_sample(sample);
            }
        })?;
        let report = match check_attempt(attempt, Some(&traced_report)) {
            Ok(report) => report,
            Err(error) => return Ok(Err(error)),
        };
        let cpu_seconds = report.cpu_micros as f64 / 1e6;
        let has_guests = hosts.contains(&ProfiledHost::Process);
        let mut profile = sums.into_profile(cpu_seconds, has_guests, resolver)?;

        if hosts.contains(&ProfiledHost::JavaScript) {
            settings.profiles_scripts = true;
            let attempt = session.execute_to_end(source, settings, |message| {
                if let TaskMessage::ScriptProfile(script) = message {
                    profile.add_script_profile(script, cpu_seconds);
                }
            })?;
            if let Err(error) = check_attempt(attempt, Some(&traced_report)) {
                return Ok(Err(error));
            }
        }
        Ok(Ok((report, profile)))
    }
}
