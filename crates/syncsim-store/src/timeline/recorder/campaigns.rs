//! The next chunk of each campaign that has not ended.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_farm::id::CampaignId;
use syncsim_farm::identity::TeamName;
use syncsim_timeline::{ChunkHeader, Event, EventBuffer, SlotState};
use tokio::time::Instant;

use crate::timeline::Frame;
use crate::timeline::slot_time::SlotTime;

/// Bounds the events and frames that wait for a slow disk. Further events are dropped.
const MAX_PENDING_BYTES: usize = 16 << 20;
/// A campaign without events gets a chunk after a twentieth of its age, or at most after this long.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
const SAMPLES_PER_AGE: u32 = 20;
/// Bounds the writes for thousands of queued campaigns at each tick.
const MAX_SAMPLE_COUNT: usize = 64;

/// The fleet's counters. Every lease is an `OtherLease` in them.
#[derive(Clone, Copy)]
struct FleetCounters {
    slot_micros: [u64; SlotState::COUNT],
    inherited_slot_count: u64,
}

struct Recording {
    team: TeamName,
    origin: Instant,
    origin_unix_millis: u64,
    fleet_at_origin: FleetCounters,
    own_leases: SlotTime,
    has_had_lease: bool,
    next_sequence: u64,
    sealed_at: Instant,
    events: EventBuffer,
}

pub(super) struct Recordings {
    term: u64,
    fleet_states: [SlotTime; SlotState::COUNT],
    inherited_slot_count: u64,
    recordings: BTreeMap<CampaignId, Recording>,
    frames: Vec<Frame>,
    frame_bytes: usize,
    event_bytes: usize,
}

impl Recordings {
    pub fn new(term: u64, now: Instant) -> Self {
        Self {
            term,
            fleet_states: [SlotTime::new(now); SlotState::COUNT],
            inherited_slot_count: 0,
            recordings: BTreeMap::new(),
            frames: Vec::new(),
            frame_bytes: 0,
            event_bytes: 0,
        }
    }

    pub fn add_campaign(
        &mut self,
        campaign: CampaignId,
        team: &TeamName,
        unix_millis: u64,
        now: Instant,
    ) {
        let fleet_at_origin = self.read_fleet(now);
        self.recordings
            .entry(campaign)
            .or_insert_with(|| Recording {
                team: team.clone(),
                origin: now,
                origin_unix_millis: unix_millis,
                fleet_at_origin,
                own_leases: SlotTime::new(now),
                has_had_lease: false,
                next_sequence: 0,
                sealed_at: now,
                events: EventBuffer::default(),
            });
    }

    pub fn remove_campaign(&mut self, campaign: CampaignId, now: Instant) {
        self.seal_chunk(campaign, now);
        self.recordings.remove(&campaign);
    }

    pub fn find_team(&self, campaign: CampaignId) -> Option<&TeamName> {
        Some(&self.recordings.get(&campaign)?.team)
    }

    pub fn has_had_lease(&self, campaign: CampaignId) -> bool {
        self.recordings
            .get(&campaign)
            .is_some_and(|recording| recording.has_had_lease)
    }

    /// Returns `time` on the clock of the campaign's events.
    pub fn convert_time(&self, campaign: CampaignId, time: Instant) -> Option<i64> {
        let origin = self.recordings.get(&campaign)?.origin;
        // One of the two differences saturates at zero.
        Some((time - origin).as_micros() as i64 - (origin - time).as_micros() as i64)
    }

    /// `campaign` is that of the lease, if the slots have one.
    pub fn change_slot_count(
        &mut self,
        state: SlotState,
        campaign: Option<CampaignId>,
        difference: i64,
        now: Instant,
    ) {
        debug_assert_ne!(state, SlotState::OwnLease);
        self.fleet_states[state as usize].change_slot_count(difference, now);
        let campaign = campaign.filter(|_| state == SlotState::OtherLease);
        if let Some(recording) = campaign.and_then(|campaign| self.recordings.get_mut(&campaign)) {
            recording.own_leases.change_slot_count(difference, now);
        }
    }

    pub fn record_lease(&mut self, campaign: CampaignId) {
        if let Some(recording) = self.recordings.get_mut(&campaign) {
            recording.has_had_lease = true;
        }
    }

    /// Counts slots that have been looking for this leader for `duration`.
    pub fn inherit_slots(&mut self, slot_count: u32, duration: Duration) {
        self.inherited_slot_count += u64::from(slot_count);
        let slot_micros = u64::from(slot_count) * duration.as_micros() as u64;
        self.fleet_states[SlotState::Reconnection as usize].add_slot_micros(slot_micros);
    }

    pub fn add_event(&mut self, campaign: CampaignId, event: &Event, now: Instant) {
        let has_space = self.frame_bytes + self.event_bytes < MAX_PENDING_BYTES;
        let Some(recording) = self.recordings.get_mut(&campaign).filter(|_| has_space) else {
            return;
        };
        let previous_bytes = recording.events.count_bytes();
        recording.events.add_event(event);
        self.event_bytes += recording.events.count_bytes() - previous_bytes;
        if recording.events.count_bytes() >= EventBuffer::MAX_BYTES {
            self.seal_chunk(campaign, now);
        }
    }

    /// Seals the chunk of each campaign that has events, or whose latest state of the fleet is old.
    pub fn seal_due_chunks(&mut self, now: Instant) {
        let mut due_campaigns = Vec::new();
        let mut stale_campaigns = Vec::new();
        for (&campaign, recording) in &self.recordings {
            let interval = MAX_SAMPLE_INTERVAL.min((now - recording.origin) / SAMPLES_PER_AGE);
            if recording.events.count_bytes() > 0 {
                due_campaigns.push(campaign);
            } else if now >= recording.sealed_at + interval {
                stale_campaigns.push((recording.sealed_at, campaign));
            }
        }
        stale_campaigns.sort_unstable();
        let oldest_campaigns = stale_campaigns.into_iter().take(MAX_SAMPLE_COUNT);
        due_campaigns.extend(oldest_campaigns.map(|(_, campaign)| campaign));
        for campaign in due_campaigns {
            self.seal_chunk(campaign, now);
        }
    }

    pub fn seal_chunk(&mut self, campaign: CampaignId, now: Instant) {
        let Some(header) = self.create_header(campaign, now) else {
            return;
        };
        let recording = self.recordings.get_mut(&campaign).expect("it has a header");
        let events = std::mem::take(&mut recording.events);
        recording.next_sequence += 1;
        recording.sealed_at = now;
        self.event_bytes -= events.count_bytes();
        // A chunk that is dropped here leaves a gap in the sequence, which the client reports.
        if self.frame_bytes < MAX_PENDING_BYTES {
            let frame = events.encode_frame(&header);
            self.frame_bytes += size_of::<Frame>() + frame.len();
            self.frames.push((campaign, frame.into()));
        }
    }

    pub fn take_frames(&mut self) -> Vec<Frame> {
        self.frame_bytes = 0;
        std::mem::take(&mut self.frames)
    }

    /// Returns the header of the campaign's next chunk, if that were sealed `now`.
    pub fn create_header(&self, campaign: CampaignId, now: Instant) -> Option<ChunkHeader> {
        let recording = self.recordings.get(&campaign)?;
        let (fleet, origin) = (self.read_fleet(now), recording.fleet_at_origin);
        let mut slot_micros: [u64; SlotState::COUNT] = std::array::from_fn(|index| {
            fleet.slot_micros[index].saturating_sub(origin.slot_micros[index])
        });
        let lease_micros = slot_micros[SlotState::OtherLease as usize];
        let own_micros = recording.own_leases.get_slot_micros(now).min(lease_micros);
        slot_micros[SlotState::OwnLease as usize] = own_micros;
        slot_micros[SlotState::OtherLease as usize] = lease_micros - own_micros;
        Some(ChunkHeader {
            term: self.term,
            origin_unix_millis: recording.origin_unix_millis,
            sequence: recording.next_sequence,
            time_micros: self.convert_time(campaign, now)?,
            slot_micros,
            inherited_slot_count: fleet.inherited_slot_count - origin.inherited_slot_count,
        })
    }

    fn read_fleet(&self, now: Instant) -> FleetCounters {
        FleetCounters {
            slot_micros: self.fleet_states.map(|state| state.get_slot_micros(now)),
            inherited_slot_count: self.inherited_slot_count,
        }
    }
}
