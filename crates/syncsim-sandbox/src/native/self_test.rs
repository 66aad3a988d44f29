//! Proves which containment mechanisms work on this host, by exercising each one in a task.

use std::hash::RandomState;
use std::hint::black_box;
use std::io;
use std::time::{Instant, SystemTime};

use syncsim_runner::protocol::{ContainmentReport, RunnerError, TaskSettings};
use syncsim_runner::retry::MAX_ATTEMPT_COUNT;
use syncsim_runner::termination::{Termination, TerminationCause};
use syncsim_runner::{ContainmentLevel, MechanismStatus};

use super::allocator::RESERVATION_ERROR;
use super::interception::has_drawn_startup_entropy;
use super::supervisor::Supervisor;
use super::{allocator, get_progress, platform, terminate_task};
use crate::RunnerDefinition;

/// A task that exercises one mechanism.
pub struct Probe {
    pub name: &'static str,
    /// The lowest level that needs the mechanism, or `None` if every level works without it.
    pub level: Option<ContainmentLevel>,
    pub body: fn(),
    pub is_success: fn(&Termination) -> bool,
}

const PORTABLE_PROBES: [Probe; 3] = [
    Probe {
        name: "clock overrides",
        level: Some(ContainmentLevel::Reduced),
        body: || {
            black_box(Instant::now());
            require(SystemTime::now() == SystemTime::UNIX_EPOCH);
        },
        is_success: |task| has_finished(task) && task.progress.clock_call_count == 2,
    },
    Probe {
        name: "entropy overrides",
        level: Some(ContainmentLevel::Reduced),
        // This also fails if the server has created a hash map, whose keys a task would inherit.
        body: || {
            black_box(RandomState::new());
            if get_progress().take_snapshot().entropy_call_count == 0 && has_drawn_startup_entropy()
            {
                // A constructor has created a hash map, whose keys are the same in every server.
                platform::call_dynamic_entropy_source();
            }
            require(get_progress().take_snapshot().entropy_call_count == 1);
            platform::call_dynamic_entropy_source();
        },
        is_success: |task| has_finished(task) && task.progress.entropy_call_count == 2,
    },
    Probe {
        name: "fixed heap and stack addresses",
        level: Some(ContainmentLevel::Full),
        body: || require(allocator::has_fixed_addresses()),
        is_success: has_finished,
    },
];

/// Fails the running probe unless `condition` holds.
pub fn require(condition: bool) {
    if !condition {
        terminate_task(|| TerminationCause::Killed("the probe failed".into()));
    }
}

pub fn has_finished(task: &Termination) -> bool {
    task.cause == TerminationCause::Finished
}

/// Returns `requested_level`, or the best level if it is `None`, provided that it works.
pub fn select_level(
    supervisor: &mut Supervisor,
    definition: RunnerDefinition,
    requested_level: Option<ContainmentLevel>,
) -> io::Result<Result<ContainmentReport, RunnerError>> {
    use ContainmentLevel::{Full, Off, Reduced, Sdk};
    let untested = |level| ContainmentReport {
        level,
        mechanisms: Vec::new(),
    };
    Ok(match (definition.has_child_process, requested_level) {
        (true, None | Some(Sdk)) => Ok(untested(Sdk)),
        (false, Some(Off)) => Ok(untested(Off)),
        (false, None | Some(Reduced | Full)) => test_mechanisms(supervisor, requested_level)?,
        (has_child_process, Some(level)) => Err(RunnerError::InvalidInput(format!(
            "this build has no containment level `{level}`; it has {}",
            if has_child_process {
                "only `sdk`"
            } else {
                "`full`, `reduced` and `off`"
            }
        ))),
    })
}

/// A probe that was killed from outside says nothing about the host, and must not lower its level.
fn repeat_killed_task(
    mut run_task: impl FnMut() -> io::Result<Termination>,
) -> io::Result<Termination> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        let task = run_task()?;
        if !matches!(task.cause, TerminationCause::Killed(_)) {
            return Ok(task);
        }
    }
    run_task()
}

fn test_mechanisms(
    supervisor: &mut Supervisor,
    requested_level: Option<ContainmentLevel>,
) -> io::Result<Result<ContainmentReport, RunnerError>> {
    let mut mechanisms = Vec::new();
    let mut failed_probes = Vec::new();
    for probe in PORTABLE_PROBES.iter().chain(platform::PROBES) {
        let task = repeat_killed_task(|| {
            supervisor.run_task(&TaskSettings::default(), &probe.body, &mut |_| Ok(()))
        })?;
        if let TerminationCause::Killed(message) = &task.cause
            && message.starts_with(RESERVATION_ERROR)
        {
            return Ok(Err(RunnerError::IncompatibleHost(message.clone())));
        }
        let is_working = (probe.is_success)(&task);
        mechanisms.push(MechanismStatus {
            name: probe.name.into(),
            is_working,
        });
        failed_probes.extend((!is_working && probe.level.is_some()).then_some(probe));
    }
    let level = requested_level.unwrap_or(if failed_probes.is_empty() {
        ContainmentLevel::Full
    } else {
        ContainmentLevel::Reduced
    });
    let missing_names: Vec<_> = (failed_probes.iter())
        .filter_map(|probe| (probe.level <= Some(level)).then_some(probe.name))
        .collect();
    if missing_names.is_empty() {
        return Ok(Ok(ContainmentReport { level, mechanisms }));
    }
    Ok(Err(RunnerError::IncompatibleHost(format!(
        "the containment level `{level}` failed its self-test on this host, which lacks: {}",
        missing_names.join(", ")
    ))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn killed_probe_fails_only_if_every_attempt_is_killed() {
        for (kill_count, expected) in [(MAX_ATTEMPT_COUNT - 1, true), (MAX_ATTEMPT_COUNT, false)] {
            let mut causes = (0..kill_count).map(|_| TerminationCause::Killed("SIGKILL".into()));
            let task = repeat_killed_task(|| {
                Ok(Termination {
                    cause: causes.next().unwrap_or(TerminationCause::Finished),
                    backtrace: Vec::new(),
                    progress: Default::default(),
                    cpu_micros: 0,
                    peak_memory_bytes: 0,
                })
            });
            assert_eq!(has_finished(&task.unwrap()), expected);
        }
    }
}
