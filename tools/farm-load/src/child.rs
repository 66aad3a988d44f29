//! Child processes of this same program. They end with their parent, when standard input closes.

use std::ffi::OsStr;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};

/// Killed when it is dropped.
pub struct ChildProcess(pub Child);

impl ChildProcess {
    pub fn start(arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        Ok(Self(command.spawn()?))
    }

    /// Stops the process without closing its connections, as a power loss would.
    pub fn freeze(&self) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), Signal::STOP)?)
    }

    fn read_process_file(&self, name: &str) -> Result<String> {
        Ok(std::fs::read_to_string(format!(
            "/proc/{}/{name}",
            self.0.id()
        ))?)
    }

    pub fn read_peak_memory_mebibytes(&self) -> Result<u64> {
        let status = self.read_process_file("status")?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let kibibytes = line.and_then(|line| line.split_whitespace().next());
        Ok(kibibytes.context("the process has ended")?.parse::<u64>()? / 1024)
    }

    pub fn read_cpu_time(&self) -> Result<Duration> {
        let statistics = self.read_process_file("stat")?;
        let fields = statistics
            .rsplit_once(')')
            .context("invalid process statistics")?
            .1;
        let user_and_system = fields.split_whitespace().skip(11).take(2);
        let tick_count = user_and_system
            .map(str::parse::<u64>)
            .sum::<Result<u64, _>>()?;
        Ok(Duration::from_secs(tick_count) / rustix::param::clock_ticks_per_second() as u32)
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Calls `handle_command` for each line of standard input, and returns when the parent has ended.
pub async fn read_parent_commands(mut handle_command: impl FnMut(&str)) {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        handle_command(&line);
    }
}
