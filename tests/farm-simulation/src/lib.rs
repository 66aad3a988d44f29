//! Seeded simulation of the farm: the real store nodes, scheduler, worker loop and client run on
//! one thread under virtual time, with a simulated disk, network and engine.
//!
//! One seed decides the workload and every fault, so a violation repeats.

mod client;
mod cluster;
mod code_sharing;
mod cores;
mod discard;
mod disk;
mod distant_nodes;
mod engine;
mod failover;
mod fault_injector;
mod final_check;
mod gate;
mod history;
mod network;
mod process;
mod race;
mod random;
mod recorded_costs;
mod registry;
mod schedule;
mod slow_fsync;
mod task_queue;
mod verdict_time;
mod worker;
mod world;
mod year;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use syncsim_farm::config::RetentionPolicy;
use tokio::time::{Instant, sleep, timeout};

use crate::client::Team;
pub use crate::failover::LeaderFault;
use crate::fault_injector::FaultInjector;
pub use crate::race::Race;
pub use crate::recorded_costs::RecordedCosts;
pub use crate::schedule::{RecordedCampaign, ScheduleReport, ShortCampaign};
pub use crate::verdict_time::FleetCampaign;
use crate::world::World;

/// After the last fault, all campaigns must end and all nodes agree within this virtual time.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(300);

/// A safeguard to remove, to show that the simulation notices. Those inside the store need the
/// feature `defects`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Defect {
    /// A node starts Raft from whatever its disk holds.
    #[cfg(feature = "defects")]
    SkipRecovery,
    /// An fsync returns without making anything durable.
    SkipFsync,
    /// A resent result counts again.
    #[cfg(feature = "defects")]
    SkipDuplicateCheck,
    /// Recovery asks all peers once instead of twice.
    #[cfg(feature = "defects")]
    SkipSecondRound,
    /// A leader answers a read without asking a majority.
    #[cfg(feature = "defects")]
    SkipReadQuorum,
    /// Neither boot IDs nor connections tell a replaced machine from its replacement.
    SkipGenerationCheck,
    /// The operator does not discard the results of a faulty machine.
    SkipDiscard,
}

#[cfg(feature = "defects")]
impl Defect {
    fn to_store_defect(self) -> Option<syncsim_store::Defect> {
        match self {
            Self::SkipRecovery => Some(syncsim_store::Defect::UncheckedDisk),
            Self::SkipDuplicateCheck => Some(syncsim_store::Defect::DoubleCounting),
            Self::SkipSecondRound => Some(syncsim_store::Defect::SingleRecoveryRound),
            Self::SkipReadQuorum => Some(syncsim_store::Defect::LocalRead),
            Self::SkipFsync | Self::SkipGenerationCheck | Self::SkipDiscard => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunReport {
    /// The first broken guarantee.
    pub violation: Option<String>,
    /// A hash of every reply and its virtual time.
    pub history_hash: u64,
    /// How often each fault was injected and each notable path was taken.
    pub event_counts: BTreeMap<String, u64>,
}

thread_local! {
    /// The first panic of a task. tokio catches it, so the panic hook records it.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            FIRST_PANIC.with_borrow_mut(|first| _ = first.get_or_insert(info.to_string()));
            default_hook(info);
        }));
    });
}

/// Even seeds have 3 store nodes, and odd seeds 5.
fn choose_store_count(seed: u64) -> u64 {
    3 + 2 * (seed % 2)
}

/// Runs `scenario` under virtual time.
fn run_in_world<T>(
    seed: u64,
    store_count: u64,
    defect: Option<Defect>,
    scenario: impl AsyncFnOnce(&World) -> T,
) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build();
    runtime
        .expect("a runtime without I/O starts")
        .block_on(async {
            let world = World::new(seed, store_count, defect);
            let output = scenario(&world).await;
            world.network.lock_state().servers.clear();
            output
        })
}

/// Runs one seed's workload and faults.
pub fn run_seed(seed: u64, defect: Option<Defect>) -> RunReport {
    run_and_report(seed, defect, Workload::Campaigns)
}

/// Like [`run_seed`], with a machine whose wrong results the operator discards.
pub fn run_seed_with_faulty_machine(seed: u64, defect: Option<Defect>) -> RunReport {
    run_and_report(seed, defect, Workload::FaultyMachine)
}

/// Like [`run_seed`], while each team also runs the tasks of queues.
pub fn run_seed_with_task_queues(seed: u64, defect: Option<Defect>) -> RunReport {
    run_and_report(seed, defect, Workload::TaskQueues)
}

/// Like [`run_seed`] or [`run_seed_with_faulty_machine`], with campaigns that have gates.
pub fn run_seed_with_gates(
    seed: u64,
    has_faulty_machine: bool,
    defect: Option<Defect>,
) -> RunReport {
    run_and_report(seed, defect, Workload::Gates { has_faulty_machine })
}

/// Like [`run_seed_with_gates`], with seeds that are long enough for precomputations. Without a faulty
/// machine, the campaigns also share code.
pub fn run_seed_with_long_seeds(seed: u64, has_faulty_machine: bool) -> RunReport {
    run_and_report(seed, None, Workload::LongSeeds { has_faulty_machine })
}

/// Like [`run_seed_with_gates`], with campaigns that run for a duration.
pub fn run_seed_with_durations(seed: u64) -> RunReport {
    run_and_report(seed, None, Workload::Durations)
}

/// Like [`run_seed`], with campaigns that share code, and an engine whose results that changes.
pub fn run_seed_with_code_sharing(seed: u64) -> RunReport {
    run_and_report(seed, None, Workload::CodeSharing)
}

/// Like [`run_seed_with_gates`], while every campaign expires a second after its last use.
pub fn run_seed_with_expiry(seed: u64, has_faulty_machine: bool) -> RunReport {
    run_and_report(seed, None, Workload::Expiry { has_faulty_machine })
}

/// Runs a campaign in each of 365 nights on bounded disks, with power losses, a backup and its restore.
pub fn run_year(seed: u64, has_policy: bool) -> RunReport {
    run_and_report(seed, None, Workload::Year { has_policy })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Workload {
    CodeSharing,
    Campaigns,
    FaultyMachine,
    TaskQueues,
    Durations,
    Expiry { has_faulty_machine: bool },
    Year { has_policy: bool },
    Gates { has_faulty_machine: bool },
    LongSeeds { has_faulty_machine: bool },
}

fn run_and_report(seed: u64, defect: Option<Defect>, workload: Workload) -> RunReport {
    install_panic_hook();
    FIRST_PANIC.take();
    let mut report = run_in_world(seed, choose_store_count(seed), defect, async |world| {
        tokio::select! {
            biased;
            result = run_farm(world, workload) => {
                if let Err(error) = result {
                    world.history.report_violation(error.to_string());
                }
            }
            () = wait_for_violation(world) => {}
        }
        world.history.get_report()
    });
    report.violation = report.violation.or(FIRST_PANIC.take());
    report
}

/// Returns the virtual time for which `fault` keeps a farm from saving.
pub fn measure_failover(seed: u64, fault: LeaderFault) -> Duration {
    run_in_world(seed, choose_store_count(seed), None, async |world| {
        failover::measure_outage(world, fault).await
    })
}

/// Returns how many leases expire during a campaign whose fsyncs take `sync_latency`, or `None` if
/// the campaign does not end.
pub fn count_expired_leases(seed: u64, sync_latency: Duration) -> Option<u64> {
    run_in_world(seed, choose_store_count(seed), None, async |world| {
        Some(
            slow_fsync::run_campaign(world, sync_latency)
                .await?
                .expired_lease_count,
        )
    })
}

/// Runs a campaign on store nodes that are `round_trip` apart, and kills the leader during a second
/// one. Returns the number of terms that each has added, or `None` if one does not end.
pub fn count_distant_elections(
    seed: u64,
    round_trip: Duration,
    election_timeout: Duration,
) -> Option<[u64; 2]> {
    run_in_world(seed, choose_store_count(seed), None, async |world| {
        let mut world = world.clone();
        world.election_timeout = election_timeout;
        world.network.lock_state().peer_round_trip = round_trip;
        distant_nodes::count_elections(&world).await
    })
}

/// Returns the virtual time from the submission of `campaign` until its last verdict.
pub fn measure_verdict_time(seed: u64, campaign: FleetCampaign) -> Duration {
    run_in_world(seed, choose_store_count(seed), None, async |world| {
        verdict_time::measure_verdict_time(world, campaign).await
    })
}

/// Runs a campaign whose seeds take as long as those of a real stack.
pub fn measure_schedule(seed: u64, campaign: &RecordedCampaign) -> ScheduleReport {
    run_in_world(seed, 3, None, async |world| {
        schedule::measure_schedule(world, campaign).await
    })
}

/// Returns the first guarantee that `race` breaks.
pub fn run_race(seed: u64, race: Race, defect: Option<Defect>) -> Option<String> {
    run_in_world(
        seed,
        race.get_store_count(),
        defect,
        async |world| match timeout(COMPLETION_TIMEOUT, race::run_race(world, race)).await {
            Ok(Ok(())) => world.history.get_report().violation,
            Ok(Err(error)) => Some(error.to_string()),
            Err(_) => Some("the farm does not answer".into()),
        },
    )
}

/// Runs `seeds` on `job_count` threads, until `handle_report` returns `false`.
pub fn run_seeds(
    seeds: Range<u64>,
    job_count: usize,
    defect: Option<Defect>,
    handle_report: impl FnMut(u64, RunReport) -> bool + Send,
) {
    let next_seed = AtomicU64::new(seeds.start);
    let handle_report = Mutex::new(handle_report);
    let take_seed = || {
        let advance = |seed| (seed < seeds.end).then(|| seed + 1);
        next_seed
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance)
            .ok()
    };
    std::thread::scope(|scope| {
        for _ in 0..job_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = run_seed(seed, defect);
                    if !handle_report.lock().unwrap()(seed, report) {
                        next_seed.store(seeds.end, Ordering::Relaxed);
                    }
                }
            });
        }
    });
}

async fn wait_for_violation(world: &World) {
    while !world.history.has_violation() {
        sleep(Duration::from_secs(1)).await;
    }
}

async fn run_farm(world: &World, workload: Workload) -> Result<(), Box<dyn std::error::Error>> {
    if let Workload::Year { has_policy } = workload {
        return year::run_year(world, has_policy).await;
    }
    let has_expiry = matches!(workload, Workload::Expiry { .. });
    if has_expiry {
        world.set_retention_policy(RetentionPolicy::new(0, None));
    }
    let has_long_seeds = matches!(workload, Workload::LongSeeds { .. });
    world
        .has_long_seeds
        .store(has_long_seeds, Ordering::Relaxed);
    let mut farm = FaultInjector::start_farm(world);
    let mut teams = ["first", "second"].map(|name| Team::new(world, name));
    for team in &mut teams {
        team.uses_gates = has_expiry
            || has_long_seeds
            || matches!(workload, Workload::Gates { .. } | Workload::Durations);
        team.uses_durations = workload == Workload::Durations;
        team.shares_code = matches!(
            workload,
            Workload::CodeSharing
                | Workload::LongSeeds {
                    has_faulty_machine: false
                }
        );
    }
    // A long seed must be judged before the discard, which comes after two thirds of the time.
    let duration = world.random.draw_millis(if has_long_seeds {
        40_000..=60_000
    } else {
        5000..=25_000
    });
    let end = Instant::now() + duration;
    let workloads = async {
        if matches!(
            workload,
            Workload::FaultyMachine
                | Workload::Gates {
                    has_faulty_machine: true
                }
                | Workload::LongSeeds {
                    has_faulty_machine: true
                }
                | Workload::Expiry {
                    has_faulty_machine: true
                }
        ) {
            return discard::run_with_faulty_machine(world, &mut teams, end - duration / 3).await;
        }
        let queue_teams = teams.iter().filter(|_| workload == Workload::TaskQueues);
        let queues = try_join_all(
            queue_teams.map(|team| task_queue::run_workload(world, team.client.clone(), end)),
        );
        let campaigns = try_join_all(teams.iter_mut().map(|team| team.run_workload(end)));
        try_join(campaigns, queues).await.map(drop)
    };
    let workloads = timeout(duration + COMPLETION_TIMEOUT, workloads);
    let (result, ()) = tokio::join!(workloads, farm.inject_faults(duration));
    result.map_err(|_| farm.describe_timeout("the farm does not answer"))??;
    for team in &teams {
        let check = final_check::check_team(world, team, &farm.machines);
        let result = timeout(COMPLETION_TIMEOUT, check).await;
        result.map_err(|_| {
            farm.describe_timeout("a campaign does not end, or a node lacks its build")
        })??;
    }
    for team in teams.iter().filter(|_| has_expiry) {
        let result = timeout(
            COMPLETION_TIMEOUT,
            final_check::check_expiry(world, team, &farm.machines),
        )
        .await;
        result.map_err(|_| farm.describe_timeout("a campaign does not expire"))??;
    }
    let result = timeout(
        COMPLETION_TIMEOUT,
        final_check::check_replicas(&farm.machines),
    )
    .await;
    result.map_err(|_| farm.describe_timeout("a node does not catch up"))?
}
