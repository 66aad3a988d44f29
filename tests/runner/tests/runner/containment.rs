//! Each source of nondeterminism is answered from the simulation or trapped.

use syncsim_core::result::{HarnessErrorReason, Outcome};
use syncsim_executor::{Executor, ExecutorError};
use syncsim_runner::ContainmentLevel::{Full, Off, Reduced, Sdk, Wasm};

use crate::container_filter::deny_calls;
use crate::fixture::*;

#[test]
fn self_test_proves_full_containment() {
    let executor = Executor::start(&create_build(""), None).unwrap();
    let mechanisms = executor.get_mechanisms();
    assert!(mechanisms.len() >= 5);
    assert!(
        mechanisms.iter().all(|mechanism| mechanism.is_working),
        "{mechanisms:?}"
    );
    assert_eq!(executor.get_description().containment_level, Full);
}

#[test]
fn observations_are_equal_only_when_contained() {
    for action in [
        "read_clocks",
        "read_hash_order",
        "read_urandom",
        "read_environment",
        "read_addresses",
        "use_c_heap",
    ] {
        let options = format!("action={action}");
        let [full, reduced] =
            [Full, Reduced].map(|level| execute_every_way(&mut start_executor(&options, level), 1));
        assert_eq!(full.outcome, Outcome::Pass, "{action}");
        assert_eq!(full, reduced, "{action}");
        let [first, second] =
            [(); 2].map(|()| execute_source(&mut start_executor(&options, Off), get_source(1)));
        assert_ne!(first.trace_hash, second.trace_hash, "{action}");
    }
}

#[test]
fn answered_calls_are_counted() {
    for (action, clock_call_count, entropy_call_count) in [
        ("read_clocks", 2, 0),
        ("read_c_time", 1, 0),
        ("read_urandom", 0, 1),
        ("read_addresses", 0, 0),
    ] {
        let mut executor = start_executor(&format!("action={action}"), Full);
        let (result, log) = trace_source(&mut executor, get_source(1));
        let start_count = log
            .iter()
            .filter(|line| line.starts_with("observed"))
            .count() as u64;
        assert!(start_count > 0);
        assert_eq!(
            result.coverage.clock_call_count,
            clock_call_count * start_count
        );
        assert_eq!(
            result.coverage.entropy_call_count,
            entropy_call_count * start_count
        );
    }
}

#[test]
fn a_contained_engine_sees_one_core() {
    for level in [Full, Reduced] {
        let mut executor = start_executor("action=count_cores", level);
        let (result, log) = trace_source(&mut executor, get_source(1));
        assert_eq!(result.outcome, Outcome::Pass);
        assert!(log.iter().any(|line| line == "observed Ok(1)"), "{log:?}");
    }
}

#[test]
fn entropy_depends_on_the_seed() {
    let mut executor = start_executor("action=read_urandom", Full);
    let [first, second] = [1, 2].map(|seed| {
        let (_, log) = trace_source(&mut executor, get_source(seed));
        log.into_iter()
            .find(|line| line.starts_with("observed Ok(20)"))
            .unwrap()
    });
    assert_ne!(first, second);
}

#[test]
fn host_access_is_trapped_at_its_source_line() {
    for (action, level, operation, code) in [
        ("sleep", Reduced, "nanosleep`)", "thread::sleep"),
        (
            "open_socket",
            Reduced,
            "opened a socket (`socket`)",
            "UdpSocket",
        ),
        (
            "stat_file",
            Full,
            "accessed the file system",
            "fs::metadata",
        ),
        ("spawn_process", Full, "spawned a process", "Command::new"),
        ("fork", Reduced, "spawned a process (`fork`)", "libc::fork"),
        ("block", Full, "called the operating system", "libc::pause"),
        ("create_directory", Full, "(`mkdir", "fs::create_dir"),
    ] {
        let mut executor = start_executor(&format!("action={action}"), level);
        let error = get_harness_error(execute_every_way(&mut executor, 1));
        assert_eq!(error.reason, HarnessErrorReason::Unsupported);
        let first_line = error.message.lines().next().unwrap();
        assert!(first_line.contains(operation), "{}", error.message);
        assert!(
            first_line.contains(&find_action_line(code)),
            "{}",
            error.message
        );
    }
}

#[test]
fn restricted_host_falls_back_to_the_reduced_level() {
    let build = create_build("action=read_urandom leak=hash_order,wall_clock,address");
    let expected = execute_source(
        &mut Executor::start(&build, Some(Full)).unwrap(),
        get_source(1),
    );
    let thread = std::thread::spawn(move || {
        deny_calls(libc::EPERM, vec![(libc::SYS_seccomp, Vec::new())]);
        let mut executor = Executor::start(&build, None).unwrap();
        assert_eq!(executor.get_description().containment_level, Reduced);
        assert_eq!(execute_every_way(&mut executor, 1), expected);
        let Err(ExecutorError::IncompatibleHost(message)) = Executor::start(&build, Some(Full))
        else {
            panic!("the level `full` started without seccomp");
        };
        assert!(message.ends_with("lacks: system call filter"), "{message}");
    });
    thread.join().unwrap();
}

#[test]
fn levels_of_other_kinds_of_build_are_refused() {
    for level in [Sdk, Wasm] {
        let result = Executor::start(&create_build(""), Some(level));
        assert!(
            matches!(result, Err(ExecutorError::InvalidInput(_))),
            "{level}"
        );
    }
}

#[test]
fn local_time_is_utc() {
    let (result, log) = trace_source(
        &mut start_executor("action=read_local_time", Full),
        get_source(1),
    );
    assert_eq!(result.outcome, Outcome::Pass);
    assert!(log.contains(&"observed hour 0".into()), "{log:?}");
}

#[test]
fn limits_and_ids_of_the_host_are_constants() {
    for (action, level, expected) in [
        (
            "read_host_properties",
            Full,
            "observed 4000 4000 1000 1 0 1",
        ),
        (
            "read_host_properties",
            Reduced,
            "observed 4000 4000 1000 1 0 1",
        ),
        ("read_descriptor_limit", Full, "observed 4000"),
        (
            "read_core_and_startup_entropy",
            Full,
            "observed 0 the same 16 byte",
        ),
        (
            "read_core_and_startup_entropy",
            Reduced,
            "observed 0 the same 16 byte",
        ),
    ] {
        let mut executor = start_executor(&format!("action={action}"), level);
        assert_eq!(execute_every_way(&mut executor, 1).outcome, Outcome::Pass);
        let (_, log) = trace_source(&mut executor, get_source(1));
        assert!(log.iter().any(|line| line == expected), "{level}: {log:?}");
    }
}
