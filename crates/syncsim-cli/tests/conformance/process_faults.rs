//! What crashes and broken connections do to the files and sockets of a guest of the process host.

use syncsim_core::id::{ClientId, NodeId, Seed, StepId};
use syncsim_core::index::{DeviceIndex, ProcessIndex};
use syncsim_core::plan::{
    Action, CrashTrigger, EffectKind, Plan, ProcessPlan, Step, StorageCondition, StorageFailure,
    Topology, UnsyncedWrites, action,
};
use syncsim_core::random::RandomKey;
use syncsim_core::result::Outcome;
use syncsim_core::time::VirtualDuration;
use syncsim_executor::{Executor, PlanSource};
use syncsim_generator::scenario::Scenario;
use syncsim_project::BuildTarget;
use syncsim_runner::{Attempt, ExecutionLimits};

use crate::project::{Project, execute_source};

/// As in database.py.
const POWER_LOSSES_PER_SEED: u64 = 20;

static PROBE: Project = Project::new("tests/conformance/process/faults", BuildTarget::Native);

fn start_probe(probe: &str, argument: &str) -> Executor {
    (PROBE.start_executor(&[("probe", probe), ("argument", argument)])).unwrap()
}

fn create_crash(unsynced_writes: UnsyncedWrites) -> Action {
    Action::Crash(action::Crash {
        node: NodeId::Backend,
        trigger: None,
        unsynced_writes,
        downtime: VirtualDuration::from_millis(100),
    })
}

/// After `skip_count` calls, one call fails within 20 s.
fn create_storage_error(failure: StorageFailure, skip_count: u32) -> Action {
    Action::from(action::StorageError {
        node: NodeId::Backend,
        condition: StorageCondition {
            failure,
            skip_count,
            is_transient: true,
        },
        duration: VirtualDuration::from_secs(20),
    })
}

/// The times of `faults` are in milliseconds.
fn create_plan(
    executor: &mut Executor,
    seed: u64,
    faults: impl IntoIterator<Item = (u64, Action)>,
) -> Plan {
    let scenario = Scenario::parse("client_count = 1\nedit_count = 1\nduration = '1h'").unwrap();
    let mut plan = executor.generate_plan(&scenario, Seed(seed)).unwrap();
    plan.steps = Vec::from_iter((0..).zip(faults).map(|(id, (millis, action))| Step {
        id: StepId(id),
        at: VirtualDuration::from_millis(millis).into(),
        action,
        process: None,
    }));
    plan
}

/// Returns what the probe reports.
fn observe_plan(executor: &mut Executor, plan: &Plan) -> String {
    match execute_source(executor, PlanSource::Plan(plan)).outcome {
        Outcome::Fail(violation) => violation.kind,
        outcome => panic!("{outcome:?}"),
    }
}

fn observe_faults(
    executor: &mut Executor,
    seed: u64,
    faults: impl IntoIterator<Item = (u64, Action)>,
) -> String {
    let plan = create_plan(executor, seed, faults);
    observe_plan(executor, &plan)
}

/// Runs the services `first` and `second` on one device. `faults` apply to the second.
fn observe_services(probe: &str, faults: Option<(u64, Action)>) -> String {
    let mut executor = start_probe(probe, "");
    let mut plan = create_plan(&mut executor, 0, faults);
    let mut topology = Topology::create_default([ClientId(0)]);
    topology.processes[0].name = "first".into();
    topology.processes.push(ProcessPlan {
        device: DeviceIndex(0),
        name: "second".into(),
        starts_closed: false,
    });
    plan.topology = Some(topology);
    for step in &mut plan.steps {
        step.process = Some(ProcessIndex(2));
    }
    observe_plan(&mut executor, &plan)
}

#[test]
fn unlock_of_a_mutex_in_a_mapped_file_wakes_another_node_of_the_device() {
    assert_eq!(observe_services("mutex", None), "locked at 5 s with 1");
}

#[test]
fn crash_inside_a_handler_undoes_the_later_stores_and_releases_a_robust_mutex() {
    let crash = Action::Crash(action::Crash {
        node: NodeId::Backend,
        trigger: Some(CrashTrigger {
            after_effect: EffectKind::Write,
            count: 1,
        }),
        unsynced_writes: UnsyncedWrites::Keep,
        downtime: VirtualDuration::from_secs(10),
    });
    assert_eq!(
        observe_services("mutex", Some((3_000, crash))),
        "EOWNERDEAD at 5 s with 0"
    );
}

#[test]
fn connection_from_a_service_has_that_services_address() {
    assert_eq!(observe_services("peer_name", None), "second");
}

#[test]
fn repeated_msync_lacks_only_the_stores_that_a_failure_has_dropped() {
    let mut executor = start_probe("failed_sync", "");
    for (failure, expected) in [
        (StorageFailure::Sync, "EIO s"),
        (StorageFailure::SyncWithDataLoss, "EIO -"),
    ] {
        let faults = [(1_000, create_storage_error(failure, 0))];
        assert_eq!(observe_faults(&mut executor, 0, faults), expected);
    }
}

#[test]
fn monotonic_clock_differs_between_devices_and_restarts_only_with_a_boot() {
    let uptimes = ["backend_uptime", "client_uptime"]
        .map(|probe| observe_faults(&mut start_probe(probe, ""), 0, []));
    assert_eq!(uptimes, ["100000 s", "110007 s"]);
    let mut executor = start_probe("boot", "");
    for (unsynced_writes, expected) in [
        (UnsyncedWrites::Keep, "100010 s, same boot"),
        (UnsyncedWrites::Lose, "60 s, new boot"),
    ] {
        let faults = [(10_000, create_crash(unsynced_writes))];
        assert_eq!(observe_faults(&mut executor, 0, faults), expected);
    }
}

#[test]
fn storage_error_in_the_copy_of_initial_files_repeats_the_start() {
    let project = Project::new(
        "tests/conformance/process/initial-files",
        BuildTarget::Native,
    );
    let mut executor = project.start_executor(&[]).unwrap();
    for failure in [
        StorageFailure::DiskFull,
        StorageFailure::Write,
        StorageFailure::Sync,
        StorageFailure::SyncWithDataLoss,
    ] {
        for skip_count in 0..8 {
            let faults = [(0, create_storage_error(failure, skip_count))];
            assert_eq!(
                observe_faults(&mut executor, 0, faults),
                "installed /data/settings",
                "{failure:?} after {skip_count} calls"
            );
        }
    }
}

#[test]
fn process_crash_keeps_every_store_and_a_power_loss_only_the_synced_ranges() {
    let mut executor = start_probe("files", "");
    for (unsynced_writes, expected) in [
        (UnsyncedWrites::Keep, "wsDMs"),
        (UnsyncedWrites::Lose, "--DM-"),
    ] {
        assert_eq!(
            observe_faults(&mut executor, 0, [(10_000, create_crash(unsynced_writes))]),
            expected
        );
    }
}

#[test]
fn directories_in_memory_are_empty_after_a_restart() {
    let faults = [(10_000, create_crash(UnsyncedWrites::Lose))];
    assert_eq!(
        observe_faults(&mut start_probe("directories", ""), 0, faults),
        "/data /tmp"
    );
}

#[test]
fn netlink_request_without_an_answer_fails_with_an_errno() {
    assert_eq!(
        observe_faults(&mut start_probe("routes", ""), 0, []),
        "Operation not supported"
    );
}

#[test]
fn connection_ends_as_on_linux() {
    let half_open = || {
        Action::from(action::HalfOpenConnections {
            client: ClientId(0),
            notified: None,
        })
    };
    for (options, fault, expected) in [
        (
            "",
            create_crash(UnsyncedWrites::Keep),
            "end of data at 10 s",
        ),
        (
            "write",
            create_crash(UnsyncedWrites::Keep),
            "ECONNRESET at 10 s",
        ),
        ("", create_crash(UnsyncedWrites::Lose), "open"),
        (
            "late write",
            create_crash(UnsyncedWrites::Lose),
            "ECONNRESET at 20 s",
        ),
        (
            "keepalive, user_timeout",
            create_crash(UnsyncedWrites::Lose),
            "ECONNRESET at 10 s",
        ),
        ("late write", half_open(), "ETIMEDOUT at 958 s"),
        ("late write, keepalive", half_open(), "ETIMEDOUT at 958 s"),
        ("late write, user_timeout", half_open(), "ETIMEDOUT at 25 s"),
        ("keepalive", half_open(), "ETIMEDOUT at 715 s"),
        ("keepalive, disabled", half_open(), "open"),
        ("keepalive, late, disabled", half_open(), "open"),
        (
            "keepalive, disabled, late write",
            half_open(),
            "ETIMEDOUT at 958 s",
        ),
        ("keepalive, user_timeout", half_open(), "ETIMEDOUT at 115 s"),
    ] {
        let mut executor = start_probe("connection", options);
        assert_eq!(
            observe_faults(&mut executor, 0, [(10_000, fault)]),
            expected,
            "{options}"
        );
    }
}

/// `SYNCSIM_POWER_LOSS_COUNT` sets the number of power losses for each journal mode.
#[test]
fn sqlite_loses_commits_only_without_syncs() {
    use UnsyncedWrites::{KeepPrefix, Lose, Tear};
    let count = std::env::var("SYNCSIM_POWER_LOSS_COUNT").map_or(40, |text| text.parse().unwrap());
    let observe_seed = |executor: &mut Executor, seed| {
        let faults = (1..=POWER_LOSSES_PER_SEED).map(|index| {
            let key = RandomKey::from_seed(Seed(seed)).derive(index);
            let mode = [Lose, KeepPrefix, Tear, Tear][key.derive(0).draw_below(4) as usize];
            (index * 700 + key.draw_below(200), create_crash(mode))
        });
        observe_faults(executor, seed, faults)
    };
    for journal_mode in ["delete", "wal"] {
        // `extra` is `full` with a sync of the journal's deletion, which is the commit.
        let [mut synced, mut unsynced] = ["extra", "off"].map(|level| {
            start_probe(
                "sqlite",
                &format!("PRAGMA journal_mode = {journal_mode}; PRAGMA synchronous = {level}"),
            )
        });
        for seed in 0..count / POWER_LOSSES_PER_SEED {
            assert_eq!(
                observe_seed(&mut synced, seed),
                "durable",
                "{journal_mode}, seed {seed}"
            );
        }
        let faults = [(700, create_crash(Lose))];
        assert_eq!(
            observe_faults(&mut unsynced, 0, faults),
            "lost commit",
            "{journal_mode}"
        );
    }
}

#[test]
fn unlinked_file_is_freed_after_the_exit_of_the_child_that_mapped_it() {
    let mut executor = start_probe("temporary_files", "");
    let plan = create_plan(&mut executor, 0, []);
    let limits = ExecutionLimits {
        memory_limit_bytes: 160 << 20,
        ..ExecutionLimits::default()
    };
    let attempt = executor.execute(PlanSource::Plan(&plan), limits).unwrap();
    assert!(
        matches!(&attempt, Attempt::Completed(report)
            if matches!(&report.result.outcome, Outcome::Fail(violation) if violation.kind == "completed")),
        "{attempt:?}"
    );
}
