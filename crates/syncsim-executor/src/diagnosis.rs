//! Explains a result: where executions diverge, whether hash order matters, and under a debugger.

use std::ffi::OsString;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};

use syncsim_core::result::{Outcome, Violation};
use syncsim_core::trace::{HandlerFrame, TraceEvent};
use syncsim_runner::protocol::{TaskMessage, TaskSettings, decode_value, encode_value};
use syncsim_runner::{Attempt, ContainmentLevel, Divergence, ExecutionLimits, HashSeedSensitivity};
use syncsim_sandbox::DEBUG_ARGUMENT;

use crate::executor::create_settings;
use crate::extraction::{FILES_DIRECTORY_NAME, FileTree, RUNNER_FILE_NAME};
use crate::{Build, Executor, ExecutorError, PlanSource};

const OTHER_HASH_SEED_COUNT: u32 = 8;
/// The number of messages by which one execution may run ahead of the comparison.
const CHANNEL_CAPACITY: usize = 4_096;

/// Executes `source` on up to `attempt_count` pairs of new runners and compares their traces.
///
/// Returns `None` if no pair diverged. The traces are compared as they stream, in constant memory.
pub fn locate_divergence(
    build: &Build,
    containment_level: Option<ContainmentLevel>,
    source: PlanSource<'_>,
    limits: ExecutionLimits,
    attempt_count: u32,
) -> Result<Option<Divergence>, ExecutorError> {
    for _ in 0..attempt_count {
        let divergence = std::thread::scope(|scope| {
            let [first, second] = [(); 2].map(|()| {
                let (sender, receiver) = sync_channel(CHANNEL_CAPACITY);
                let thread = scope.spawn(move || {
                    Executor::start(build, containment_level)?.send_trace(source, limits, &sender)
                });
                (thread, receiver)
            });
            let divergence = compare_traces(first.1.into_iter(), second.1.into_iter());
            for thread in [first.0, second.0] {
                thread.join().expect("the thread does not panic")?;
            }
            divergence
        })?;
        if divergence.is_some() {
            return Ok(divergence);
        }
    }
    Ok(None)
}

/// Compares two streams of encoded `Frame` and `Trace` messages.
fn compare_traces(
    mut first: impl Iterator<Item = Vec<u8>>,
    mut second: impl Iterator<Item = Vec<u8>>,
) -> Result<Option<Divergence>, ExecutorError> {
    let mut frame: Option<HandlerFrame> = None;
    let differing_messages = loop {
        match [first.next(), second.next()] {
            [None, None] => return Ok(None),
            [Some(message), Some(other)] if message == other => {
                if let TaskMessage::Frame(next_frame) = decode_value(&message)? {
                    frame = Some(next_frame);
                }
            }
            messages => break messages,
        }
    };
    let [first_message, second_message] = differing_messages;
    let records = [
        find_record(first_message.into_iter().chain(first))?,
        find_record(second_message.into_iter().chain(second))?,
    ];
    Ok(frame.map(|frame| Divergence {
        event_index: frame.event_index,
        time: frame.time,
        node: frame.node,
        handler: frame.handler,
        records,
    }))
}

fn find_record(
    messages: impl Iterator<Item = Vec<u8>>,
) -> Result<Option<syncsim_core::trace::TraceRecord<'static>>, ExecutorError> {
    for message in messages {
        if let TaskMessage::Trace(record) = decode_value(&message)? {
            return Ok(Some(record));
        }
    }
    Ok(None)
}

impl Executor {
    /// Sends every hashed record and every frame, until the receiver is dropped.
    fn send_trace(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        sender: &SyncSender<Vec<u8>>,
    ) -> Result<(), ExecutorError> {
        let settings = TaskSettings {
            streams_trace: true,
            streams_frames: true,
            ..create_settings(limits)
        };
        let attempt = self.session.execute(source, settings, &mut |message| {
            let is_log = matches!(&message, TaskMessage::Trace(record)
                if matches!(record.event, TraceEvent::Log { .. }));
            if is_log || sender.send(encode_value(&message)).is_ok() {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        match attempt {
            // A truncated trace would look like a divergence.
            Some(Attempt::Failed(attempt)) => Err(ExecutorError::Host(attempt.message)),
            _ => Ok(()),
        }
    }

    /// Executes `source` with other hash-map keys and addresses, as a rebuild would have.
    pub fn check_hash_seeds(
        &mut self,
        source: PlanSource<'_>,
        limits: ExecutionLimits,
        violation: &Violation,
    ) -> Result<HashSeedSensitivity, ExecutorError> {
        let mut failure_count = 0;
        for hash_seed in 1..=OTHER_HASH_SEED_COUNT {
            let settings = TaskSettings {
                hash_seed,
                ..create_settings(limits)
            };
            if let Attempt::Completed(report) =
                self.session.execute_to_end(source, settings, |_| {})?
                && let Outcome::Fail(other) = report.result.outcome
                && other.is_same_failure(violation)
            {
                failure_count += 1;
            }
        }
        Ok(HashSeedSensitivity {
            hash_seed_count: OTHER_HASH_SEED_COUNT,
            failure_count,
        })
    }

    /// Returns whether any part of the build can stop in Node's inspector.
    pub fn has_inspector(&self) -> bool {
        self.build
            .has_part_with_key(syncsim_runner::HAS_INSPECTOR_KEY)
    }

    /// Writes the runner and its input to `directory`, and returns the command line that executes
    /// `source` without a fork and raises `SIGTRAP` before the handler `event_index`.
    pub fn prepare_debugging(
        &mut self,
        source: PlanSource<'_>,
        event_index: u64,
        directory: &Path,
    ) -> Result<Vec<OsString>, ExecutorError> {
        if self.build.get_runner_file().is_wasm() {
            return Err(ExecutorError::InvalidInput(
                "a debugger needs a native build; pass the project directory as `--engine`".into(),
            ));
        }
        let settings = TaskSettings {
            breakpoint_event_index: Some(event_index),
            ..TaskSettings::default()
        };
        let runner_path = directory.join(RUNNER_FILE_NAME);
        // The runner finds the build's files beside its input.
        let files_directory = directory.join(FILES_DIRECTORY_NAME);
        let task_path = files_directory.join(".syncsim-task");
        let request = self.session.encode_request(source, settings)?;
        FileTree::new(&self.build, self.build.get_runner(), directory)
            .write_files()
            .and_then(|()| std::fs::write(&task_path, request))
            .map_err(|error| {
                ExecutorError::InvalidInput(format!(
                    "cannot write to {}: {error}",
                    directory.display()
                ))
            })?;
        Ok(vec![
            runner_path.into(),
            DEBUG_ARGUMENT.into(),
            task_path.into(),
        ])
    }
}
