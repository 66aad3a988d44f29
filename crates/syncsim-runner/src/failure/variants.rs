//! The variants of a shrunk plan, one of which may have its failure on another build.
//!
//! A plan says "drop the third message" or "crash after two effects". If a build sends one more message or takes
//! longer, the same bug needs another count or time. No variant has a new kind of step.

use syncsim_core::id::Seed;
use syncsim_core::plan::{Action, Plan, Step};
use syncsim_core::random::RandomKey;
use syncsim_core::result::Violation;
use syncsim_core::time::VirtualTime;

/// A variant may take this multiple of its plan's events, plus `BASE_EVENT_LIMIT`. Otherwise a variant without a
/// suspension, or with an endless exchange of messages, runs until the scenario's `event_limit`.
const EVENT_LIMIT_FACTOR: u64 = 10;
const BASE_EVENT_LIMIT: u64 = 20_000;
const COUNT_SHIFTS: [i32; 6] = [-1, 1, -2, 2, -3, 3];
const MAX_ADVANCED_SKIP_COUNT: u32 = 6;
/// A longer plan has only its last steps shifted or removed one by one.
pub const MAX_VARIED_STEP_COUNT: usize = 16;
pub const RANDOM_VARIANT_COUNT: u64 = 4_096;
/// A time shifts by up to 2 to this power of microseconds.
const MAX_TIME_SHIFT_EXPONENT: u64 = 24;

/// Returns whether a lower `event_limit` can add or remove a failure of `kind`, instead of only ending
/// the execution. The searches for these leaks size themselves by the limit.
pub fn depends_on_event_limit(kind: &str) -> bool {
    matches!(kind, "connection_leak" | "storage_leak")
}

/// Returns the `event_limit` for the variants of `plan`, which has `event_count` events and had `violation`.
pub fn compute_variant_event_limit(plan: &Plan, violation: &Violation, event_count: u64) -> u64 {
    match depends_on_event_limit(&violation.kind) {
        true => plan.event_limit,
        false => (plan.event_limit).min(BASE_EVENT_LIMIT + EVENT_LIMIT_FACTOR * event_count),
    }
}

/// Returns the closest variants first.
pub fn list_variants(plan: &Plan) -> impl Iterator<Item = Plan> {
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
    let advance_step = move |index: usize| {
        let mut variant = plan.clone();
        variant.steps[index].at = plan.steps[index - 1].at;
        variant
    };
    let advanced = indexes().filter(|&index| index > 0).map(advance_step);
    // It must then let the messages or effects pass that it used to follow.
    let recounted = (1..=MAX_ADVANCED_SKIP_COUNT).flat_map(move |skip_count| {
        indexes()
            .filter(|&index| index > 0)
            .filter_map(move |index| {
                let mut variant = advance_step(index);
                change_skip_count(&mut variant.steps[index], |count| count + skip_count);
                (variant.steps[index].action != plan.steps[index].action).then_some(variant)
            })
    });
    let advanced = advanced.chain([advance_last_faults(plan), repeat_reads(plan)]);
    (shifted
        .chain(reduced)
        .chain(advanced)
        .chain(shortened)
        .chain(recounted)
        .chain(list_random_variants(plan)))
    .filter(|variant| is_variant(variant, plan))
}

pub fn is_variant(variant: &Plan, plan: &Plan) -> bool {
    variant != plan && variant.validate().is_ok()
}

pub fn list_random_variants(plan: &Plan) -> impl Iterator<Item = Plan> {
    let key = RandomKey::from_seed(plan.seed).derive_named("variants");
    (0..RANDOM_VARIANT_COUNT).map(move |index| create_random_variant(plan, key.derive(index)))
}

/// A read may wait for a message that only one of the builds sends. Its copies follow each later step instead.
fn repeat_reads(plan: &Plan) -> Plan {
    let mut variant = plan.clone();
    let last_steps = || plan.steps.iter().rev().take(MAX_VARIED_STEP_COUNT);
    for read in last_steps().filter(|step| matches!(step.action, Action::Read(_))) {
        for step in last_steps().filter(|step| step.at > read.at) {
            insert_step(&mut variant, step.at, read.action.clone()).process = read.process;
        }
    }
    variant
}

/// The new step follows the others of its time.
fn insert_step(plan: &mut Plan, at: VirtualTime, action: Action) -> &mut Step {
    let id = plan.find_unused_step_id();
    let index = plan.steps.partition_point(|step| step.at <= at);
    plan.steps.insert(
        index,
        Step {
            id,
            at,
            action,
            process: None,
        },
    );
    &mut plan.steps[index]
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
pub fn create_random_variant(plan: &Plan, key: RandomKey) -> Plan {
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
