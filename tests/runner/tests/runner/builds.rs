//! The build file, and the refusal of files that are not builds.

use syncsim_executor::{Build, BuildContent, Executor, ExecutorError};
use syncsim_project::{BuildTarget, build_project};
use syncsim_runner::ContainmentLevel;
use syncsim_runner::protocol::PROTOCOL_VERSION;

use crate::fixture::*;

#[track_caller]
fn assert_invalid_input(result: Result<Build, ExecutorError>, text: &str) {
    match result {
        Err(ExecutorError::InvalidInput(message)) => assert!(message.contains(text), "{message}"),
        result => panic!("expected invalid input: {result:?}"),
    }
}

fn encode_build(build: &Build) -> Vec<u8> {
    let mut bytes = Vec::new();
    build.write_to(&mut bytes).unwrap();
    bytes
}

#[test]
fn digest_depends_on_the_content_alone() {
    let build = create_build("bug=ack_before_sync");
    let parsed = Build::from_bytes(encode_build(&build)).unwrap();
    assert_eq!(parsed.get_digest(), build.get_digest());
    assert_eq!(parsed.get_options(), build.get_options());
    let without_options = Build::open(RUNNER_PATH.as_ref()).unwrap();
    assert_ne!(without_options.get_digest(), build.get_digest());
    assert_eq!(
        apply_options(&parsed, "").get_digest(),
        without_options.get_digest()
    );
}

#[test]
fn files_that_are_not_runners_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    for content in ["", "#!/bin/sh\nsleep 1000\n", "\x7fELF", "\0asm\x01\0\0\0"] {
        let path = directory.path().join("engine");
        std::fs::write(&path, content).unwrap();
        assert_invalid_input(Build::open(&path), "engine: not a");
    }
    assert_invalid_input(
        Build::open(&std::env::current_exe().unwrap()),
        "define_main!",
    );
    assert_invalid_input(Build::open(&directory.path().join("missing")), "missing");
    assert_invalid_input(Build::open(directory.path()), "not a regular file");
    assert_invalid_input(
        build_project(directory.path(), BuildTarget::Native, &Default::default()),
        "Cargo.toml",
    );
    let large_path = directory.path().join("large");
    std::fs::File::create(&large_path)
        .unwrap()
        .set_len(1 << 30)
        .unwrap();
    assert_invalid_input(Build::open(&large_path), "the limit");
}

#[test]
fn altered_builds_are_refused() {
    let bytes = encode_build(&create_build(""));
    for length in [14, 20, 60, bytes.len() - 1] {
        assert_invalid_input(Build::from_bytes(bytes[..length].to_vec()), "truncated");
    }
    for (index, text) in [
        (14, "format version"),
        (52, "altered"),
        (bytes.len() / 2, "altered"),
    ] {
        let mut altered = bytes.clone();
        altered[index] ^= 2;
        assert_invalid_input(Build::from_bytes(altered), text);
    }
}

#[test]
fn file_paths_must_stay_inside_the_build() {
    for path in ["", "/absolute", "../parent", "a/../../b"] {
        let content = BuildContent {
            runner: std::fs::read(RUNNER_PATH).unwrap(),
            files: [(path.into(), Vec::new())].into(),
            ..BuildContent::default()
        };
        assert_invalid_input(Build::new(content), "relative path");
    }
}

#[test]
fn runner_for_another_host_or_protocol_is_incompatible() {
    use object::{Object, ObjectSection};
    const MACHINE_OFFSET: usize = 18;
    let runner = std::fs::read(RUNNER_PATH).unwrap();
    let file = object::File::parse(&*runner).unwrap();
    let (marker_offset, _) = file
        .section_by_name(".syncsim")
        .unwrap()
        .file_range()
        .unwrap();
    let other_machine = if cfg!(target_arch = "x86_64") {
        object::elf::EM_AARCH64
    } else {
        object::elf::EM_X86_64
    };
    let library_offset = runner
        .windows(10)
        .position(|name| name == b"libc.so.6\0")
        .unwrap();
    for (offset, byte, text) in [
        (library_offset, b'x', "shared libraries"),
        (MACHINE_OFFSET, other_machine as u8, "--target wasm"),
        (
            marker_offset as usize,
            PROTOCOL_VERSION as u8 + 1,
            "protocol version",
        ),
    ] {
        let mut altered = runner.clone();
        altered[offset] = byte;
        let build = Build::from_bytes(altered).unwrap();
        if offset == library_offset {
            // This runner cannot start, so the executor itself refuses the level.
            let result = Executor::start(&build, Some(ContainmentLevel::Wasm));
            assert!(matches!(result, Err(ExecutorError::InvalidInput(_))));
        }
        let Err(ExecutorError::IncompatibleHost(message)) = Executor::start(&build, None) else {
            panic!("the runner was started");
        };
        assert!(message.contains(text), "{message}");
    }
}
