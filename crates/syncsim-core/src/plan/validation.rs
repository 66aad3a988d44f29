//! The limits of a plan. A plan within them cannot overflow virtual time or exhaust memory.

use super::{Action, MessageFault, NetworkCondition, PLAN_VERSION, Plan, PlanError, Step};
use crate::distribution::Distribution;
use crate::time::{ClockOffset, VirtualDuration};

/// The exclusive upper bound of client IDs.
pub const MAX_CLIENT_COUNT: u32 = 10_000;
/// The exclusive upper bound of step, item and notebook IDs.
pub const MAX_STEP_COUNT: u32 = 1 << 24;
/// The limit of a generated plan. The remaining step IDs are for the shrinker.
pub const MAX_GENERATED_STEP_COUNT: u32 = 4_000_000;
/// The limit of the sum of all clients' notebook counts.
pub const MAX_MEMBERSHIP_COUNT: u64 = 1_000_000;
/// The limit of the barrier and of every duration: 3,650 days.
pub const MAX_DURATION: VirtualDuration = VirtualDuration::from_secs(3_650 * 86_400);
/// The limit of the latency of a message or a sync: one day.
pub const MAX_MESSAGE_DELAY: VirtualDuration = VirtualDuration::from_secs(86_400);
pub const MAX_CLOCK_OFFSET: ClockOffset = ClockOffset(MAX_DURATION.0 as i64);
pub const MAX_DRIFT_PARTS_PER_MILLION: i32 = 500_000;
pub const MAX_EDIT_BYTES: u32 = 1 << 20;
pub const MAX_EVENT_LIMIT: u64 = 1_000_000_000_000;

/// Returns the formatted error from the enclosing function unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

impl Plan {
    /// Checks the version, the limits, the order of steps and every reference to a client.
    pub fn validate(&self) -> Result<(), PlanError> {
        self.check_header()
            .and_then(|()| self.check_clients())
            .and_then(|()| self.check_topology())
            .and_then(|()| self.check_steps())
            .map_err(|problem| PlanError(format!("invalid plan: {problem}")))
    }

    fn check_header(&self) -> Result<(), String> {
        let version = self.version;
        let event_limit = self.event_limit;
        require!(
            (1..=PLAN_VERSION).contains(&version),
            "version {version} is not supported; this syncsim reads versions 1 to {PLAN_VERSION}"
        );
        require!(
            (1..=MAX_EVENT_LIMIT).contains(&event_limit),
            "event_limit {event_limit} is not between 1 and {MAX_EVENT_LIMIT}"
        );
        check_duration("barrier", self.barrier.into())?;
        check_duration("settlement timeout", self.settlement.timeout)?;
        check_duration("quiescence_period", self.settlement.quiescence_period)
    }

    fn check_clients(&self) -> Result<(), String> {
        require!(!self.clients.is_empty(), "there is no client");
        require!(
            self.clients
                .is_sorted_by(|first, second| first.id < second.id),
            "the client IDs are not strictly ascending"
        );
        let mut membership_count = 0;
        for client in &self.clients {
            let id = client.id;
            require!(
                id.0 < MAX_CLIENT_COUNT,
                "the ID of {id} is not below {MAX_CLIENT_COUNT}"
            );
            require!(
                client
                    .notebooks
                    .is_sorted_by(|first, second| first < second),
                "the notebook IDs of {id} are not strictly ascending"
            );
            if let Some(notebook) = client.notebooks.last() {
                require!(
                    notebook.0 < MAX_STEP_COUNT,
                    "the ID of {notebook} is not below {MAX_STEP_COUNT}"
                );
            }
            membership_count += client.notebooks.len() as u64;
        }
        require!(
            membership_count <= MAX_MEMBERSHIP_COUNT,
            "there are {membership_count} memberships; the limit is {MAX_MEMBERSHIP_COUNT}"
        );
        Ok(())
    }

    fn check_topology(&self) -> Result<(), String> {
        let Some(topology) = &self.topology else {
            return Ok(());
        };
        require!(self.version > 1, "a plan of version 1 has no topology");
        let clients = self.clients.iter().map(|client| client.id).collect();
        topology
            .validate(&clients)
            .map_err(|error| format!("in `topology`: {error}"))
    }

    fn check_steps(&self) -> Result<(), String> {
        let highest_id = self
            .steps
            .iter()
            .map(|step| step.id)
            .max()
            .unwrap_or_default();
        require!(
            highest_id.0 < MAX_STEP_COUNT,
            "the ID of {highest_id} is not below {MAX_STEP_COUNT}"
        );
        let mut used_id_bits = vec![0_u64; highest_id.0 as usize / 64 + 1];
        let mut previous_time = Default::default();
        for Step {
            id,
            at,
            action,
            process,
        } in &self.steps
        {
            let word = &mut used_id_bits[id.0 as usize / 64];
            let bit = 1 << (id.0 % 64);
            require!(*word & bit == 0, "{id} occurs twice");
            *word |= bit;
            require!(
                previous_time <= *at,
                "{id} at {at} follows a step at {previous_time}"
            );
            require!(
                *at <= self.barrier,
                "{id} at {at} is after the barrier at {}",
                self.barrier
            );
            previous_time = *at;
            if let &Some(process) = process {
                let node = self
                    .topology
                    .as_ref()
                    .and_then(|topology| topology.find_node(process));
                require!(
                    node.is_some() && node == action.find_node(),
                    "{id}: `topology` has no {process} of the node that the action names"
                );
            }
            self.check_action(action)
                .map_err(|problem| format!("{id}: {problem}"))?;
        }
        Ok(())
    }

    fn check_action(&self, action: &Action) -> Result<(), String> {
        for client in action.list_clients() {
            require!(
                self.find_client(client).is_some(),
                "{client} is not in the plan"
            );
        }
        match action {
            Action::Edit(edit) => {
                let client = edit.client;
                let notebook = edit.notebook;
                let size = edit.size_bytes;
                require!(
                    self.is_member(client, notebook),
                    "{client} is not a member of {notebook}"
                );
                require!(
                    size <= MAX_EDIT_BYTES,
                    "size_bytes {size} is above {MAX_EDIT_BYTES}"
                );
                let target = edit.target.unwrap_or_default();
                require!(
                    target.0 < MAX_STEP_COUNT,
                    "the ID of {target} is not below {MAX_STEP_COUNT}"
                );
            }
            Action::Crash {
                trigger: Some(trigger),
                ..
            } => {
                require!(
                    trigger.count >= 1,
                    "the trigger's count is 0; it must be at least 1"
                );
            }
            Action::ShiftClock { offset, .. } => {
                check_duration("offset", VirtualDuration(offset.0.unsigned_abs()))?;
            }
            Action::DriftClock {
                parts_per_million, ..
            } => {
                let max = MAX_DRIFT_PARTS_PER_MILLION;
                Distribution::Constant(*parts_per_million)
                    .validate_range(-max, max)
                    .map_err(|error| error.to_string())?;
            }
            Action::Network {
                condition:
                    NetworkCondition::Latency(delay) | NetworkCondition::Reordering { delay, .. },
                ..
            }
            | Action::SyncLatency { latency: delay } => check_delay(delay)?,
            Action::MessageFault(plan) => match plan.fault {
                MessageFault::Delay(delay) | MessageFault::Duplicate(delay) => {
                    check_duration("delay", delay)?;
                }
                MessageFault::Drop => {}
            },
            _ => {}
        }
        action
            .list_durations()
            .try_for_each(|duration| check_duration("duration", duration))
    }
}

fn check_duration(name: &str, duration: VirtualDuration) -> Result<(), String> {
    require!(
        duration <= MAX_DURATION,
        "{name} {duration} is above {MAX_DURATION}"
    );
    Ok(())
}

fn check_delay(delay: &Distribution<VirtualDuration>) -> Result<(), String> {
    delay
        .validate_range(VirtualDuration::ZERO, MAX_MESSAGE_DELAY)
        .map_err(|error| error.to_string())
}
