//! The kinds of work that a campaign has, and how each competes for job slots.
//!
//! To add a kind, give it a [`TaskKind`], a row here, its leases' `Task` in `Campaign::create_task`,
//! and events that insert and remove its tasks. Each kind gets a `TaskTable` in every campaign. The
//! backlog, the ranking, leases, reruns and preemption read only this table.

use syncsim_farm::record::TaskKind;

/// In the order in which a team's campaigns of one priority get leases, which is that of `TaskKind`.
pub(super) const TASK_KINDS: [TaskKind; 2] = [TaskKind::Execute, TaskKind::Shrink];

pub(super) struct WorkPolicy {
    /// The position in [`TASK_KINDS`].
    pub index: usize,
    /// A task is presumed to take as long as this many executions.
    pub execution_count: u64,
    /// Whether a task gives its job slot to a waiting execution. Such a task saves its progress, so
    /// it may take long, and no lease is prefetched behind it.
    pub is_preemptible: bool,
}

pub(super) const fn get_work_policy(kind: TaskKind) -> WorkPolicy {
    match kind {
        TaskKind::Execute => WorkPolicy {
            index: 0,
            execution_count: 1,
            is_preemptible: false,
        },
        TaskKind::Shrink
        | TaskKind::CheckFiles(_)
        | TaskKind::Judge(_)
        | TaskKind::JudgeThoroughly(_) => WorkPolicy {
            index: 1,
            execution_count: 50,
            is_preemptible: true,
        },
    }
}
