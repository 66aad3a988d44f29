//! A temporary directory in which a test runs `syncsim` commands.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Only a hang reaches this timeout. No test measures speed.
const HANG_TIMEOUT: Duration = Duration::from_secs(300);
/// The start of every `run` in these tests.
pub const RUN: &str = "run --scenario small.toml --jobs 2";
/// A campaign with a few failures, in the output directory `out`.
pub const FAILING_RUN: &str = "run --scenario small.toml --jobs 2 --seed-count 6 --engine-option bug=duplicate_applied --output-directory out";

#[derive(Clone)]
pub struct Workspace {
    directory: Arc<TempDir>,
    program: PathBuf,
}

pub struct CommandOutput {
    pub stdout: String,
    pub stderr: String,
}

/// A `syncsim` process that is killed when the test ends.
pub struct BackgroundCommand {
    child: Child,
    log_path: PathBuf,
}

impl Workspace {
    /// The directory's name needs quoting in a shell, and it contains `small.toml`.
    pub fn new() -> Self {
        let directory = tempfile::Builder::new()
            .prefix("syncsim test é ")
            .tempdir()
            .unwrap();
        let scenario = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/small.toml");
        fs::copy(scenario, directory.path().join("small.toml")).unwrap();
        Self {
            directory: Arc::new(directory),
            program: env!("CARGO_BIN_EXE_syncsim").into(),
        }
    }

    /// Returns a handle of the same directory that runs `program` as `syncsim`.
    pub fn with_program(&self, program: PathBuf) -> Self {
        Self {
            directory: self.directory.clone(),
            program,
        }
    }

    pub fn get_path(&self, path: &str) -> PathBuf {
        self.directory.path().join(path)
    }

    /// `arguments` are split as a shell would split them.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command
            .args(shlex::split(arguments).unwrap())
            .current_dir(self.directory.path());
        command
            .env_remove("SYNCSIM_FARM")
            .env_remove("CLICOLOR_FORCE")
            .env_remove("NO_COLOR")
            .stdin(Stdio::null());
        command
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str, expected_status: i32) -> CommandOutput {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(
            output.status.code(),
            Some(expected_status),
            "syncsim {arguments}\n{stdout}\n{stderr}"
        );
        CommandOutput { stdout, stderr }
    }

    #[track_caller]
    pub fn run_json_command(&self, arguments: &str, expected_status: i32) -> Value {
        serde_json::from_str(
            &self
                .run_command(&format!("{arguments} --json"), expected_status)
                .stdout,
        )
        .unwrap()
    }

    /// Returns `Value::Null` if the command prints no JSON, whatever its exit status.
    pub fn query_json(&self, arguments: &str) -> Value {
        let output = self
            .create_command(arguments)
            .arg("--json")
            .output()
            .unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    pub fn start_command(&self, arguments: &str) -> BackgroundCommand {
        let (log, log_path) = tempfile::NamedTempFile::new_in(self.directory.path())
            .unwrap()
            .keep()
            .unwrap();
        let child = self
            .create_command(arguments)
            .stdout(File::try_clone(&log).unwrap())
            .stderr(log)
            .spawn()
            .unwrap();
        BackgroundCommand { child, log_path }
    }

    #[track_caller]
    pub fn read_text(&self, path: &str) -> String {
        fs::read_to_string(self.get_path(path)).unwrap_or_else(|error| panic!("{path}: {error}"))
    }

    #[track_caller]
    pub fn read_json(&self, path: &str) -> Value {
        serde_json::from_str(&self.read_text(path)).unwrap()
    }

    pub fn write_file(&self, path: &str, content: impl AsRef<[u8]>) {
        fs::create_dir_all(self.get_path(path).parent().unwrap()).unwrap();
        // A saved build is read-only, and other tests' output directories may share it.
        _ = fs::remove_file(self.get_path(path));
        fs::write(self.get_path(path), content).unwrap();
    }

    pub fn read_verdicts(&self, directory: &str) -> Vec<Value> {
        parse_json_lines(&self.read_text(&format!("{directory}/verdicts.jsonl")))
    }

    /// Returns the sorted names in `directory`.
    pub fn list_directory(&self, directory: &str) -> Vec<String> {
        let entries = fs::read_dir(self.get_path(directory)).unwrap();
        let mut names: Vec<String> = entries
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
            .collect();
        names.sort();
        names
    }

    /// Runs `FAILING_RUN` and returns the path of its first failure group's file.
    pub fn create_failure_file(&self) -> String {
        let summary = self.run_json_command(FAILING_RUN, 1);
        format!(
            "out/{}",
            summary["failure_groups"][0]["failure_file"]
                .as_str()
                .unwrap()
        )
    }

    /// Waits until the first campaign of `farm` has some verdicts, and asserts that it has not ended.
    pub fn wait_for_verdicts(&self, farm: &str) -> u64 {
        wait_until(|| {
            let campaign =
                &self.query_json(&format!("campaign list --farm {farm} --retry-timeout 1s"))[0];
            assert_ne!(
                campaign["complete"], true,
                "the campaign ended before the fault"
            );
            let verdict_count =
                campaign["seed_count"].as_u64()? - campaign["pending_count"].as_u64()?;
            (verdict_count > 0).then_some(verdict_count)
        })
    }

    pub fn read_process_id(&self, farm: &str, node_name: &str) -> i32 {
        self.read_text(&format!("{farm}/{node_name}.pid"))
            .trim()
            .parse()
            .unwrap()
    }
}

impl BackgroundCommand {
    pub fn get_process_id(&self) -> i32 {
        self.child.id() as i32
    }

    /// Returns stdout and stderr together.
    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap()
    }

    /// Returns the whole log.
    #[track_caller]
    pub fn wait_for_exit(&mut self, expected_status: Option<i32>) -> String {
        let status = wait_until(|| self.child.try_wait().unwrap());
        let log = self.read_log();
        assert_eq!(status.code(), expected_status, "{log}");
        log
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

#[track_caller]
pub fn wait_until<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(
            start.elapsed() < HANG_TIMEOUT,
            "the condition did not become true"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn send_signal(process_id: i32, signal: Signal) {
    kill_process(Pid::from_raw(process_id).unwrap(), signal).unwrap();
}

pub fn parse_json_lines(text: &str) -> Vec<Value> {
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
}

/// Stops the farm in the directory `farm`, also if the test panics.
pub struct FarmGuard<'a>(pub &'a Workspace);

impl Drop for FarmGuard<'_> {
    fn drop(&mut self) {
        _ = self.0.create_command("farm down farm").output();
    }
}
