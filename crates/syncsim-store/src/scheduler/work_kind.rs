//! The kinds of work that a campaign has, and how each competes for job slots.
//!
//! To add a kind of triage, give it a [`TaskKind`], a row here, its leases' `Task` in
//! `Campaign::create_task`, a rank in `Triage::list_task_sources`, and events that insert and remove
//! its tasks. The backlog and the ranking know only the [`WorkClass`].

use syncsim_farm::record::TaskKind;

/// In the order in which a team's campaigns of one priority get leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WorkClass {
    Execution,
    /// All that follows a failing verdict.
    Triage,
}

pub(super) const WORK_CLASSES: [WorkClass; 2] = [WorkClass::Execution, WorkClass::Triage];

pub(super) struct WorkPolicy {
    pub class: WorkClass,
    /// A task is presumed to take as long as this many executions.
    pub execution_count: u64,
    /// Whether a task gives its job slot to a waiting execution. Such a task saves its progress.
    /// Any other would lose its work, so a short campaign runs beside it as beside a long execution.
    pub is_preemptible: bool,
}

pub(super) const fn get_work_policy(kind: TaskKind) -> WorkPolicy {
    let (class, execution_count, is_preemptible) = match kind {
        TaskKind::Execute => (WorkClass::Execution, 1, false),
        TaskKind::Shrink => (WorkClass::Triage, 50, true),
        TaskKind::CheckFiles(_) | TaskKind::Judge(_) => (WorkClass::Triage, 6, false),
        TaskKind::JudgeThoroughly(_) => (WorkClass::Triage, 100, false),
        // It has no queue, and yields to every class of work by a rule of its own.
        TaskKind::Precompute(..) => (WorkClass::Triage, 1, false),
    };
    WorkPolicy {
        class,
        execution_count,
        is_preemptible,
    }
}

pub(super) fn is_triage(kind: TaskKind) -> bool {
    get_work_policy(kind).class == WorkClass::Triage
}
