//! A native runner that is restarted after it has died or its files have changed.

use std::path::PathBuf;
use std::sync::Arc;

use syncsim_runner::layout::Codec;
use syncsim_runner::protocol::{ContainmentReport, PlanRequest, TaskRequest};
use syncsim_runner::remote::split_remote_address;
use syncsim_runner::session::{TaskRunner, TaskStream};
use syncsim_runner::source_path::SourceFrame;
use syncsim_runner::termination::Termination;
use syncsim_runner::{ContainmentLevel, ExecutionLimits};
use syncsim_sandbox::RunnerProcess;

use crate::confinement::create_runner_command;
use crate::extraction::Extraction;
use crate::monitor::RunnerMonitor;
use crate::programs::{
    add_reported_programs, has_child_fork_server, has_child_processes, list_runtime_files,
};
use crate::resource_limits::{check_memory_limits, check_runner_limits};
use crate::runtime_files::RuntimeFiles;
use crate::symbols::Symbolizer;
use crate::{AbortHandle, Build, ExecutorError};

pub struct NativeRunner {
    build: Build,
    /// The programs of this machine that the build starts.
    programs: Vec<PathBuf>,
    level: ContainmentLevel,
    codec: Codec,
    abort_handle: AbortHandle,
    /// `None` after a fault of the host.
    process: Option<StartedRunner>,
    symbolizer: Symbolizer,
}

struct StartedRunner {
    process: RunnerProcess,
    monitor: RunnerMonitor,
    files: RunnerFiles,
    has_child_fork_server: bool,
}

impl Drop for StartedRunner {
    fn drop(&mut self) {
        if self.has_child_fork_server {
            self.process.wait_for_orderly_exit();
        }
    }
}

/// The files of this machine on which a runner's results depend.
struct RunnerFiles {
    extraction: Arc<Extraction>,
    runtimes: Vec<Arc<RuntimeFiles>>,
}

impl RunnerFiles {
    fn check_intact(&self) -> Result<(), ExecutorError> {
        self.extraction.check_intact()?;
        self.runtimes
            .iter()
            .try_for_each(|runtime| runtime.check_intact())
    }
}

fn watch_runtimes(programs: &[PathBuf]) -> Result<Vec<Arc<RuntimeFiles>>, ExecutorError> {
    let programs = programs.iter().map(PathBuf::as_path);
    programs.map(RuntimeFiles::get_or_create).collect()
}

fn start_process(
    build: &Build,
    programs: &[PathBuf],
    level: Option<ContainmentLevel>,
) -> Result<(StartedRunner, ContainmentReport), ExecutorError> {
    let file_lengths = build.list_files().map(|(_, file)| file.get_size());
    let largest_file_bytes = file_lengths.fold(build.get_runner().get_size(), u64::max);
    check_runner_limits(largest_file_bytes, has_child_processes(build))?;
    let files = RunnerFiles {
        runtimes: watch_runtimes(programs)?,
        extraction: Extraction::get_or_create(build)?,
    };
    let result = RunnerProcess::start_command(
        create_runner_command(build, &files.extraction)?,
        build.get_runner_file().protocol_version,
        level,
    );
    files.check_intact()?;
    let (process, report) = result?;
    let runner = StartedRunner {
        monitor: RunnerMonitor::start(process.get_process_id(), process.create_abort_handle()?),
        process,
        files,
        has_child_fork_server: has_child_fork_server(build),
    };
    Ok((runner, report))
}

impl NativeRunner {
    pub fn start(
        build: &Build,
        level: Option<ContainmentLevel>,
        abort_handle: &AbortHandle,
    ) -> Result<(Self, ContainmentReport), ExecutorError> {
        let programs = list_runtime_files(build);
        let (started, report) = start_process(build, &programs, level)?;
        let runner = Self {
            build: build.clone(),
            programs,
            level: report.level,
            codec: started.process.get_codec().clone(),
            abort_handle: abort_handle.clone(),
            process: Some(started),
            symbolizer: Symbolizer::new(build),
        };
        Ok((runner, report))
    }

    /// Whatever `call` returns is void if the build's files changed before it ended.
    fn call_process<T>(
        &mut self,
        call: impl FnOnce(&mut StartedRunner) -> Result<T, ExecutorError>,
    ) -> Result<T, ExecutorError> {
        self.abort_handle.check_not_aborted()?;
        let mut runner = match self.process.take() {
            Some(runner) if runner.files.check_intact().is_ok() => runner,
            _ => start_process(&self.build, &self.programs, Some(self.level))?.0,
        };
        (self.abort_handle).set_process(runner.process.create_abort_handle()?);
        let result = call(&mut runner);
        runner.files.check_intact()?;
        if matches!(result, Ok(_) | Err(ExecutorError::InvalidInput(_))) {
            self.process = Some(runner);
        }
        result
    }
}

impl TaskRunner for NativeRunner {
    fn get_codec(&self) -> &Codec {
        &self.codec
    }

    fn generate_plan(&mut self, request: PlanRequest<'_>) -> Result<Vec<u8>, ExecutorError> {
        self.call_process(|runner| {
            let generate_plan = || runner.process.generate_plan(request);
            (runner
                .monitor
                .observe_task(ExecutionLimits::default(), generate_plan))
            .0
        })
    }

    fn watch_programs(&mut self, paths: &[String]) -> Result<(), ExecutorError> {
        add_reported_programs(&mut self.programs, paths);
        if let Some(runner) = &mut self.process {
            let runtimes = &mut runner.files.runtimes;
            runtimes.extend(watch_runtimes(&self.programs[runtimes.len()..])?);
        }
        Ok(())
    }

    fn run_task(
        &mut self,
        mut request: TaskRequest<'_>,
        stream: &mut TaskStream<'_>,
    ) -> Result<Termination, ExecutorError> {
        let limits = request.settings.limits;
        check_memory_limits(limits)?;
        let mut termination = self.call_process(|runner| {
            let extraction = &runner.files.extraction;
            for address in request.breakpoints.to_mut() {
                *address += extraction.base_address;
            }
            let (result, stalls) =
                (runner.monitor).observe_task(limits, || runner.process.run_task(request, stream));
            let mut termination = result?;
            stalls.attribute_timeout(&mut termination.cause, limits);
            let addresses = termination.backtrace.iter_mut();
            for address in addresses.filter(|address| split_remote_address(**address).is_none()) {
                *address = address.saturating_sub(extraction.base_address);
            }
            Ok(termination)
        })?;
        self.symbolizer.attribute_crash(&mut termination)?;
        Ok(termination)
    }

    fn resolve_backtrace(&mut self, termination: &Termination) -> Vec<SourceFrame> {
        self.symbolizer.resolve_backtrace(termination)
    }

    fn find_function(&mut self, location: &str) -> Result<Option<String>, ExecutorError> {
        self.symbolizer.find_function(location)
    }
}
