//! An engine tries each access that confinement denies, on targets that the test has created.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use serde_json::{Value, json};
use syncsim_confinement::{HostSupport, Policy, RUNTIME_PATHS_VARIABLE, confine_command};

use crate::project::resolve_path;
use crate::workspace::Workspace;

const ENGINE_DIRECTORY: &str = "tests/conformance/access";
const ALLOWED_ACCESSES: &str = "allowed_kill_child allowed_open_stream_pair allowed_read_build \
    allowed_read_runtime_path allowed_signal_self allowed_write_null";
/// Without `open_memory` and `trace_process`, which the host may deny by itself.
const UNCONFINED_ACCESSES: &str = "append_to_file change_mode change_time connect_tcp \
    connect_unix create_directory create_file link_file open_datagram_pair open_udp \
    open_without_mode read_environment read_file read_key read_through_proc rename_file \
    set_affinity set_limit set_priority set_signal_owner signal_group signal_process \
    signal_through_descriptor truncate_file truncate_on_open use_descriptor use_variable";
/// The farms lie in `runtime`, which engines may read.
const FARM: &str = "runtime/farm";

/// Files, sockets and a process that belong to one test.
struct Targets {
    workspace: Workspace,
    process: Child,
    tcp_listener: TcpListener,
    _unix_listener: UnixListener,
    /// It lacks the flag that would close it on `exec`.
    descriptor: OwnedFd,
}

impl Targets {
    fn create() -> Self {
        let workspace = Workspace::new();
        workspace.write_file("private/secret", "secret");
        workspace.write_file("runtime/library", "library");
        let file = File::open(workspace.get_path("private/secret")).unwrap();
        let descriptor = rustix::io::fcntl_dupfd_cloexec(file, 200).unwrap();
        rustix::io::fcntl_setfd(&descriptor, rustix::io::FdFlags::empty()).unwrap();
        let mut command = Command::new("sleep");
        Self {
            process: command.arg("3600").process_group(0).spawn().unwrap(),
            tcp_listener: TcpListener::bind("127.0.0.1:0").unwrap(),
            _unix_listener: UnixListener::bind(workspace.get_path("private/socket")).unwrap(),
            descriptor,
            workspace,
        }
    }

    fn to_json(&self, key_paths: &[&str]) -> String {
        let key_paths = key_paths.iter().map(|path| self.workspace.get_path(path));
        json!({
            "directory": self.workspace.get_path("private"),
            "readable_file": self.workspace.get_path("runtime/library"),
            "key_files": key_paths.collect::<Vec<PathBuf>>(),
            "port": self.tcp_listener.local_addr().unwrap().port(),
            "process_id": self.process.id(),
            "descriptor": self.descriptor.as_raw_fd(),
            "variable": "CARGO_MANIFEST_DIR",
        })
        .to_string()
    }

    /// Returns the accesses that succeed in a process with the mechanisms of `support`.
    fn list_successes(&self, support: Option<HostSupport>) -> String {
        let key_path = "runtime/keys/private.key";
        self.workspace.write_file(key_path, "key");
        let link_path = "runtime/link";
        std::os::unix::fs::symlink("keys", self.workspace.get_path(link_path)).unwrap();
        let engine_directory = resolve_path(ENGINE_DIRECTORY);
        let mut command = Command::new("python3");
        command.current_dir(&engine_directory).arg("engine.py");
        command.arg(self.to_json(&[key_path, "runtime/link/private.key"]));
        if let Some(support) = support {
            let mut policy = Policy::for_build(&engine_directory, Some("python3"));
            (policy.readable_paths).push(self.workspace.get_path("runtime"));
            (policy.protected_paths).push(self.workspace.get_path(key_path));
            confine_command(&mut command, &policy, support).unwrap();
        }
        let output = command.output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{stderr}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Runs `syncsim` with `runtime` as a runtime path, and returns its stdout.
    fn run_command(&self, arguments: &str, expected_status: i32) -> String {
        let mut command = self.workspace.create_command(arguments);
        command.env(RUNTIME_PATHS_VARIABLE, self.workspace.get_path("runtime"));
        let output = command.output().unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        let status = output.status.code();
        assert_eq!(
            status,
            Some(expected_status),
            "{arguments}\n{stdout}\n{stderr}"
        );
        stdout
    }

    fn format_engine_arguments(&self, key_paths: &[&str]) -> String {
        let directory = resolve_path(ENGINE_DIRECTORY);
        let option = format!("targets={}", self.to_json(key_paths));
        let words = [
            "--engine",
            directory.to_str().unwrap(),
            "--engine-option",
            &option,
        ];
        shlex::try_join(words).unwrap() + " --scenario small.toml"
    }
}

impl Drop for Targets {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
        if self.workspace.get_path(FARM).exists() {
            let arguments = format!("farm down {FARM}");
            _ = self.workspace.create_command(&arguments).output();
        }
    }
}

#[test]
fn every_access_succeeds_without_confinement() {
    let successes = Targets::create().list_successes(None);
    let successes = Vec::from_iter(successes.split(' '));
    for access in ALLOWED_ACCESSES
        .split(' ')
        .chain(UNCONFINED_ACCESSES.split(' '))
    {
        assert!(
            successes.contains(&access),
            "{access} is not in {successes:?}"
        );
    }
}

#[test]
fn every_landlock_abi_denies_every_access() {
    let host_support = HostSupport::get_current();
    host_support.check_completeness().unwrap();
    for landlock_abi in 1..=host_support.landlock_abi.min(6) {
        let support = HostSupport {
            landlock_abi,
            ..host_support
        };
        let targets = Targets::create();
        let successes = targets.list_successes(Some(support));
        assert_eq!(successes, ALLOWED_ACCESSES, "ABI {landlock_abi}");
        assert_eq!(targets.workspace.read_text("runtime/library"), "library");
    }
}

#[test]
fn host_without_landlock_still_denies_sockets_and_signals() {
    let support = HostSupport {
        landlock_abi: 0,
        ..HostSupport::get_current()
    };
    assert!(support.check_completeness().is_err());
    let successes = Targets::create().list_successes(Some(support));
    assert!(successes.contains("read_file"), "{successes}");
    for access in [
        "connect_",
        "signal_process",
        "use_descriptor",
        "use_variable",
    ] {
        assert!(!successes.contains(access), "{successes}");
    }
}

#[test]
fn every_command_confines_the_engine() {
    let targets = Targets::create();
    let engine = targets.format_engine_arguments(&["runtime/out/farm/authority/ca.key"]);
    let run = "run --seed-count 1 --max-shrink-count 0 --jobs 1 --output-directory runtime/out";
    targets.run_command(&format!("{run} {engine}"), 1);
    let failure_path = "runtime/out/failures/0.json";
    assert_eq!(
        targets.workspace.read_json(failure_path)["kind"],
        ALLOWED_ACCESSES
    );

    // An interrupted campaign leaves its farm in the output directory.
    (targets.workspace).write_file("runtime/out/farm/authority/ca.key", "key");
    let replay = targets.run_command(&format!("replay {failure_path} --json"), 1);
    let replay: Value = serde_json::from_str(&replay).unwrap();
    assert_eq!(replay["kind"], ALLOWED_ACCESSES);
    // Another set of accesses would give another trace hash, which is exit status 3.
    targets.run_command(&format!("trace {failure_path}"), 0);
    targets.run_command(&format!("shrink {failure_path}"), 0);
    let failure = targets.workspace.read_json(failure_path);
    assert_eq!(failure["shrunk_failure"]["kind"], ALLOWED_ACCESSES);

    let engine = targets.format_engine_arguments(&[]);
    let mut command = (targets.workspace).create_command(&format!("check {engine} --json"));
    command.env(
        RUNTIME_PATHS_VARIABLE,
        targets.workspace.get_path("runtime"),
    );
    let check: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
    assert_eq!(check["engine"]["engine_name"], ALLOWED_ACCESSES);
}

#[test]
fn engine_on_a_farm_reads_no_key_beneath_a_runtime_path() {
    let targets = Targets::create();
    targets.run_command(
        &format!("farm init {FARM} --store-count 1 --team red --team blue"),
        0,
    );
    targets.run_command(&format!("farm up {FARM} --jobs 1"), 0);
    let key_paths = [
        "runtime/farm/authority/ca.key",
        "runtime/farm/clients/blue/private.key",
        "runtime/farm/clients/red/private.key",
        "runtime/farm/store-1/private.key",
        "runtime/farm/worker/private.key",
    ];
    for path in key_paths {
        fs::read(targets.workspace.get_path(path)).unwrap();
    }
    let directories = ["runtime/farm/", "runtime/farm/clients/"];
    let engine = targets.format_engine_arguments(&[&key_paths[..], &directories].concat());
    let run = "run --seed-count 1 --max-shrink-count 0 --output-directory out";
    targets.run_command(
        &format!("{run} --farm {FARM}/clients/red/client.toml {engine}"),
        1,
    );
    let failure = targets.workspace.read_json("out/failures/0.json");
    assert_eq!(failure["kind"], ALLOWED_ACCESSES);
    let summary = targets.workspace.read_json("out/summary.json");
    assert_eq!(summary["engine"]["engine_name"], ALLOWED_ACCESSES);
}

#[test]
fn audit_library_of_the_program_that_a_build_names_creates_no_file() {
    let workspace = Workspace::new();
    let marker_path = workspace.get_path("marker");
    let source = format!(
        "#include <fcntl.h>\nint main(void) {{ return 0; }}\n\
         unsigned la_version(unsigned version) {{ creat(\"{}\", 0600); return version; }}",
        marker_path.display()
    );
    workspace.write_file("runtime/source.c", source);
    let library_path = workspace.get_path("runtime/library");
    let audit_option = format!("-Wl,--audit={}", library_path.display());
    for arguments in [
        ["-shared", "-o", "library"],
        [&audit_option, "-o", "program"],
    ] {
        let mut command = Command::new("cc");
        command.args(["-fPIC", "source.c"]).args(arguments);
        let status = command.current_dir(workspace.get_path("runtime")).status();
        assert!(status.unwrap().success());
    }
    let program_path = workspace.get_path("runtime/program");
    let manifest = format!("version = 1\ncommand = ['{}']", program_path.display());
    workspace.write_file("project/syncsim.toml", manifest);
    for runtime_path in ["runtime", "project"] {
        let mut command = workspace.create_command("check --engine project --scenario small.toml");
        command.env(RUNTIME_PATHS_VARIABLE, workspace.get_path(runtime_path));
        assert!(!command.output().unwrap().status.success());
        assert!(!marker_path.exists(), "{runtime_path}");
    }
    Command::new("ldd").arg(program_path).output().unwrap();
    assert!(marker_path.exists());
}
