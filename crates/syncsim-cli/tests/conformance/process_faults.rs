//! What crashes and broken connections do to the files and sockets of a guest of the process host.

use syncsim_core::id::{ClientId, NodeId, Seed, StepId};
use syncsim_core::plan::{Action, Step, UnsyncedWrites, action};
use syncsim_core::random::RandomKey;
use syncsim_core::result::Outcome;
use syncsim_core::time::VirtualDuration;
use syncsim_executor::{BuildTarget, Executor, PlanSource};
use syncsim_generator::scenario::Scenario;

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

/// Returns what the probe reports. The times of `faults` are in milliseconds.
fn observe_faults(
    executor: &mut Executor,
    seed: u64,
    faults: impl IntoIterator<Item = (u64, Action)>,
) -> String {
    let scenario = Scenario::parse("client_count = 1\nedit_count = 1\nduration = '1h'").unwrap();
    let mut plan = executor.generate_plan(&scenario, Seed(seed)).unwrap();
    plan.steps = Vec::from_iter((0..).zip(faults).map(|(id, (millis, action))| Step {
        id: StepId(id),
        at: VirtualDuration::from_millis(millis).into(),
        action,
        process: None,
    }));
    match execute_source(executor, PlanSource::Plan(&plan)).outcome {
        Outcome::Fail(violation) => violation.kind,
        outcome => panic!("{outcome:?}"),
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
        ("", create_crash(UnsyncedWrites::Lose), "ECONNRESET at 10 s"),
        ("late write", half_open(), "ETIMEDOUT at 958 s"),
        ("late write, keepalive", half_open(), "ETIMEDOUT at 958 s"),
        ("late write, user_timeout", half_open(), "ETIMEDOUT at 25 s"),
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
