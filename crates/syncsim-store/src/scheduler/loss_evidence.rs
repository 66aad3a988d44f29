//! Decides whether the loss of a worker says anything about the task that it ran.
//!
//! Preemptible machines are lost all the time, and sometimes all at once. Each loss gets the
//! probability with which a machine without that task would have been lost in the same time. A task
//! is blamed only after a succession of losses that chance does not explain
//! (journal/lost-machines.md).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use syncsim_farm::id::{CampaignId, MachineId};
use tokio::time::Instant;

/// The fleet's rate of losses is that of this many latest ones.
const RATE_LOSS_COUNT: usize = 4;
/// Older losses are forgotten beyond this count. Those of one task and machine are skipped in it.
const RETAINED_LOSS_COUNT: usize = 64;
/// A loss with at least this probability is explained.
const MIN_EXPLAINED_PROBABILITY: f64 = 0.25;
/// One in this many explained losses brings a task closer to its isolation, because a campaign whose
/// seeds all take down their machines looks like a series of outages.
const EXPLAINED_LOSS_COUNT_PER_STEP: u8 = 4;
/// A loss adds the negated logarithm of its probability, less this, to the evidence. That logarithm
/// has the mean 1 for a harmless task, so its evidence falls.
const EVIDENCE_DRIFT: f64 = 1.5;
/// A harmless task reaches it about once in a million successions.
const SUFFICIENT_EVIDENCE: f64 = 24.0;
/// Fatal tasks explain each other's losses, but each strikes after the same time. So many
/// successive losses at alike ages are evidence, unless an idle worker was lost with them.
const ALIKE_AGE_COUNT: u8 = 12;
/// Ages are alike within this factor, on top of the error of a heartbeat at each end.
const ALIKE_AGE_FACTOR: u32 = 2;
const AGE_ERROR: Duration = Duration::from_secs(1);
/// No machine lives long enough for a task that was lost this many times, so each further loss counts.
const MAX_LOSS_COUNT: u8 = 200;

/// The indexes of some tasks of one campaign.
pub(super) type TaskRange = (CampaignId, Range<u64>);

/// A worker that was lost, or has been silent for so long that it is about to be.
pub(super) struct Victim {
    pub machine: MachineId,
    pub tasks: Vec<TaskRange>,
}

impl Victim {
    /// Returns whether a task of `range` that ran on `machine` may have caused this loss too.
    fn is_related(&self, machine: MachineId, (campaign, indexes): &TaskRange) -> bool {
        let overlaps = |(other_campaign, other): &TaskRange| {
            other_campaign == campaign && other.start < indexes.end && indexes.start < other.end
        };
        self.machine == machine || self.tasks.iter().any(overlaps)
    }
}

struct RecordedLoss {
    victim: Victim,
    time: Instant,
    /// The fleet's `worker_seconds` at that time.
    worker_seconds: f64,
}

/// The losses of the whole fleet.
#[derive(Default)]
pub(super) struct FleetLosses {
    /// The time for which workers have been connected, in all.
    worker_seconds: f64,
    /// Newest first.
    losses: VecDeque<RecordedLoss>,
}

/// The workers that share the fate of those which are lost in one tick.
pub(super) struct Outage<'a> {
    history: &'a FleetLosses,
    victims: Vec<&'a Victim>,
    has_idle_victim: bool,
    /// The workers that were connected before the outage, and still respond.
    survivor_count: usize,
}

/// One lost lease.
#[derive(Clone, Copy)]
pub(super) struct Loss {
    /// That with which a machine without the lease is lost in `age`.
    probability: f64,
    age: Duration,
    has_idle_victim: bool,
}

impl FleetLosses {
    pub fn add_uptime(&mut self, worker_count: usize, duration: Duration) {
        self.worker_seconds += worker_count as f64 * duration.as_secs_f64();
    }

    /// Keeps at least the losses since `outage_start`.
    pub fn add_loss(&mut self, victim: Victim, outage_start: Option<Instant>, now: Instant) {
        self.losses.push_front(RecordedLoss {
            victim,
            time: now,
            worker_seconds: self.worker_seconds,
        });
        while self.losses.len() > RETAINED_LOSS_COUNT
            && self.losses.back().map(|loss| loss.time) < outage_start
        {
            self.losses.pop_back();
        }
    }

    /// The outage has `silent_workers`, and the losses since `start`.
    pub fn describe_outage<'a>(
        &'a self,
        silent_workers: &'a [Victim],
        survivor_count: usize,
        start: Option<Instant>,
    ) -> Outage<'a> {
        let losses = self.losses.iter();
        let victims: Vec<_> = losses
            .take_while(|loss| Some(loss.time) >= start)
            .map(|loss| &loss.victim)
            .chain(silent_workers)
            .collect();
        Outage {
            history: self,
            has_idle_victim: victims.iter().any(|victim| victim.tasks.is_empty()),
            victims,
            survivor_count,
        }
    }
}

impl Outage<'_> {
    /// Assesses the loss of `machine`, which had run `tasks` for `age`.
    pub fn assess_loss(&self, machine: MachineId, tasks: &TaskRange, age: Duration) -> Loss {
        // In a large outage the related victims change nothing, and finding them all takes long.
        let inspected_victims = self.victims.iter().take(RETAINED_LOSS_COUNT);
        let related_victims = inspected_victims.filter(|victim| victim.is_related(machine, tasks));
        let victim_count = self.victims.len() - related_victims.count();
        let lost_share = victim_count as f64 / (victim_count + self.survivor_count).max(1) as f64;

        let losses = self.history.losses.iter().take(RETAINED_LOSS_COUNT);
        let mut losses = losses.filter(|loss| !loss.victim.is_related(machine, tasks));
        let loss_count = losses.by_ref().take(RATE_LOSS_COUNT).count();
        let start_seconds = losses.next().map_or(0.0, |loss| loss.worker_seconds);
        let rate = loss_count as f64 / (self.history.worker_seconds - start_seconds).max(1.0);
        let age = age + AGE_ERROR;
        Loss {
            probability: lost_share.max(1.0 - (-rate * age.as_secs_f64()).exp()),
            age,
            has_idle_victim: self.has_idle_victim,
        }
    }
}

impl Loss {
    pub fn is_explained(self) -> bool {
        self.probability >= MIN_EXPLAINED_PROBABILITY
    }
}

/// The successive losses of one task. A result ends them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LossHistory {
    pub total_count: u8,
    explained_count: u8,
    /// The number of isolated losses since the first one at about `alike_age`.
    alike_count: u8,
    alike_age: Duration,
    evidence: f64,
}

/// What one loss means for its task.
pub(super) struct Judgment {
    /// Whether the task comes one step closer to running alone.
    pub is_suspicious: bool,
    /// Whether the loss is a failed attempt.
    pub is_attempt: bool,
}

impl LossHistory {
    /// `has_run_alone` says whether the task had started on a worker that ran nothing else.
    pub fn add_loss(&mut self, loss: Loss, has_run_alone: bool) -> Judgment {
        self.total_count = self.total_count.saturating_add(1);
        self.explained_count = self
            .explained_count
            .wrapping_add(loss.is_explained().into());
        let is_suspicious = !loss.is_explained()
            || self
                .explained_count
                .is_multiple_of(EXPLAINED_LOSS_COUNT_PER_STEP);
        if has_run_alone {
            self.add_isolated_loss(loss);
        }
        Judgment {
            is_suspicious,
            is_attempt: has_run_alone
                && (self.evidence >= SUFFICIENT_EVIDENCE
                    || self.alike_count >= ALIKE_AGE_COUNT
                    || self.total_count >= MAX_LOSS_COUNT),
        }
    }

    fn add_isolated_loss(&mut self, loss: Loss) {
        // The logarithm is infinite if no other machine has been lost.
        let evidence = self.evidence - loss.probability.ln() - EVIDENCE_DRIFT;
        self.evidence = if loss.is_explained() {
            0.0
        } else {
            evidence.clamp(0.0, SUFFICIENT_EVIDENCE)
        };
        let is_alike = loss.age.max(self.alike_age)
            <= loss.age.min(self.alike_age) * ALIKE_AGE_FACTOR + AGE_ERROR;
        if is_alike && !loss.has_idle_victim {
            self.alike_count = self.alike_count.saturating_add(1);
        } else {
            self.alike_count = 1;
            self.alike_age = loss.age;
        }
    }
}
