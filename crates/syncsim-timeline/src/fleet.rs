//! What the leaders' chunk headers say about the fleet's job slots.

use std::collections::{BTreeMap, BTreeSet};

use crate::chunk::ChunkHeader;
use crate::event::SlotState;
use crate::series::{Interval, TimeSeries};

/// One uninterrupted recording by one leader: its term, and the origin of its clock.
pub(crate) type LeaderKey = (u64, u64);

/// Places the times of a leader's clock in the campaign.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    pub origin_seconds: f64,
}

impl Clock {
    pub fn from_leader((_, origin_unix_millis): LeaderKey, submitted_at_unix_millis: u64) -> Self {
        let origin_millis = origin_unix_millis as f64 - submitted_at_unix_millis as f64;
        Self {
            origin_seconds: origin_millis / 1e3,
        }
    }

    pub fn convert_interval(self, start_micros: i64, end_micros: i64) -> Interval {
        let convert_time = |micros: i64| self.origin_seconds + micros as f64 / 1e6;
        convert_time(start_micros)..convert_time(end_micros)
    }
}

#[derive(Default)]
pub(crate) struct FleetSamples {
    headers: BTreeMap<LeaderKey, BTreeMap<u64, ChunkHeader>>,
}

/// The slot-seconds in each [`SlotState`] over time.
pub(crate) struct FleetSeries {
    pub states: [TimeSeries; SlotState::COUNT],
    /// The seconds for which the state of the fleet is known.
    pub coverage: TimeSeries,
}

impl FleetSamples {
    /// Returns false if another node's copy of the chunk has been added.
    pub fn add_header(&mut self, header: ChunkHeader) -> bool {
        let leader = (header.term, header.origin_unix_millis);
        let headers = self.headers.entry(leader).or_default();
        headers.insert(header.sequence, header).is_none()
    }

    pub fn count_leaders(&self) -> u64 {
        BTreeSet::from_iter(self.headers.keys().map(|(term, _)| term)).len() as u64
    }

    /// Returns when `leader` wrote its last chunk, unless it is the campaign's last one.
    pub fn find_replaced_leader_end(
        &self,
        leader: LeaderKey,
        submitted_at_unix_millis: u64,
    ) -> Option<f64> {
        let (&(last_term, _), _) = self.headers.last_key_value()?;
        let (_, header) = self.headers.get(&leader)?.last_key_value()?;
        let clock = Clock::from_leader(leader, submitted_at_unix_millis);
        (leader.0 < last_term).then(|| clock.convert_interval(0, header.time_micros).end)
    }

    /// Counts the chunks that are known to be missing, because a later one of their leader exists.
    pub fn count_missing_chunks(&self) -> u64 {
        let count_missing = |headers: &BTreeMap<u64, ChunkHeader>| {
            let last_sequence = headers.keys().last().copied().unwrap_or_default();
            last_sequence - (headers.len() as u64 - 1)
        };
        let counts = self.headers.values().map(count_missing);
        counts.fold(0, u64::saturating_add)
    }

    pub fn create_series(
        &self,
        submitted_at_unix_millis: u64,
        duration_seconds: f64,
    ) -> FleetSeries {
        let mut series = FleetSeries {
            states: std::array::from_fn(|_| TimeSeries::new(duration_seconds)),
            coverage: TimeSeries::new(duration_seconds),
        };
        let mut previous_end_seconds = None;
        for (&leader, headers) in &self.headers {
            let clock = Clock::from_leader(leader, submitted_at_unix_millis);
            // Every counter is zero at the origin.
            let origin = ChunkHeader::default();
            let headers = Vec::from_iter([&origin].into_iter().chain(headers.values()));
            let last = headers[headers.len() - 1];
            let period = clock.convert_interval(0, last.time_micros);
            if let Some(previous_end_seconds) = previous_end_seconds {
                // Nobody watched the fleet between two leaders. The workers that both have known
                // were present, and those of a local farm that was stopped and resumed were not.
                let gap = previous_end_seconds..period.start;
                series.add_period(&gap);
                let slot_seconds = last.inherited_slot_count as f64 * (gap.end - gap.start);
                series.states[SlotState::Reconnection as usize].add_amount(&gap, slot_seconds);
            }
            series.add_period(&period);
            for pair in headers.windows(2) {
                let interval = clock.convert_interval(pair[0].time_micros, pair[1].time_micros);
                for (index, state) in series.states.iter_mut().enumerate() {
                    let micros =
                        pair[1].slot_micros[index].saturating_sub(pair[0].slot_micros[index]);
                    state.add_amount(&interval, micros as f64 / 1e6);
                }
            }
            previous_end_seconds = Some(period.end);
        }
        series
    }
}

impl FleetSeries {
    fn add_period(&mut self, period: &Interval) {
        self.coverage.add_amount(period, period.end - period.start);
    }
}
