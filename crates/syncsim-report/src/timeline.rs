//! The words for a campaign's timeline, which the terminal and the report share.

use syncsim_timeline::{CpuTime, LastTask, PhaseTimes, SlotUse, TailCause, Timeline};

use crate::text::{format_count, format_quantity, format_seconds, join_items};

/// A smaller cause of waiting is only in `summary.json`.
const MIN_LISTED_SHARE: f64 = 0.005;

/// Returns the table for a terminal. The caller escapes its lines.
pub fn list_timeline_lines(timeline: &Timeline, total_seconds: f64) -> Vec<String> {
    let format_row = |name: &str, [half, ninety_percent, last]: [&str; 3], cause: &str| {
        let row = format!("  {name:<9} {half:>7} {ninety_percent:>7} {last:>7}  {cause}");
        row.trim_end().to_owned()
    };
    let mut lines = vec![
        format!("Time: {}", describe_limit(timeline, total_seconds)),
        format_row("Phase", ["half", "90%", "last"], "Last task"),
    ];
    for phase in &timeline.phases {
        let times = format_phase_times(phase);
        let cause = phase.last_tasks.first().map(describe_last_task);
        let times = times.each_ref().map(String::as_str);
        lines.push(format_row(
            phase.name.get_name(),
            times,
            &cause.unwrap_or_default(),
        ));
    }
    lines.push(format!("  {}", describe_shares(timeline)));
    lines.push(format!("  CPU time: {}", describe_cpu_times(&timeline.cpu)));
    lines.extend(timeline.gaps.iter().map(|gap| format!("  {gap}")));
    lines
}

pub(crate) fn describe_limit(timeline: &Timeline, total_seconds: f64) -> String {
    let cores = match timeline.core_count {
        count if count >= 100.0 => format_count(count.round() as u64),
        count => ((count * 10.0).round() / 10.0).to_string(),
    };
    let noun = if cores == "1" { "core" } else { "cores" };
    let mut text = if timeline.limit_seconds > 0.0 {
        format!(
            "{:.2} times the limit of {} ({} of CPU time on {cores} {noun})",
            total_seconds / timeline.limit_seconds,
            format_seconds(timeline.limit_seconds),
            format_seconds(timeline.limit_cpu_seconds),
        )
    } else {
        format!("no execution has ended on {cores} {noun}")
    };
    if timeline.lost_worker_count > 0 {
        let workers = format_quantity(timeline.worker_count, "worker");
        text += &format!(
            "; {} of {workers} left",
            format_count(timeline.lost_worker_count)
        );
    }
    if timeline.leader_change_count > 0 {
        text += &format!(
            "; {} of leader",
            format_quantity(timeline.leader_change_count, "change")
        );
    }
    text
}

/// Returns the times of half, of 90% and of the last of the cores.
pub(crate) fn format_phase_times(phase: &PhaseTimes) -> [String; 3] {
    let times = [
        phase.half_seconds,
        phase.ninety_percent_seconds,
        Some(phase.last_seconds),
    ];
    times.map(|seconds| seconds.map(format_seconds).unwrap_or_default())
}

pub(crate) fn describe_last_task(task: &LastTask) -> String {
    let cause = match task.cause {
        TailCause::Fault => "repeated after a fault",
        TailCause::LateStart => "started late",
        TailCause::SlowMachine => "a slower machine",
        TailCause::MoreWork => "more work",
        TailCause::Ordinary => "an ordinary task",
    };
    let seed = task.seed.map(|seed| format!("seed {seed}, "));
    let duration = format_seconds(task.end_seconds - task.start_seconds);
    format!("{cause} ({}{duration})", seed.unwrap_or_default())
}

pub(crate) fn describe_shares(timeline: &Timeline) -> String {
    let shares = &timeline.shares;
    let mut causes = Vec::from_iter(&shares.waiting_causes);
    causes.retain(|&(_, &share)| share >= MIN_LISTED_SHARE);
    causes.sort_by(|left, right| right.1.total_cmp(left.1));
    let describe_cause = |(&cause, &share): (&SlotUse, &f64)| {
        let name = describe_use(cause).trim_start_matches("waiting ");
        format!("{} {name}", format_share(share))
    };
    let causes = match join_items(causes.into_iter().map(describe_cause)) {
        text if text.is_empty() => text,
        text => format!(" ({text})"),
    };
    format!(
        "Until {}: {} computing, {} sending, {} on disk, {} waiting{causes}",
        format_seconds(shares.until_seconds),
        format_share(shares.computing),
        format_share(shares.sending),
        format_share(shares.disk),
        format_share(shares.waiting),
    )
}

pub(crate) fn describe_use(slot_use: SlotUse) -> &'static str {
    match slot_use {
        SlotUse::Computing => "computing",
        SlotUse::Sending => "sending",
        SlotUse::Disk => "on disk",
        SlotUse::Processor => "waiting for a processor",
        SlotUse::Build => "waiting for a build",
        SlotUse::Commit => "waiting for the store",
        SlotUse::Leader => "waiting for a leader",
        SlotUse::OtherWork => "waiting behind other work",
        SlotUse::NoTask => "waiting for a task",
        SlotUse::Unrecorded => "unrecorded",
    }
}

/// Returns the useful, the repeated and the lost time. Zero is an empty string.
pub(crate) fn format_cpu_time(time: &CpuTime) -> [String; 3] {
    let times = [
        time.useful_seconds,
        time.repeated_seconds,
        time.lost_seconds,
    ];
    times.map(|seconds| {
        if seconds > 0.0 {
            format_seconds(seconds)
        } else {
            String::new()
        }
    })
}

fn format_share(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

fn describe_cpu_times(times: &[CpuTime]) -> String {
    let useful_times = times
        .iter()
        .map(|time| (time.purpose.as_str(), time.useful_seconds));
    let wasted_times = [
        (
            "repeated",
            times.iter().map(|time| time.repeated_seconds).sum(),
        ),
        ("lost", times.iter().map(|time| time.lost_seconds).sum()),
    ];
    let parts = useful_times
        .chain(wasted_times)
        .filter(|&(_, seconds)| seconds > 0.0);
    match join_items(parts.map(|(name, seconds)| format!("{name} {}", format_seconds(seconds)))) {
        text if text.is_empty() => "none".to_owned(),
        text => text,
    }
}
