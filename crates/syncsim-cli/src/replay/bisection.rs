//! The exit status of `replay --engine` as a step of `git bisect run`.
//!
//! Git takes every status from 1 to 127 but 125 for a bad commit. It sets no variable for the command, so an unfinished
//! bisection in the current directory's repository stands for it.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Command;

use syncsim_core::result::{HarnessErrorReason, Outcome};

use super::verification::Replay;
use crate::arguments::EngineArguments;
use crate::error::ExitStatus;

/// How the results of `replay` become its exit status.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StatusRule {
    Ordinary,
    /// Only the saved failure makes a commit bad. Any other result may hide it, or precede the commit that added it.
    Bisection,
}

impl StatusRule {
    /// Without `--engine`, the result is the same for every commit.
    pub fn detect(arguments: &EngineArguments) -> Self {
        if arguments.engine.is_some() && is_bisecting() {
            Self::Bisection
        } else {
            Self::Ordinary
        }
    }

    /// Returns the status of something that kept a plan from giving a result.
    pub fn convert_error_status(self, status: ExitStatus) -> ExitStatus {
        match self {
            Self::Bisection if status != ExitStatus::Success => ExitStatus::Untestable,
            _ => status,
        }
    }

    pub fn get_replay_status(self, replay: &Replay<'_>) -> ExitStatus {
        let is_hang = replay.subject.is_hang();
        let is_saved_failure = match &replay.outcome {
            Outcome::Pass => false,
            Outcome::Fail(_) => !is_hang && replay.is_saved_failure() != Some(false),
            Outcome::HarnessError(error) => {
                is_hang && error.reason == HarnessErrorReason::HandlerTimeout
            }
        };
        match self {
            Self::Bisection if is_saved_failure => ExitStatus::Failure,
            _ => self.convert_error_status(replay.get_exit_status()),
        }
    }
}

fn is_bisecting() -> bool {
    let mut command = Command::new("git");
    let output = command
        .args(["rev-parse", "--git-path", "BISECT_START"])
        .output();
    output.is_ok_and(|output| {
        let path = Path::new(OsStr::from_bytes(output.stdout.trim_ascii_end()));
        output.status.success() && path.is_file()
    })
}
