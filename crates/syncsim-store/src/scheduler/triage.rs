//! The tasks that follow a campaign's failing verdicts, and the order in which they get leases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use syncsim_core::id::Seed;
use syncsim_core::result::Oracle;
use syncsim_farm::id::GateIndex;
use syncsim_farm::record::{ShrinkRecord, ShrinkResult, TaskKind};
use syncsim_runner::failure::FailureGroupKey;

use super::gate::Gate;
use super::precomputation_table::PrecomputationTable;
use super::task_table::TaskTable;

/// How many failures of each symptom are shrunk first.
const URGENT_FAILURE_COUNT: u64 = 3;
/// The first failure of this many groups is judged first. An engine chooses the groups' kinds.
const MAX_GROUP_COUNT: usize = 1024;

/// A table from which the next lease may come.
#[derive(Clone, Copy)]
pub(super) struct TaskSource {
    pub kind: TaskKind,
    pub is_urgent_only: bool,
}

impl From<TaskKind> for TaskSource {
    fn from(kind: TaskKind) -> Self {
        Self {
            kind,
            is_urgent_only: false,
        }
    }
}

#[derive(Default)]
pub(super) struct Triage {
    pub gates: BTreeMap<GateIndex, Arc<Gate>>,
    /// A table is created by its first use.
    pub tables: BTreeMap<TaskKind, TaskTable>,
    pub precomputations: PrecomputationTable,
    pub lease_count: u64,
    /// The shrink tasks that this leader has seen.
    pub failure_count: u64,
    failure_counts: BTreeMap<(Oracle, String), u64>,
    /// The groups of the shrunk failures that this leader has seen.
    groups: BTreeSet<FailureGroupKey>,
    /// The first seed of each of `groups`.
    novel_seeds: BTreeSet<Seed>,
}

fn list_gate_kinds(gate: GateIndex) -> [TaskKind; 3] {
    [
        TaskKind::CheckFiles(gate),
        TaskKind::Judge(gate),
        TaskKind::JudgeThoroughly(gate),
    ]
}

impl Triage {
    pub fn count_tasks(&self, kind: TaskKind) -> u64 {
        self.tables.get(&kind).map_or(0, TaskTable::count_tasks)
    }

    pub fn count_queued(&self, kind: TaskKind) -> u64 {
        self.tables.get(&kind).map_or(0, TaskTable::count_queued)
    }

    pub fn count_all_queued(&self) -> u64 {
        self.tables.values().map(TaskTable::count_queued).sum()
    }

    pub fn count_queued_gate_tasks(&self, gate: GateIndex) -> u64 {
        let counts = list_gate_kinds(gate).map(|kind| self.count_queued(kind));
        counts.iter().sum()
    }

    /// Returns the gate whose builds a task of `kind` needs.
    pub fn find_gate(&self, kind: TaskKind) -> Option<&Arc<Gate>> {
        self.gates.get(&kind.get_gate()?)
    }

    /// Must precede the event that makes the seed's judgement pending.
    pub fn observe_shrink(&mut self, record: &ShrinkRecord) {
        let ShrinkResult::Shrunk { group, .. } = &record.result else {
            return;
        };
        if self.groups.len() < MAX_GROUP_COUNT && !self.groups.contains(group) {
            self.groups.insert(group.clone());
            self.novel_seeds.insert(record.seed);
        }
    }

    /// Counts a new shrink task, and returns whether it is one of the first with its symptom.
    pub fn add_failure(&mut self, oracle: Oracle, kind: String) -> bool {
        let failure_count = self.failure_counts.entry((oracle, kind)).or_default();
        *failure_count += 1;
        self.failure_count += 1;
        *failure_count <= URGENT_FAILURE_COUNT
    }

    pub fn is_novel(&self, seed: Seed) -> bool {
        self.novel_seeds.contains(&seed)
    }

    pub fn remove_gate(&mut self, gate: GateIndex) -> Option<Arc<Gate>> {
        self.tables.retain(|kind, _| kind.get_gate() != Some(gate));
        self.gates.remove(&gate)
    }

    /// Returns the tables with queued tasks, in their order of service. Thorough judgements go early
    /// while fewer than `max_thorough_count` of their gate have a lease.
    pub fn list_task_sources(&self, max_thorough_count: u64) -> Vec<TaskSource> {
        let count_leased = |kind| {
            self.count_tasks(kind)
                .saturating_sub(self.count_queued(kind))
        };
        let tables = self.tables.iter();
        let kinds = tables.filter_map(|(&kind, table)| (table.count_queued() > 0).then_some(kind));
        let list_sources = |kind| {
            [true, false].map(|is_urgent_only| TaskSource {
                kind,
                is_urgent_only,
            })
        };
        let mut sources = Vec::from_iter(kinds.flat_map(list_sources));
        sources.sort_by_key(|source| match source.kind {
            // Every judgement of its gate waits for it.
            TaskKind::CheckFiles(_) => 0,
            // These are the longest tasks, so they must not be the last.
            TaskKind::JudgeThoroughly(_) if count_leased(source.kind) < max_thorough_count => 2,
            TaskKind::JudgeThoroughly(_) if source.is_urgent_only => 4,
            // A lower seed may still take its place in the sample.
            TaskKind::JudgeThoroughly(_) => 6,
            _ if source.is_urgent_only => 1,
            // A shrink is cheap, shows whether its failure is novel, and has a judgement to follow.
            TaskKind::Shrink | TaskKind::Execute => 3,
            TaskKind::Judge(_) | TaskKind::Precompute(..) => 5,
        });
        sources
    }
}
