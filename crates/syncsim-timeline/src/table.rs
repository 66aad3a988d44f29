//! `timeline` of `summary.json`. Times are seconds since the campaign's submission.
//!
//! A *core* is a job slot of a worker, so a worker of one core counts once in each quantile.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;

use crate::purpose::Phase;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// `limit_cpu_seconds / core_count`: the least time in which the fleet could execute the seeds.
    pub limit_seconds: f64,
    /// The CPU time of up to two executions of each seed, without repeats or triage.
    pub limit_cpu_seconds: f64,
    /// The mean number of cores that were connected to the farm, whatever they ran.
    pub core_count: f64,
    /// The workers that ran a task of the campaign, and those of them that left before its end.
    pub worker_count: u64,
    pub lost_worker_count: u64,
    pub leader_change_count: u64,
    pub phases: Vec<PhaseTimes>,
    pub shares: Shares,
    pub cpu: Vec<CpuTime>,
    /// What the events lack, one sentence each.
    pub gaps: Vec<String>,
    pub chart: Chart,
}

/// When the cores that took part in a phase had ended their last task of it. Cores that left in
/// the middle of their work do not count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhaseTimes {
    pub name: Phase,
    pub core_count: u64,
    pub start_seconds: f64,
    /// `None`, like the next one, for a phase that only the client has timed.
    pub half_seconds: Option<f64>,
    pub ninety_percent_seconds: Option<f64>,
    pub last_seconds: f64,
    /// A worker runs short executions in batches, each of which is one task.
    pub mean_task_seconds: f64,
    /// The last one first.
    pub last_tasks: Vec<LastTask>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastTask {
    pub seed: Option<Seed>,
    pub machine: String,
    pub start_seconds: f64,
    pub end_seconds: f64,
    pub cpu_seconds: f64,
    pub cause: TailCause,
}

/// Why a task ended late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TailCause {
    /// An earlier attempt at its seed failed, or was lost with its worker.
    Fault,
    /// Half of the cores had finished for longer than its duration when it started.
    LateStart,
    /// It was long, and lacked a core or used more CPU time than its seed's other execution.
    SlowMachine,
    /// It was long on a machine of normal speed.
    MoreWork,
    /// Nothing but its position in the queue distinguishes it.
    #[serde(other)]
    Ordinary,
}

/// How the cores spent their time until 90% of the campaign's had finished. The four shares add up to 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shares {
    pub until_seconds: f64,
    pub computing: f64,
    pub sending: f64,
    pub disk: f64,
    pub waiting: f64,
    /// The parts of `waiting`.
    pub waiting_causes: BTreeMap<SlotUse, f64>,
}

/// What a core did at a time. The variants after `Disk` are the causes of waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlotUse {
    Computing,
    /// A lease was on its way to the core, or the report of its end on its way to the leader.
    Sending,
    Disk,
    /// A task was running, but not on a processor: other programs or the VM's host had it, or the task slept.
    Processor,
    /// The worker was downloading or starting a build.
    Build,
    /// The store was saving the worker's results.
    Commit,
    /// The farm had no leader, or the worker had not found it.
    Leader,
    /// The core worked for another campaign or for a task queue.
    OtherWork,
    /// The leader had no task for the core.
    NoTask,
    /// The core held a lease whose events are missing.
    #[serde(other)]
    Unrecorded,
}

/// The CPU time of one purpose.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CpuTime {
    pub purpose: String,
    pub useful_seconds: f64,
    /// A seed's third and later executions, and canceled tasks.
    pub repeated_seconds: f64,
    /// Failed attempts, and the tasks of lost workers.
    pub lost_seconds: f64,
}

/// The mean number of cores in each use, for consecutive intervals from the submission on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chart {
    pub interval_seconds: f64,
    pub series: Vec<ChartSeries>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChartSeries {
    #[serde(rename = "use")]
    pub slot_use: SlotUse,
    /// For `Computing`, the phase; `None` then stands for repeated and lost work.
    pub phase: Option<Phase>,
    pub core_counts: Vec<f64>,
}

/// Keeps the file short: no figure is more exact than this.
pub(crate) fn round_figure(value: f64) -> f64 {
    // Adding zero turns the negative zero of an empty sum into a positive one.
    (value * 1e4).round() / 1e4 + 0.0
}
