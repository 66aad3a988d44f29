//! The geometry of the report's timeline: the cores' uses as stacked areas, above a bar for each phase.
//!
//! Positions are percentages of the plot, so that it fits any width while its labels keep their size.

use std::fmt::Write;

use syncsim_timeline::{ChartSeries, PhaseTimes, SlotUse, Timeline};

use crate::text::format_count;
use crate::timeline::describe_use;

const MAX_TICK_COUNT: f64 = 6.0;
/// The steps of the time axis from one second on. Below it they are decimal, and above it whole days.
const TICK_SECONDS: [u64; 18] = [
    1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1_800, 3_600, 7_200, 10_800, 21_600, 43_200,
    86_400,
];

pub(super) struct TimelineChart<'a> {
    timeline: &'a Timeline,
    end_seconds: f64,
    max_core_count: f64,
}

pub(super) struct Area {
    /// Selects its color.
    pub class: String,
    pub label: String,
    /// An SVG path in a square of 100 units.
    pub path: String,
}

/// A part of a phase's bar.
pub(super) struct Segment {
    pub class: &'static str,
    pub left: String,
    pub width: String,
}

impl<'a> TimelineChart<'a> {
    pub fn new(timeline: &'a Timeline) -> Self {
        let chart = &timeline.chart;
        let lengths = chart.series.iter().map(|series| series.core_counts.len());
        let interval_count = lengths.max().unwrap_or(0);
        let sum_cores = |index: usize| -> f64 {
            chart
                .series
                .iter()
                .filter_map(|series| series.core_counts.get(index))
                .sum()
        };
        let phase_ends = timeline.phases.iter().map(|phase| phase.last_seconds);
        Self {
            timeline,
            end_seconds: phase_ends
                .fold(chart.interval_seconds * interval_count as f64, f64::max)
                .max(1e-3),
            // Each series is rounded, so their sum may exceed a whole number slightly.
            max_core_count: ((0..interval_count).map(sum_cores).fold(1.0, f64::max) - 0.1).ceil(),
        }
    }

    pub fn describe_max_core_count(&self) -> String {
        format_count(self.max_core_count as u64)
    }

    pub fn format_position(&self, seconds: f64) -> String {
        format!("{:.2}", 100.0 * seconds / self.end_seconds)
    }

    /// Lists them from the bottom up.
    pub fn list_areas(&self) -> Vec<Area> {
        let chart = &self.timeline.chart;
        let mut tops: Vec<f64> = Vec::new();
        let create_area = |series: &ChartSeries| {
            tops.resize(tops.len().max(series.core_counts.len()), 0.0);
            let mut path = String::new();
            for (index, (&count, top)) in series.core_counts.iter().zip(&mut tops).enumerate() {
                if count > 0.0 {
                    let [left, right] = [index, index + 1]
                        .map(|edge| self.format_position(edge as f64 * chart.interval_seconds));
                    let [bottom, upper] = [*top, *top + count]
                        .map(|cores| 100.0 * (1.0 - cores / self.max_core_count));
                    _ = write!(path, "M{left} {bottom:.1}V{upper:.1}H{right}V{bottom:.1}z");
                }
                *top += count;
            }
            let label = match (series.slot_use, series.phase) {
                (SlotUse::Computing, Some(phase)) => phase.get_name(),
                (SlotUse::Computing, None) => "repeated or lost",
                (slot_use, _) => describe_use(slot_use),
            };
            Area {
                class: format!("use-{}", label.rsplit(' ').next().unwrap_or_default()),
                label: label.to_owned(),
                path,
            }
        };
        chart.series.iter().map(create_area).collect()
    }

    /// The bar fades as the cores finish, so its faint end is the long tail.
    pub fn list_segments(&self, phase: &PhaseTimes) -> Vec<Segment> {
        let half_seconds = phase.half_seconds.unwrap_or(phase.last_seconds);
        let ninety_percent_seconds = phase.ninety_percent_seconds.unwrap_or(phase.last_seconds);
        let parts = [
            ("to-half", phase.start_seconds, half_seconds),
            ("to-ninety", half_seconds, ninety_percent_seconds),
            ("tail", ninety_percent_seconds, phase.last_seconds),
        ];
        let create_segment = |(class, start, end): (&'static str, f64, f64)| {
            (end > start).then(|| Segment {
                class,
                left: self.format_position(start),
                width: self.format_position(end - start),
            })
        };
        parts.into_iter().filter_map(create_segment).collect()
    }

    /// Returns the position and the label of each tick of the time axis.
    pub fn list_ticks(&self) -> Vec<(String, String)> {
        let min_step_seconds = self.end_seconds / MAX_TICK_COUNT;
        let steps = [1, 2, 5, 10, 20, 50, 100, 200, 500].into_iter();
        let mut steps = steps.chain(TICK_SECONDS.map(|seconds| seconds * 1_000));
        let day_count = (min_step_seconds / 86_400.0).ceil() as u64;
        let step_millis = steps.find(|&millis| millis as f64 / 1e3 >= min_step_seconds);
        let step_millis = step_millis.unwrap_or(day_count.saturating_mul(86_400_000));
        let units = [
            (86_400_000, "d"),
            (3_600_000, "h"),
            (60_000, "m"),
            (1_000, "s"),
        ];
        let unit = units.into_iter().find(|&(millis, _)| step_millis >= millis);
        let (unit_millis, unit) = unit.unwrap_or((1, "ms"));
        (0..=MAX_TICK_COUNT as u64)
            .map(|index| step_millis.saturating_mul(index))
            // A label at the right edge would overflow the page.
            .filter(|&millis| millis as f64 / 1e3 < 0.88 * self.end_seconds)
            .map(|millis| {
                (
                    self.format_position(millis as f64 / 1e3),
                    format!("{}{unit}", millis / unit_millis),
                )
            })
            .collect()
    }
}
