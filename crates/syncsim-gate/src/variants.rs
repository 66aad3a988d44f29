//! Searches for a variant of a shrunk plan that fails on another build.
//!
//! A plan says "drop the third message" or "crash after two effects". If a build sends one more message or takes
//! longer, the same bug needs another count or time. No variant has a new step.

use syncsim_core::id::{NodeId, Seed, TraceHash};
use syncsim_core::plan::{Action, Plan, Step};
use syncsim_core::random::RandomKey;
use syncsim_core::result::{ExecutionResult, Outcome, Violation};
use syncsim_core::time::VirtualTime;

use crate::execution::{BuildRole, GateError, PlanExecutor, compute_work};

/// In events. It allows about 400 variants of a typical shrunk plan.
const SEARCH_BUDGET: u64 = 1_000_000;
/// Batches double up to this size, because the first variants are the most likely to fail.
const MAX_BATCH_SIZE: usize = 16;
const COUNT_SHIFTS: [i32; 6] = [-1, 1, -2, 2, -3, 3];
/// Just before the handler in which the crash happened, and just after it.
const CRASH_SHIFT_MICROS: [i64; 2] = [-1, 1];
/// A longer plan has only its last steps shifted or removed one by one.
const MAX_VARIED_STEP_COUNT: usize = 16;
const RANDOM_VARIANT_COUNT: u64 = 4_096;
/// A time shifts by up to 2 to this power of microseconds.
const MAX_TIME_SHIFT_EXPONENT: u64 = 24;

pub(crate) struct VariantSearch<'a> {
    variants: Box<dyn Iterator<Item = Plan> + 'a>,
}

impl<'a> VariantSearch<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Self {
            variants: Box::new(list_variants(plan)),
        }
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
            false => executor.list_crashes(plan)?,
        };
        let selections = indexes
            .chunks(1)
            .chain((indexes.len() > 1).then_some(&indexes[..]));
        let mut variants = Vec::new();
        for selection in selections {
            variants.extend(
                CRASH_SHIFT_MICROS.map(|shift| time_crashes(plan, selection, &crashes, shift)),
            );
        }
        variants.retain(|variant| variant != plan && variant.validate().is_ok());
        Ok(Self {
            variants: Box::new(variants.into_iter().chain(list_variants(plan))),
        })
    }

    /// Returns the next variant within `SEARCH_BUDGET` that fails on `build` and that `accept_variant` accepts.
    pub fn find_failing_variant(
        &mut self,
        executor: &mut dyn PlanExecutor,
        build: BuildRole,
        mut accept_variant: impl FnMut(
            &mut dyn PlanExecutor,
            &Plan,
            &Violation,
            TraceHash,
        ) -> Result<bool, GateError>,
    ) -> Result<Option<(Plan, ExecutionResult)>, GateError> {
        let (mut work, mut batch_size) = (0, 1);
        while work < SEARCH_BUDGET {
            let batch = Vec::from_iter(self.variants.by_ref().take(batch_size));
            if batch.is_empty() {
                break;
            }
            executor.prefetch_plans(build, &batch);
            for plan in batch {
                let result = executor.execute_plan(build, &plan, None)?;
                work += compute_work(result.as_ref());
                if let Some(result) = result
                    && let Outcome::Fail(violation) = &result.outcome
                    && accept_variant(executor, &plan, violation, result.trace_hash)?
                {
                    executor.cancel_prefetched_plans(build);
                    return Ok(Some((plan, result)));
                }
            }
            batch_size = MAX_BATCH_SIZE.min(batch_size * 2);
        }
        Ok(None)
    }
}

/// Gives each crash step of `indexes` the time of the next of `crashes` on its node, plus `shift_micros`.
fn time_crashes(
    plan: &Plan,
    indexes: &[usize],
    crashes: &[(NodeId, VirtualTime)],
    shift_micros: i64,
) -> Plan {
    let mut variant = plan.clone();
    for &index in indexes {
        let step = &mut variant.steps[index];
        if let Action::Crash(crash) = &mut step.action
            && let Some((_, time)) =
                (crashes.iter()).find(|(node, time)| *node == crash.node && *time >= step.at)
        {
            crash.trigger = None;
            step.at.0 = time.0.saturating_add_signed(shift_micros);
            variant.barrier = variant.barrier.max(step.at);
        }
    }
    variant.steps.sort_by_key(|step| step.at);
    variant
}

/// Returns the closest variants first.
fn list_variants(plan: &Plan) -> impl Iterator<Item = Plan> {
    let indexes = || (0..plan.steps.len()).rev().take(MAX_VARIED_STEP_COUNT);
    let shift_counts = move |shift: i32, only_index: Option<usize>| {
        let mut variant = plan.clone();
        for (index, step) in variant.steps.iter_mut().enumerate() {
            if only_index.is_none_or(|only_index| only_index == index) {
                change_skip_count(step, |count| {
                    count.checked_add_signed(shift).unwrap_or(count)
                });
            }
        }
        variant
    };
    let shifted = COUNT_SHIFTS.into_iter().flat_map(move |shift| {
        let mut variants = Vec::from_iter(
            (indexes().map(Some).chain([None])).map(|index| shift_counts(shift, index)),
        );
        variants.retain(|variant| variant != plan);
        variants.dedup();
        variants
    });
    let reduced = indexes().map(|index| {
        let mut variant = plan.clone();
        variant.steps.remove(index);
        variant
    });
    let shortened = (1..=MAX_VARIED_STEP_COUNT).map_while(|count| remove_last_edits(plan, count));
    let shortened = shortened.flat_map(|variant| [start_at_once(&variant), variant]);
    // A fault that waits for a retry must begin before it, however the timer's period has changed.
    let advanced = indexes().filter(|&index| index > 0).map(|index| {
        let mut variant = plan.clone();
        variant.steps[index].at = plan.steps[index - 1].at;
        variant
    });
    let advanced = advanced.chain([advance_last_faults(plan)]);
    let key = RandomKey::from_seed(plan.seed).derive_named("variants");
    let random =
        (0..RANDOM_VARIANT_COUNT).map(move |index| create_random_variant(plan, key.derive(index)));
    (shifted
        .chain(reduced)
        .chain(advanced)
        .chain(shortened)
        .chain(random))
    .filter(move |variant| variant != plan && variant.validate().is_ok())
}

/// The steps after the last edit follow the last remaining one as closely, because a fault is often aimed at an edit.
fn remove_last_edits(plan: &Plan, count: usize) -> Option<Plan> {
    let is_edit = |step: &Step| step.action.get_edit().is_some();
    let mut edit_indexes = (0..plan.steps.len())
        .rev()
        .filter(|&index| is_edit(&plan.steps[index]));
    let last_index = edit_indexes.clone().next()?;
    let remaining_index = edit_indexes.nth(count)?;
    let shift = plan.steps[last_index].at.0 - plan.steps[remaining_index].at.0;
    let mut variant = plan.clone();
    (variant.steps[last_index..].iter_mut()).for_each(|step| step.at.0 -= shift);
    let mut indexes = 0..;
    (variant.steps).retain(|step| indexes.next() <= Some(remaining_index) || !is_edit(step));
    variant.steps.sort_by_key(|step| step.at);
    Some(variant)
}

/// The faults after the last edit often hit its message and the retries. If they all wait from that edit on, the
/// period of the retries does not matter.
fn advance_last_faults(plan: &Plan) -> Plan {
    let mut variant = plan.clone();
    if let Some(index) = (plan.steps.iter()).rposition(|step| step.action.get_edit().is_some()) {
        (variant.steps[index..].iter_mut()).for_each(|step| step.at = plan.steps[index].at);
    }
    variant
}

/// At time 0 no client is connected yet, so an edit cannot reach the backend before a fault.
fn start_at_once(plan: &Plan) -> Plan {
    let mut variant = plan.clone();
    let shift = plan.steps.first().map_or(0, |step| step.at.0);
    (variant.steps.iter_mut()).for_each(|step| step.at.0 -= shift);
    variant
}

fn change_skip_count(step: &mut Step, compute_count: impl FnOnce(u32) -> u32) {
    let count = compute_count(step.action.as_kind().get_skip_count());
    step.action.as_kind_mut().set_skip_count(count);
}

/// Simplifies some faults, and changes some counts, some gaps between steps, and the seed, which selects latencies and torn writes.
fn create_random_variant(plan: &Plan, key: RandomKey) -> Plan {
    let mut draw_index = 0;
    let mut draw_below = |bound: u64| {
        draw_index += 1;
        key.derive(draw_index).draw_below(bound)
    };
    let mut variant = plan.clone();
    if draw_below(2) == 0 {
        variant.seed = Seed(draw_below(u64::MAX));
    }
    let step_count = plan.steps.len() as u64;
    let simplifies_faults = draw_below(2) == 0;
    let changes_counts = draw_below(2) == 0;
    // A chain of faults follows the retries of a timer, whose period may have changed.
    let gap_percent = if draw_below(3) == 0 {
        50 + draw_below(151)
    } else {
        100
    };
    let (mut previous_time, mut new_time) = (0, 0);
    for step in &mut variant.steps {
        // A crash may wait for a message that only one of the builds sends. A simpler one waits for nothing.
        if simplifies_faults && step.action.get_edit().is_none() && draw_below(2) == 0 {
            let mut actions = step.action.as_kind().list_simpler_actions();
            if !actions.is_empty() {
                step.action = actions.swap_remove(draw_below(actions.len() as u64) as usize);
            }
        }
        if changes_counts && draw_below(2) == 0 {
            change_skip_count(step, |count| draw_below(2 * u64::from(count) + 4) as u32);
        }
        let mut gap = (step.at.0 - previous_time) * gap_percent / 100;
        if draw_below(step_count) == 0 {
            let max_shift = 1 << draw_below(MAX_TIME_SHIFT_EXPONENT + 1);
            gap = (gap + draw_below(2 * max_shift + 1)).saturating_sub(max_shift);
        }
        previous_time = step.at.0;
        new_time += gap;
        step.at.0 = new_time;
    }
    variant.barrier.0 = new_time + (plan.barrier.0 - previous_time);
    variant
}
