//! Searches for a variant of a shrunk plan that fails on another build.

use std::cell::RefCell;
use std::ops::ControlFlow;

use syncsim_core::id::{NodeId, Seed};
use syncsim_core::plan::{Action, Plan};
use syncsim_core::random::RandomKey;
use syncsim_core::result::{ExecutionResult, Outcome, Violation};
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::TraceEvent;
use syncsim_runner::failure::variants::{
    MAX_VARIED_STEP_COUNT, RANDOM_VARIANT_COUNT, compute_variant_event_limit,
    create_random_variant, depends_on_event_limit, is_variant, list_random_variants, list_variants,
};

use crate::execution::{BuildRole, GateError, PlanExecutor};

/// In events. It allows about 400 variants of a typical shrunk plan.
const SEARCH_BUDGET: u64 = 1_000_000;
/// The fixed cost of a variant, in events. It is equal on every host, because a regression needs a certain number of
/// variants. The number of samples bounds their total.
const WORK_PER_VARIANT: u64 = 2_000;
/// Batches double up to this size, because the first variants are the most likely to fail.
const MAX_BATCH_SIZE: usize = 16;
/// Just before the handler in which the crash happened, and just after it.
const CRASH_SHIFT_MICROS: [i64; 2] = [-1, 1];
/// The most crashes of a trace whose times are tried for one step.
const MAX_CRASH_TIME_COUNT: usize = 4;
const VARIED_TIMED_VARIANT_COUNT: u64 = 128;
/// This many of a plan's closest variants precede the random changes of those with timed crashes.
const FIRST_VARIANT_COUNT: usize = 64;
const MIN_SCALE_PERCENT: u64 = 50;
const MAX_SCALE_PERCENT: u64 = 150;

pub(crate) struct VariantSearch<'a> {
    plan: &'a Plan,
    variants: Box<dyn Iterator<Item = Plan> + 'a>,
    /// A search whose budget ends before this many variants executes none.
    min_variant_count: u64,
}

impl<'a> VariantSearch<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Self::from_variants(plan, list_variants(plan))
    }

    fn from_variants(plan: &'a Plan, variants: impl Iterator<Item = Plan> + 'a) -> Self {
        Self {
            plan,
            variants: Box::new(variants),
            min_variant_count: 1,
        }
    }

    /// For a question that fewer than `min_variant_count` variants cannot answer.
    pub fn with_min_count(self, min_variant_count: u64) -> Self {
        Self {
            min_variant_count,
            ..self
        }
    }

    /// Has only `count` random variants. They depend on the plan's seed, so each failure tries others.
    pub fn with_random_variants(plan: &'a Plan, count: usize) -> Self {
        let variants = list_random_variants(plan).filter(|variant| is_variant(variant, plan));
        Self::from_variants(plan, variants.take(count))
    }

    /// Has only the `count` closest variants.
    pub fn with_closest_variants(plan: &'a Plan, count: usize) -> Self {
        Self::from_variants(plan, list_variants(plan).take(count))
    }

    /// Has variants whose durations change too. A bug that needs a fault to outlast a timer moves with the timer's period.
    pub fn with_scaled_times(plan: &'a Plan) -> Self {
        let key = RandomKey::from_seed(plan.seed).derive_named("scaled variants");
        let variants = (0..RANDOM_VARIANT_COUNT)
            .map(move |index| create_scaled_variant(plan, key.derive(index)))
            .filter(|variant| is_variant(variant, plan));
        Self::from_variants(plan, variants)
    }

    /// Has random variants of whatever `latest_plan` holds when a batch starts. `key` selects the changes.
    pub fn with_random_walk(
        plan: &'a Plan,
        latest_plan: &'a RefCell<Plan>,
        key: RandomKey,
    ) -> Self {
        let variants = (0..RANDOM_VARIANT_COUNT).filter_map(move |index| {
            let latest_plan = latest_plan.borrow();
            Some(create_random_variant(&latest_plan, key.derive(index)))
                .filter(|variant| is_variant(variant, &latest_plan))
        });
        Self::from_variants(plan, variants)
    }

    /// Starts with the variants in which a crash that waits for an effect has the time that it has on the current
    /// build. On the baseline that effect may be another message, or not occur at all.
    pub fn with_timed_crashes(
        executor: &mut dyn PlanExecutor,
        plan: &'a Plan,
    ) -> Result<Self, GateError> {
        let indexes = (0..plan.steps.len()).rev().take(MAX_VARIED_STEP_COUNT);
        let indexes = Vec::from_iter(indexes.filter(|&index| {
            matches!(&plan.steps[index].action, Action::Crash(crash) if crash.trigger.is_some())
        }));
        let crashes = match indexes.is_empty() {
            true => Vec::new(),
            false => list_crashes(executor, plan)?,
        };
        let mut variants = Vec::new();
        for crash_times in list_crash_assignments(plan, &indexes, &crashes) {
            variants
                .extend(CRASH_SHIFT_MICROS.map(|shift| time_crashes(plan, &crash_times, shift)));
        }
        variants.retain(|variant| variant != plan && variant.validate().is_ok());
        let mut close_variants = list_variants(plan);
        let first_variants = Vec::from_iter(close_variants.by_ref().take(FIRST_VARIANT_COUNT));
        let varied_variants = vary_timed_variants(variants.clone());
        let variants = variants.into_iter().chain(first_variants);
        Ok(Self::from_variants(
            plan,
            variants.chain(varied_variants).chain(close_variants),
        ))
    }

    /// Returns the next variant within `SEARCH_BUDGET` whose result on `build` `accept_variant` accepts. The
    /// plan fails with `violation` on the current build, or did.
    pub fn find_variant(
        &mut self,
        executor: &mut dyn PlanExecutor,
        build: BuildRole,
        violation: &Violation,
        mut accept_variant: impl FnMut(
            &mut dyn PlanExecutor,
            &Plan,
            &ExecutionResult,
        ) -> Result<bool, GateError>,
    ) -> Result<Option<(Plan, ExecutionResult)>, GateError> {
        let event_count =
            (executor.execute_plan(build, self.plan, None)?).map_or(0, |result| result.event_count);
        let event_limit = compute_variant_event_limit(self.plan, violation, event_count);
        let variant_work = WORK_PER_VARIANT.saturating_add(event_count);
        if variant_work.saturating_mul(self.min_variant_count - 1) >= SEARCH_BUDGET {
            return Ok(None);
        }
        let (mut work, mut batch_size) = (0, 1);
        while work < SEARCH_BUDGET {
            let mut batch = Vec::from_iter(self.variants.by_ref().take(batch_size));
            (batch.iter_mut()).for_each(|plan| plan.event_limit = event_limit);
            if batch.is_empty() {
                break;
            }
            executor.prefetch_plans(build, &batch);
            for mut plan in batch {
                let mut result = executor.execute_plan(build, &plan, None)?;
                if plan.event_limit < self.plan.event_limit
                    && let Some(ExecutionResult {
                        outcome: Outcome::Fail(violation),
                        ..
                    }) = &result
                    && depends_on_event_limit(&violation.kind)
                {
                    plan.event_limit = self.plan.event_limit;
                    result = executor.execute_plan(build, &plan, None)?;
                }
                work += WORK_PER_VARIANT + result.as_ref().map_or(0, |it| it.event_count);
                if let Some(result) = result
                    && accept_variant(executor, &plan, &result)?
                {
                    executor.cancel_prefetched_plans(build);
                    plan.event_limit = self.plan.event_limit;
                    return Ok(Some((plan, result)));
                }
            }
            batch_size = MAX_BATCH_SIZE.min(batch_size * 2);
        }
        Ok(None)
    }
}

/// Returns the crashes of `plan` on the current build, up to its barrier.
fn list_crashes(
    executor: &mut dyn PlanExecutor,
    plan: &Plan,
) -> Result<Vec<(NodeId, VirtualTime)>, GateError> {
    let mut crashes = Vec::new();
    executor.trace_plan(BuildRole::Current, plan, &mut |record| {
        if record.time > plan.barrier {
            return ControlFlow::Break(());
        }
        if let (Some(node), TraceEvent::Crashed) = (record.node, &record.event) {
            crashes.push((node, record.time));
        }
        ControlFlow::Continue(())
    })?;
    Ok(crashes)
}

/// Scales the gaps and durations of `plan`, all alike or each by itself. Half of the variants have other latencies too.
fn create_scaled_variant(plan: &Plan, key: RandomKey) -> Plan {
    let mut draw_index = 0;
    let mut draw_below = |bound: u64| {
        draw_index += 1;
        key.derive(draw_index).draw_below(bound)
    };
    let mut variant = plan.clone();
    if draw_below(2) == 0 {
        variant.seed = Seed(draw_below(u64::MAX));
    }
    let percent_count = MAX_SCALE_PERCENT - MIN_SCALE_PERCENT + 1;
    let common_percent = MIN_SCALE_PERCENT + draw_below(percent_count);
    let mode = draw_below(3);
    let mut scale_micros = |micros: u64| {
        let percent = match mode {
            0 => common_percent,
            _ if draw_below(2) == 0 => 100,
            1 => common_percent,
            _ => MIN_SCALE_PERCENT + draw_below(percent_count),
        };
        micros.saturating_mul(percent) / 100
    };
    let (mut previous_time, mut new_time, mut end_time) = (0, 0, 0);
    for step in &mut variant.steps {
        new_time += scale_micros(step.at.0 - previous_time);
        previous_time = std::mem::replace(&mut step.at.0, new_time);
        let mut step_end = new_time;
        for duration in step.action.list_durations_mut() {
            duration.0 = scale_micros(duration.0);
            step_end = step_end.saturating_add(duration.0);
        }
        end_time = end_time.max(step_end);
    }
    variant.barrier.0 = end_time.max(new_time + scale_micros(plan.barrier.0 - previous_time));
    variant
}

/// A timed crash may put the baseline in the same wrong state, which a later race then hides. So each of `timed_variants`
/// in turn gets random changes too.
fn vary_timed_variants(timed_variants: Vec<Plan>) -> impl Iterator<Item = Plan> {
    let plans = timed_variants.into_iter().cycle();
    (plans.zip(0..VARIED_TIMED_VARIANT_COUNT)).filter_map(|(plan, index)| {
        let key = RandomKey::from_seed(plan.seed).derive_named("timed variants");
        Some(create_random_variant(&plan, key.derive(index)))
            .filter(|variant| is_variant(variant, &plan))
    })
}

/// Returns lists of step indexes with crash times: each step of `indexes` alone, then all of them together.
///
/// A trace does not say which step caused a crash, and the first crash after a step may belong to another step that
/// still waited for its effect. So a single step gets each later crash of its node, and no two steps share a crash.
fn list_crash_assignments(
    plan: &Plan,
    indexes: &[usize],
    crashes: &[(NodeId, VirtualTime)],
) -> Vec<Vec<(usize, VirtualTime)>> {
    let can_cause_crash = |index: usize, &(node, time): &(NodeId, VirtualTime)| {
        let step = &plan.steps[index];
        matches!(&step.action, Action::Crash(crash) if crash.node == node && step.at <= time)
    };
    let mut assignments = Vec::new();
    for &index in indexes {
        let candidates = crashes.iter().filter(|crash| can_cause_crash(index, crash));
        assignments
            .extend((candidates.take(MAX_CRASH_TIME_COUNT)).map(|crash| vec![(index, crash.1)]));
    }
    let mut unassigned_crashes = crashes.to_vec();
    let mut joint_assignment = Vec::new();
    for index in 0..plan.steps.len() {
        if let Some(crash_index) =
            (unassigned_crashes.iter()).position(|crash| can_cause_crash(index, crash))
        {
            joint_assignment.push((index, unassigned_crashes.remove(crash_index).1));
        }
    }
    joint_assignment.retain(|(index, _)| indexes.contains(index));
    assignments.extend((joint_assignment.len() > 1).then_some(joint_assignment));
    assignments
}

/// Moves each crash step of `crash_times` to its time plus `shift_micros`, and removes its trigger.
fn time_crashes(plan: &Plan, crash_times: &[(usize, VirtualTime)], shift_micros: i64) -> Plan {
    let mut variant = plan.clone();
    for &(index, time) in crash_times {
        let step = &mut variant.steps[index];
        if let Action::Crash(crash) = &mut step.action {
            crash.trigger = None;
            step.at.0 = time.0.saturating_add_signed(shift_micros);
            variant.barrier = variant.barrier.max(step.at);
        }
    }
    variant.steps.sort_by_key(|step| step.at);
    variant
}

#[cfg(test)]
mod tests {
    use syncsim_core::contract::Contract;
    use syncsim_core::id::{ClientId, NotebookId, Seed, StepId, TraceHash};
    use syncsim_core::plan::action::Crash;
    use syncsim_core::plan::{
        ClientPlan, CrashTrigger, EffectKind, PLAN_VERSION, SettlementPlan, Step, UnsyncedWrites,
    };
    use syncsim_core::result::{Coverage, Oracle};
    use syncsim_core::stage::Stage;
    use syncsim_core::time::VirtualDuration;
    use syncsim_core::trace::TraceRecord;
    use syncsim_shrink::Recording;

    use super::*;
    use crate::execution::RecordVisitor;

    /// Returns a plan in which the backend crashes after its next effect from each of `step_times` on.
    fn create_crash_plan(step_times: &[u64]) -> Plan {
        let create_step = |(id, &time)| Step {
            id: StepId(id),
            at: VirtualTime(time),
            action: Action::Crash(Crash {
                node: NodeId::Backend,
                trigger: Some(CrashTrigger {
                    after_effect: EffectKind::Any,
                    count: 1,
                }),
                unsynced_writes: UnsyncedWrites::Keep,
                downtime: VirtualDuration::ZERO,
            }),
            process: None,
        };
        Plan {
            version: PLAN_VERSION,
            seed: Seed(0),
            clients: vec![ClientPlan {
                id: ClientId(0),
                notebooks: vec![NotebookId(0)],
            }],
            steps: (0..).zip(step_times).map(create_step).collect(),
            barrier: VirtualTime(100),
            settlement: SettlementPlan {
                timeout: VirtualDuration::ZERO,
                quiescence_period: VirtualDuration::ZERO,
            },
            event_limit: 50_000_000,
            topology: None,
        }
    }

    /// Passes every plan with `event_count` events.
    struct PassingExecutor {
        event_count: u64,
        event_limits: Vec<u64>,
    }

    impl PlanExecutor for PassingExecutor {
        fn get_contract(&self) -> Contract {
            Contract::default()
        }

        fn has_build(&self, build: BuildRole) -> bool {
            build == BuildRole::Current
        }

        fn set_last_stage(&mut self, _: Option<Stage>) {}

        fn execute_plan(
            &mut self,
            _: BuildRole,
            plan: &Plan,
            _: Option<&mut Recording>,
        ) -> Result<Option<ExecutionResult>, GateError> {
            self.event_limits.push(plan.event_limit);
            Ok(Some(ExecutionResult {
                outcome: Outcome::Pass,
                trace_hash: TraceHash(Default::default()),
                client_count: 1,
                edit_count: 0,
                event_count: self.event_count,
                coverage: Coverage::default(),
            }))
        }

        fn trace_plan(
            &mut self,
            _: BuildRole,
            _: &Plan,
            visit_record: RecordVisitor<'_>,
        ) -> Result<(), GateError> {
            let _ = visit_record(TraceRecord {
                event_index: 0,
                time: VirtualTime(30),
                node: Some(NodeId::Backend),
                event: TraceEvent::Crashed,
                process: None,
            });
            Ok(())
        }
    }

    #[test]
    fn waiting_crash_steps_get_each_later_crash_and_never_share_one() {
        let plan = create_crash_plan(&[10, 20]);
        let (first, second) = (VirtualTime(30), VirtualTime(50));
        let crashes = [
            (NodeId::Backend, VirtualTime(5)),
            (NodeId::Client(ClientId(0)), VirtualTime(25)),
            (NodeId::Backend, first),
            (NodeId::Backend, second),
        ];
        assert_eq!(
            list_crash_assignments(&plan, &[1, 0], &crashes),
            [
                vec![(1, first)],
                vec![(1, second)],
                vec![(0, first)],
                vec![(0, second)],
                vec![(0, first), (1, second)],
            ]
        );
    }

    #[test]
    fn timed_crash_is_combined_with_other_changes() {
        let plan = create_crash_plan(&[10, 40, 50]);
        let mut executor = PassingExecutor {
            event_count: 0,
            event_limits: Vec::new(),
        };
        let search = VariantSearch::with_timed_crashes(&mut executor, &plan).unwrap();
        let is_combined =
            |variant: &Plan| variant.steps[0].at == VirtualTime(29) && variant.seed != plan.seed;
        assert!(search.variants.take(256).filter(is_combined).count() > 4);
    }

    #[test]
    fn event_limit_of_variants_follows_the_event_count_of_the_plan() {
        let plan = create_crash_plan(&[10, 20]);
        for (kind, event_count, expected_limit) in [
            ("retry_loop", 500, 25_000),
            ("retry_loop", 2_000_000, 20_020_000),
            ("retry_loop", 40_000_000, plan.event_limit),
            ("storage_leak", 500, plan.event_limit),
        ] {
            let mut executor = PassingExecutor {
                event_count,
                event_limits: Vec::new(),
            };
            let variant = VariantSearch::new(&plan).find_variant(
                &mut executor,
                BuildRole::Current,
                &Violation::new(Oracle::Settlement, kind, ""),
                |_, _, _| Ok(false),
            );
            assert_eq!(variant, Ok(None));
            let mut variant_limits = executor.event_limits.split_off(1);
            variant_limits.dedup();
            assert_eq!(variant_limits, [expected_limit], "{event_count} events");
        }
    }
}
