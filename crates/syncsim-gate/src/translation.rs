//! Translates a plan from the events of the current build to the corresponding events of the baseline.
//!
//! A shrunk plan selects messages by key or count, and its times lie between certain timers. All of these belong to
//! the current build. On a baseline with other messages or periods, the same steps are another experiment, and random
//! variants rarely restore it. A translation reads both traces, and restores it directly.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use syncsim_core::id::{MessageKey, NodeId, StepId};
use syncsim_core::plan::{Action, MessageSelector, Plan};
use syncsim_core::trace::{TraceEvent, TraceRecord};

use crate::execution::{BuildRole, GateError, PlanExecutor};

/// The most timers and messages that are read of one trace. Later ones are not translated.
const MAX_EVENT_COUNT: usize = 20_000;
/// A step that follows a timer this closely is aimed at the timer's effects, so it keeps its offset.
const MAX_AIMED_OFFSET_MICROS: u64 = 250_000;
/// One correction removes at most this part of a gap, so that the steps around it stay apart.
const MAX_REMOVED_GAP_PERCENT: u64 = 75;

/// The node, the name, and the number of earlier timers with both.
type TimerKey = (NodeId, String, usize);

#[derive(Clone, Copy)]
struct Timer {
    set_micros: u64,
    due_micros: u64,
    has_fired: bool,
}

struct Message {
    link: (NodeId, NodeId),
    key: MessageKey,
    sent_micros: u64,
    payload_hash: blake3::Hash,
}

/// The timers and messages of one execution, up to its barrier.
#[derive(Default)]
pub(crate) struct Timeline {
    timers: BTreeMap<(NodeId, String), Vec<Timer>>,
    messages: Vec<Message>,
    /// The number of `messages` before each step.
    message_counts: BTreeMap<StepId, usize>,
    event_count: usize,
}

impl Timeline {
    pub fn record(
        executor: &mut dyn PlanExecutor,
        build: BuildRole,
        plan: &Plan,
    ) -> Result<Self, GateError> {
        let mut timeline = Self::default();
        executor.trace_plan(build, plan, &mut |record| {
            if record.time > plan.barrier || timeline.event_count == MAX_EVENT_COUNT {
                return ControlFlow::Break(());
            }
            timeline.add_record(record);
            ControlFlow::Continue(())
        })?;
        Ok(timeline)
    }

    fn add_record(&mut self, record: TraceRecord<'_>) {
        let time_micros = record.time.0;
        match (record.node, record.event) {
            (_, TraceEvent::Step { step }) => {
                self.message_counts.insert(step, self.messages.len());
            }
            (Some(node), TraceEvent::TimerSet { name, delay }) => {
                self.event_count += 1;
                let timers = self.timers.entry((node, name.into_owned())).or_default();
                timers.push(Timer {
                    set_micros: time_micros,
                    due_micros: time_micros.saturating_add(delay.0),
                    has_fired: false,
                });
            }
            (Some(node), TraceEvent::TimerFired { name }) => {
                // A trace has no cancellations, and a suspension or a drifting clock moves the time of firing.
                let timers = self.timers.entry((node, name.into_owned())).or_default();
                let pending_timers = timers.iter_mut().filter(|timer| !timer.has_fired);
                if let Some(timer) =
                    pending_timers.min_by_key(|timer| timer.due_micros.abs_diff(time_micros))
                {
                    timer.has_fired = true;
                }
            }
            (
                Some(from),
                TraceEvent::MessageSent {
                    message,
                    to,
                    payload,
                    ..
                },
            ) => {
                self.event_count += 1;
                self.messages.push(Message {
                    link: (from, to),
                    key: message,
                    sent_micros: time_micros,
                    payload_hash: blake3::hash(&payload),
                });
            }
            _ => {}
        }
    }

    fn list_timers(&self) -> BTreeMap<TimerKey, Timer> {
        let mut timers_by_key = BTreeMap::new();
        for ((node, name), timers) in &self.timers {
            let entries = timers.iter().enumerate();
            timers_by_key.extend(entries.map(|(index, &it)| ((*node, name.clone(), index), it)));
        }
        timers_by_key
    }

    /// Returns the messages of `link`, and the number of them that precede `step`.
    fn list_messages(&self, link: (NodeId, NodeId), step: StepId) -> (Vec<&Message>, usize) {
        let is_on_link = |message: &&Message| message.link == link;
        let earlier_count = self.message_counts.get(&step).copied();
        let earlier_messages = &self.messages[..earlier_count.unwrap_or(self.messages.len())];
        (
            Vec::from_iter(self.messages.iter().filter(is_on_link)),
            earlier_messages.iter().filter(is_on_link).count(),
        )
    }
}

/// A plan and its execution on one build.
#[derive(Clone, Copy)]
pub(crate) struct TracedPlan<'a> {
    pub plan: &'a Plan,
    pub timeline: &'a Timeline,
}

/// Returns the plan of `target` with one more correction towards `source`, or unchanged if none is left. The plan of
/// `target` must be that of `source`, or an earlier result. A correction changes later events, so it needs a new trace.
pub(crate) fn refine_translation(source: TracedPlan<'_>, target: TracedPlan<'_>) -> Plan {
    debug_assert_eq!(source.plan.steps.len(), target.plan.steps.len());
    let mut plan = target.plan.clone();
    let mut points = Vec::from_iter(list_times(source.plan).zip(list_times(target.plan)));
    points.sort_unstable();
    points.dedup();
    select_corresponding_messages(source, target.timeline, &points, &mut plan);
    if let Some((first_micros, shift_micros)) =
        find_shift(source.timeline, target.timeline, &points)
    {
        shift_times(&mut plan, first_micros, shift_micros);
    }
    plan
}

/// Returns the start and the ends of each step, and the barrier.
fn list_times(plan: &Plan) -> impl Iterator<Item = u64> {
    let mut times = vec![plan.barrier.0];
    for mut step in plan.steps.iter().cloned() {
        times.push(step.at.0);
        let durations = step.action.list_durations_mut();
        times.extend(durations.map(|duration| step.at.0.saturating_add(duration.0)));
    }
    times.into_iter()
}

/// Moves each time of `list_times` from `first_micros` on.
fn shift_times(plan: &mut Plan, first_micros: u64, shift_micros: i64) {
    let shift_time = |micros: u64| {
        micros.saturating_add_signed(if micros < first_micros {
            0
        } else {
            shift_micros
        })
    };
    for step in &mut plan.steps {
        let start_micros = shift_time(step.at.0);
        for duration in step.action.list_durations_mut() {
            duration.0 = shift_time(step.at.0.saturating_add(duration.0)) - start_micros;
        }
        step.at.0 = start_micros;
    }
    plan.barrier.0 = shift_time(plan.barrier.0);
}

/// Returns the arguments of `shift_times` for the earliest timer that has another position among the plan's times in
/// `target` than in `source`. `points` has each of those times in both plans, in ascending order.
fn find_shift(source: &Timeline, target: &Timeline, points: &[(u64, u64)]) -> Option<(u64, i64)> {
    let target_timers = target.list_timers();
    let source_timers = source.list_timers().into_iter();
    let mut timer_pairs = Vec::from_iter(
        source_timers.filter_map(|(key, timer)| Some((timer, *target_timers.get(&key)?))),
    );
    timer_pairs.retain(|(source, target)| source.has_fired || target.has_fired);
    timer_pairs.sort_by_key(|(source, _)| source.due_micros);
    (timer_pairs.into_iter()).find_map(|(source, target)| find_timer_shift(source, target, points))
}

fn find_timer_shift(source: Timer, target: Timer, points: &[(u64, u64)]) -> Option<(u64, i64)> {
    // The shift that gives a point the same offset from the timer as in `source`.
    let compute_shift = |(source_micros, target_micros): (u64, u64)| {
        let source_offset = source_micros.checked_signed_diff(source.due_micros)?;
        source_offset.checked_sub(target_micros.checked_signed_diff(target.due_micros)?)
    };
    let earlier_count = points.partition_point(|point| point.0 < source.due_micros);
    let is_misplaced = |&index: &usize| {
        let (source_micros, target_micros) = points[index];
        (index < earlier_count) != (target_micros < target.due_micros)
            || index >= earlier_count
                && source_micros - source.due_micros <= MAX_AIMED_OFFSET_MICROS
                && compute_shift(points[index]) != Some(0)
    };
    let index = (earlier_count.saturating_sub(1)..points.len().min(earlier_count + 1))
        .find(is_misplaced)?;
    let shift_micros = compute_shift(points[index])?;
    // Only a gap after the timer's start moves the point without the timer. The largest one is the least likely to be a
    // latency or a threshold of the engine.
    let compute_gap = |index: usize| {
        let previous_micros = index.checked_sub(1).map_or(0, |index| points[index].1);
        (points[index].1).saturating_sub(previous_micros.max(target.set_micros))
    };
    let gap_index = if shift_micros > 0 {
        index
    } else {
        (0..=index).max_by_key(|&index| compute_gap(index))?
    };
    let gap_micros = compute_gap(gap_index);
    let max_removed_micros = i64::try_from(gap_micros / 100 * MAX_REMOVED_GAP_PERCENT).ok()?;
    let shift_micros = shift_micros.max(-max_removed_micros);
    (gap_micros > 0 && shift_micros != 0).then_some((points[gap_index].1, shift_micros))
}

/// Aims each message fault of `plan`, whose execution is `target`, at the message that corresponds to its message in `source`.
fn select_corresponding_messages(
    source: TracedPlan<'_>,
    target: &Timeline,
    points: &[(u64, u64)],
    plan: &mut Plan,
) {
    for (source_step, step) in source.plan.steps.iter().zip(&mut plan.steps) {
        let (Action::MessageFault(source_fault), Action::MessageFault(fault)) =
            (&source_step.action, &mut step.action)
        else {
            continue;
        };
        let link = (fault.from, fault.to);
        let (source_messages, source_skip_count) = source.timeline.list_messages(link, step.id);
        let source_index = match source_fault.message {
            MessageSelector::Key(key) => source_messages.iter().position(|it| it.key == key),
            MessageSelector::Next { skip_count } => Some(source_skip_count + skip_count as usize),
        };
        let (messages, earlier_count) = target.list_messages(link, step.id);
        let Some(index) = source_index.and_then(|index| {
            find_corresponding_message(source_messages.get(..=index)?, &messages, points)
        }) else {
            continue;
        };
        let skip_count = index.checked_sub(earlier_count).map(u32::try_from);
        fault.message = match (source_fault.message, skip_count) {
            (MessageSelector::Next { .. }, Some(Ok(skip_count))) => {
                MessageSelector::Next { skip_count }
            }
            _ => MessageSelector::Key(messages[index].key),
        };
    }
}

/// Returns the index in `target_messages` for the last of `source_messages`: the same repetition of its payload, or else
/// the message that is closest in time.
fn find_corresponding_message(
    source_messages: &[&Message],
    target_messages: &[&Message],
    points: &[(u64, u64)],
) -> Option<usize> {
    let (message, earlier_messages) = source_messages.split_last()?;
    let has_same_payload = |other: &Message| other.payload_hash == message.payload_hash;
    let repetition_count = earlier_messages.iter().filter(|it| has_same_payload(it));
    let indexes = 0..target_messages.len();
    let mut equal_indexes = indexes
        .clone()
        .filter(|&it| has_same_payload(target_messages[it]));
    equal_indexes.nth(repetition_count.count()).or_else(|| {
        let previous_point = points.iter().rfind(|point| point.0 <= message.sent_micros);
        let (source_micros, target_micros) = previous_point.copied().unwrap_or_default();
        let expected_micros = target_micros + (message.sent_micros - source_micros);
        // Of simultaneous messages the last one is taken, because heartbeats and handshakes tend to come first.
        (indexes.rev()).min_by_key(|&it| target_messages[it].sent_micros.abs_diff(expected_micros))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_timer(set_micros: u64, due_micros: u64) -> Timer {
        Timer {
            set_micros,
            due_micros,
            has_fired: true,
        }
    }

    #[test]
    fn earlier_timer_shortens_the_largest_gap_after_its_start() {
        let points = [20_000_000, 21_000_000, 26_000_000, 27_000_000].map(|it| (it, it));
        let source = create_timer(20_500_000, 28_000_000);
        let target = create_timer(20_500_000, 26_500_000);
        assert_eq!(
            find_timer_shift(source, target, &points),
            Some((26_000_000, -1_500_000))
        );
        assert_eq!(find_timer_shift(source, source, &points), None);
    }

    #[test]
    fn step_after_a_timer_follows_it() {
        let source = create_timer(0, 4_000_000);
        for (step_micros, due_micros, expected_shift) in [
            (4_500_000, 5_000_000, Some(1_000_000)),
            (4_010_000, 3_000_000, Some(-1_000_000)),
            (4_500_000, 3_000_000, None),
        ] {
            let points = [(step_micros, step_micros)];
            let shift = find_timer_shift(source, create_timer(0, due_micros), &points);
            assert_eq!(
                shift.map(|it| it.1),
                expected_shift,
                "step at {step_micros}"
            );
        }
    }

    #[test]
    fn message_corresponds_by_repetition_and_then_by_time() {
        let create_message = |(sent_micros, payload): (u64, &str)| Message {
            link: (NodeId::Backend, NodeId::Backend),
            key: MessageKey(sent_micros),
            sent_micros,
            payload_hash: blake3::hash(payload.as_bytes()),
        };
        let source = [(0, "ping"), (1, "push"), (50, "push"), (90, "new")].map(create_message);
        let target = [(1, "push"), (20, "push"), (50, "push"), (85, "old")].map(create_message);
        let find_index = |count: usize| {
            find_corresponding_message(&source.each_ref()[..count], &target.each_ref(), &[])
        };
        assert_eq!([2, 3, 4].map(find_index), [Some(0), Some(1), Some(3)]);
    }
}
