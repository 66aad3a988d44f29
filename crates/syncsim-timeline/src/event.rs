//! The timed events. Their postcard encoding is stored data: see [`crate::chunk`] before changing it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;

use crate::purpose::Purpose;

/// A leader confirms events before other nodes have them. If it is then lost, a worker sends its
/// successor the tasks that were confirmed within this period before the last reply.
pub const RESEND_PERIOD: Duration = Duration::from_secs(5);

/// What one job slot did for one purpose, without a pause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskEvent {
    pub purpose: Purpose,
    pub status: TaskStatus,
    pub slot_index: u32,
    /// The seed, or the first of the consecutive seeds of `executions`.
    pub seed: Option<Seed>,
    /// On the clock of whoever holds the event: a worker's, and then the leader's.
    pub start_micros: i64,
    pub duration_micros: u64,
    /// It includes `executions`, and exceeds the duration if the task uses several cores. `None` if
    /// the task could not report it; the duration then stands for it.
    pub cpu_micros: Option<u64>,
    /// The parts of `cpu_micros` with a purpose of their own, such as a judgement's baseline.
    pub cpu_parts: Vec<(Purpose, u64)>,
    /// For how long the machine's average core waited for a disk meanwhile.
    pub disk_micros: u64,
    /// Empty unless the task executes seeds of the campaign.
    pub executions: Vec<ExecutionCost>,
}

impl TaskEvent {
    pub fn get_end_micros(&self) -> i64 {
        self.start_micros
            .saturating_add_unsigned(self.duration_micros)
    }

    pub(crate) fn get_duration_seconds(&self) -> f64 {
        self.duration_micros as f64 / 1e6
    }

    pub(crate) fn get_cpu_seconds(&self) -> f64 {
        self.cpu_micros.unwrap_or(self.duration_micros) as f64 / 1e6
    }

    /// Returns the seeds of `executions`, or the task's only seed.
    pub(crate) fn list_seeds(&self) -> impl Iterator<Item = Seed> + use<> {
        let seed_count = self.executions.len().max(1) as u64;
        let list_successors =
            move |first: Seed| (0..seed_count).map(move |index| Seed(first.0.wrapping_add(index)));
        self.seed.into_iter().flat_map(list_successors)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TaskStatus {
    Completed,
    /// It ended without a result: at a limit, by a kill, or by a fault of its host.
    Failed,
    /// Its result was no longer needed.
    Canceled,
    /// Its worker has left, or stopped answering. In the latter case it ends at the last request.
    Lost,
    /// It had not ended when the events were read, or when the leader found it to be long.
    Running,
}

/// One execution of one seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExecutionCost {
    pub cpu_micros: u64,
    pub peak_memory_bytes: u64,
    /// False for a failed attempt.
    pub has_result: bool,
}

/// What the leader adds to a campaign's stream. `worker` is the ID of one start of a worker process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// It precedes the worker's tasks. Each leader repeats it.
    WorkerJoined { worker: u64, machine: String },
    /// `index` ascends with the ended tasks of the worker, which sends the latest ones to a new leader
    /// again. It is `None` for a task whose end the worker has not reported.
    Task {
        worker: u64,
        index: Option<u64>,
        task: TaskEvent,
    },
    /// The leader has counted the worker's slots as present until `timeout_micros`.
    WorkerLeft {
        worker: u64,
        slot_count: u32,
        last_contact_micros: i64,
        timeout_micros: i64,
    },
}

/// What the leader knows about a job slot, from the viewpoint of one campaign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SlotState {
    /// It holds a lease of the campaign.
    OwnLease,
    /// It holds a lease of another campaign or of a task queue.
    OtherLease,
    /// It holds a lease, and its worker's release sends no events.
    UnreportedLease,
    /// It is free while its worker downloads or starts a build.
    Build,
    /// It is free while the store saves its worker's results.
    Commit,
    /// Its worker has not found the new leader yet.
    Reconnection,
    Idle,
}

impl SlotState {
    pub const COUNT: usize = Self::Idle as usize + 1;
}
