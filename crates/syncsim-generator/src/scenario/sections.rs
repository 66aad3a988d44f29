//! The tables of a scenario file with their defaults and limits.
//! docs/reference/scenarios.md describes every key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::EditKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::distribution::Distribution::{Constant, LogNormal, LogUniform, Uniform};
use syncsim_core::distribution::Exponent;
use syncsim_core::plan::{
    MAX_BITS_PER_SECOND, MAX_BULK_EDIT_COUNT, MAX_CLIENT_COUNT, MAX_CLOCK_OFFSET,
    MAX_DRIFT_PARTS_PER_MILLION, MAX_DURATION, MAX_EDIT_BYTES, MAX_MESSAGE_DELAY, MAX_THREAD_PAUSE,
};
use syncsim_core::random::Probability;
use syncsim_core::time::{ClockOffset, VirtualDuration};

use super::keys::{
    MAX_EDIT_COUNT, MAX_ENTRY_COUNT, MAX_FAULT_COUNT, MAX_NOTEBOOK_COUNT, MAX_WEIGHT, NoRange,
    Table, define_section,
};

pub(super) type Count = Distribution<u32>;
pub(super) type Period = Distribution<VirtualDuration>;
pub(super) type Rate = Distribution<Probability>;

pub(super) const HOUR: u64 = 3_600;
pub(super) const DAY: u64 = 24 * HOUR;

const ZERO: VirtualDuration = VirtualDuration::ZERO;
const MILLISECOND: VirtualDuration = VirtualDuration::from_millis(1);

fn span_seconds(low: u64, high: u64) -> Period {
    LogUniform(
        VirtualDuration::from_secs(low),
        VirtualDuration::from_secs(high),
    )
}

fn span_millis(low: u64, high: u64) -> Period {
    Uniform(
        VirtualDuration::from_millis(low),
        VirtualDuration::from_millis(high),
    )
}

define_section! {
    /// A scenario with all defaults filled in. It round-trips through JSON and postcard.
    Scenario {
        version: u32 = super::SCENARIO_VERSION => NoRange,
        client_count: Count = Constant(3) => 1..=MAX_CLIENT_COUNT,
        edit_count: Count = Constant(100) => 1..=MAX_EDIT_COUNT,
        duration: Period = Constant(VirtualDuration::from_secs(HOUR)) => MILLISECOND..=MAX_DURATION,
        /// Whether each seed enables only a subset of the fault kinds, edit kinds and tiers. It
        /// reaches bugs that another fault or bug hides (journal/swarm-and-aimed-faults.md). It is off by
        /// default so that a file gets the faults that it states; turn it on for long campaigns.
        swarm: bool = false => NoRange,
        /// The fraction of the counted faults that is aimed at a sensitive moment.
        aimed_fault_probability: Rate = Constant(Probability::from_percent(50)) => NoRange,
        event_limit: u64 = 500_000_000 => NoRange,
        notebooks: Vec<NotebookTier> = vec![NotebookTier::default()] => NoRange,
        workload: Workload = Workload::default() => Table,
        sessions: Sessions = Sessions::default() => Table,
        connectivity: Connectivity = Connectivity::default() => Table,
        network: Network = Network::default() => Table,
        crashes: Crashes = Crashes::default() => Table,
        services: Services = Services::default() => Table,
        upgrades: Upgrades = Upgrades::default() => Table,
        devices: Devices = Devices::default() => Table,
        storage: Storage = Storage::default() => Table,
        clocks: Clocks = Clocks::default() => Table,
        fault_points: FaultPoints = FaultPoints::default() => Table,
        phases: Vec<Phase> = Vec::new() => NoRange,
        settlement: Settlement = Settlement::default() => Table,
        access: Access = Access::default() => Table,
        client_classes: Vec<ClientClass> = Vec::new() => NoRange,
        subscriptions: Subscriptions = Subscriptions::default() => Table,
        bulk: Bulk = Bulk::default() => Table,
    }
}

define_section! {
    /// Notebooks of one size.
    NotebookTier {
        /// `None` means as many as it takes to give every client one.
        notebook_count: Option<Count> = None => 1..=MAX_NOTEBOOK_COUNT,
        member_count: Count = Constant(MAX_CLIENT_COUNT)
            => 1..=MAX_CLIENT_COUNT,
        edit_weight: Count = Constant(1) => 0..=MAX_WEIGHT,
        zipf_exponent: Distribution<Exponent> = Constant(Exponent(0)) => NoRange,
    }
}

define_section! {
    /// Who edits what, and when.
    Workload {
        author_zipf_exponent: Distribution<Exponent> = Constant(Exponent(500)) => NoRange,
        note_zipf_exponent: Distribution<Exponent> = Constant(Exponent(1_000)) => NoRange,
        burst_length: Count = Uniform(1, 5) => 1..=MAX_EDIT_COUNT,
        burst_gap: Period = span_millis(100, 5_000) => ZERO..=MAX_DURATION,
        /// The fraction of bursts that another member starts on the same item as the previous one.
        conflict_probability: Rate = Constant(Probability::from_percent(10)) => NoRange,
        insert_bytes: Count = LogNormal { median: 16, p99: 200 } => 1..=MAX_EDIT_BYTES,
        /// The number of insertions that have `large_insert_bytes`, as when a user pastes a document.
        large_insert_count: Count = Constant(0) => 0..=MAX_ENTRY_COUNT,
        large_insert_bytes: Count = LogUniform(2_000, 100_000) => 1..=MAX_EDIT_BYTES,
        delete_bytes: Count = LogNormal { median: 8, p99: 100 } => 1..=MAX_EDIT_BYTES,
        non_ascii_probability: Rate = Constant(Probability::from_percent(10)) => NoRange,
        /// A kind that is not listed has the weight 0.
        edit_weights: BTreeMap<EditKind, Count> = [
            (EditKind::InsertText, 40),
            (EditKind::DeleteText, 14),
            (EditKind::SetTitle, 12),
            (EditKind::SetTag, 9),
            (EditKind::IncrementCounter, 7),
            (EditKind::CreateNote, 9),
            (EditKind::DeleteNote, 4),
            (EditKind::MoveNote, 5),
        ]
        .map(|(kind, weight)| (kind, Constant(weight)))
        .into() => NoRange,
        /// The weights of an engine's own edit kinds. One that is not listed gets the mean weight.
        custom_edit_weights: BTreeMap<String, Count> = BTreeMap::new() => NoRange,
    }
}

define_section! {
    /// Edits of the plan that are repeated many times, each as one bulk step.
    Bulk {
        /// The number of items that one client creates at once.
        creation_count: Count = Constant(0) => 0..=MAX_BULK_EDIT_COUNT,
        /// The number of times that one client changes one item at once.
        update_count: Count = Constant(0) => 0..=MAX_BULK_EDIT_COUNT,
        /// The period over which the edits of one step are spread.
        duration: Period = LogUniform(MILLISECOND, VirtualDuration::from_secs(120)) => ZERO..=MAX_DURATION,
        /// What each of those edits adds to the settlement timeout.
        timeout_per_edit: Period = Constant(VirtualDuration::from_millis(100)) => ZERO..=MAX_MESSAGE_DELAY,
    }
}

define_section! {
    /// Bounds the cost of long scenarios: all devices are suspended between sessions.
    Sessions {
        /// The sum over all clients of the time in sessions. `None` means one unbroken session.
        max_device_time: Option<Period> = None => MILLISECOND..=MAX_DURATION,
        session_count: Count = Constant(10) => 1..=MAX_ENTRY_COUNT,
    }
}

define_section! {
    /// Faults of a client's network access and of its connections.
    Connectivity {
        online_duration: Option<Period> = None => MILLISECOND..=MAX_DURATION,
        offline_duration: Option<Period> = None => MILLISECOND..=MAX_DURATION,
        /// The fraction of offline periods that peers notice only by the transport timeout.
        silent_probability: Rate = Rate::default() => NoRange,
        outage_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        outage_duration: Period = span_seconds(1, 600) => ZERO..=MAX_DURATION,
        absence_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        absence_duration: Period = span_seconds(DAY, 60 * DAY) => ZERO..=MAX_DURATION,
        reset_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        half_open_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        reconnect_storm_count: Count = Constant(0) => 0..=MAX_ENTRY_COUNT,
    }
}

define_section! {
    /// Clients with their own connectivity. A key that is not set has the scenario's value.
    ClientClass {
        name: String = String::new() => NoRange,
        /// Its share of the clients, relative to the other classes.
        weight: Count = Constant(1) => 0..=MAX_WEIGHT,
        online_duration: Option<Period> = None => MILLISECOND..=MAX_DURATION,
        offline_duration: Option<Period> = None => MILLISECOND..=MAX_DURATION,
        silent_probability: Option<Rate> = None => NoRange,
        network: NetworkOverride = NetworkOverride::default() => Table,
    }
}

define_section! {
    /// Changes of the members of notebooks.
    Access {
        grant_count: Count = Constant(0) => 0..=MAX_ENTRY_COUNT,
        revoke_count: Count = Constant(0) => 0..=MAX_ENTRY_COUNT,
        /// The fraction of revocations that end after `revocation_duration`.
        regrant_probability: Rate = Constant(Probability::from_percent(50)) => NoRange,
        revocation_duration: Period = span_seconds(1, HOUR) => ZERO..=MAX_DURATION,
        /// The number of members that may only read their notebook.
        read_only_count: Count = Constant(0) => 0..=MAX_ENTRY_COUNT,
    }
}

define_section! {
    /// The clients that replicate only part of a notebook.
    Subscriptions {
        /// The number of times that a member is drawn for a query. `None` means `access.grant_count`.
        subscriber_count: Option<Count> = None => 0..=MAX_ENTRY_COUNT,
        /// The changes of its query for each of those draws.
        query_change_count: Count = Uniform(0, 4) => 0..=MAX_ENTRY_COUNT,
    }
}

define_section! {
    /// Latency and faults of messages.
    Network {
        latency: Period = span_millis(10, 200) => ZERO..=MAX_MESSAGE_DELAY,
        loss_probability: Rate = Rate::default() => NoRange,
        duplicate_probability: Rate = Rate::default() => NoRange,
        reorder_probability: Rate = Rate::default() => NoRange,
        reorder_delay: Period = span_millis(20, 5_000) => ZERO..=MAX_MESSAGE_DELAY,
        loss_burst_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        one_way_loss_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        loss_burst_duration: Period = span_seconds(1, 600) => ZERO..=MAX_DURATION,
        dropped_message_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        duplicated_message_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        delayed_message_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        /// The delay of a delayed message, and of the copy of a duplicated one.
        message_delay: Period = LogUniform(VirtualDuration::from_millis(50), VirtualDuration::from_secs(120))
            => ZERO..=MAX_MESSAGE_DELAY,
        /// The number of periods in which a proxy answers one client with errors.
        error_response_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        error_response_duration: Period = span_seconds(1, 600) => ZERO..=MAX_DURATION,
        /// The number of requests that a proxy refuses.
        permanent_error_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        /// The number of periods in which a cache answers one client.
        stale_response_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        stale_response_duration: Period = span_seconds(10, 600) => ZERO..=MAX_DURATION,
        /// The number of periods in which a captive portal answers one client.
        altered_response_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        altered_response_duration: Period = span_seconds(10, 600) => ZERO..=MAX_DURATION,
        /// Drawn for each client and direction. 0 means no limit, and so does `None` without `swarm`.
        bandwidth_bits_per_second: Option<Count> = None => 0..=MAX_BITS_PER_SECOND,
    }
}

define_section! {
    /// Crashes of clients and of the backend.
    Crashes {
        client_crash_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        backend_crash_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        downtime: Period = span_seconds(1, 60) => ZERO..=MAX_DURATION,
        torn_write_probability: Rate = Rate::default() => NoRange,
    }
}

define_section! {
    /// The backend's services, if the engine has several.
    Services {
        /// The fraction of the plans that have the contract's optional services.
        optional_probability: Rate = Rate::default() => NoRange,
        crash_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        /// The fraction of those in which the service runs on, partitioned from the others.
        partition_probability: Rate = Constant(Probability::from_percent(40)) => NoRange,
        /// The one-way latency between two services.
        latency: Period = Uniform(VirtualDuration(500), VirtualDuration(1_500)) => ZERO..=MAX_MESSAGE_DELAY,
    }
}

define_section! {
    /// The devices that run a previous version, if the engine has one.
    Upgrades {
        /// `None` means one half with `--previous-engine`, and otherwise no old device.
        old_client_probability: Option<Rate> = None => NoRange,
        /// Under the order `backend_first`, every client of an old backend is old.
        old_backend_probability: Rate = Constant(Probability::from_percent(30)) => NoRange,
        /// The fraction of the old clients that is upgraded before the barrier.
        upgrade_probability: Rate = Constant(Probability::from_percent(70)) => NoRange,
    }
}

define_section! {
    /// Faults of whole devices other than crashes.
    Devices {
        suspension_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        suspension_duration: Period = span_seconds(1, 8 * HOUR) => ZERO..=MAX_DURATION,
        late_join_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        wipe_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        restore_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        backup_age: Period = span_seconds(1, DAY) => ZERO..=MAX_DURATION,
        backend_restore_count: Count = Constant(0) => 0..=MAX_ENTRY_COUNT,
        /// The fraction of those restores that have no backup.
        empty_backend_probability: Rate = Constant(Probability::from_percent(20)) => NoRange,
        /// The number of times that a client opens a further process.
        tab_count: Count = Constant(0) => 0..=MAX_ENTRY_COUNT,
        /// The number of times that a process of such a client closes, reloads or freezes.
        tab_change_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        tab_freeze_duration: Period = span_seconds(1, HOUR) => ZERO..=MAX_DURATION,
        /// `None` means `suspension_count`.
        background_count: Option<Count> = None => 0..=MAX_FAULT_COUNT,
        background_duration: Period = span_seconds(1, HOUR) => ZERO..=MAX_DURATION,
        background_time_limit: Period = Distribution::LogUniform(VirtualDuration::from_millis(10), VirtualDuration::from_secs(30)) => ZERO..=MAX_DURATION,
        /// `None` means `restore_count`.
        clone_count: Option<Count> = None => 0..=MAX_FAULT_COUNT,
        /// `None` means 4 times `crashes.client_crash_count`.
        thread_pause_count: Option<Count> = None => 0..=MAX_FAULT_COUNT,
        thread_pause_duration: Period = LogUniform(VirtualDuration::from_millis(10), VirtualDuration::from_secs(3)) => ZERO..=MAX_THREAD_PAUSE,
        /// These pauses find a race whose window has no system call. They are off by default, because they trap each
        /// instruction of their search, which made executions 10 times as slow. Turn them on for a separate campaign
        /// of a program with shared state (journal/thread-pauses.md).
        relock_pause_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
    }
}

define_section! {
    /// The disks of all nodes.
    Storage {
        sync_latency: Period = span_millis(1, 20) => ZERO..=MAX_MESSAGE_DELAY,
        client_error_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        backend_error_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        error_duration: Period = span_seconds(1, 300) => ZERO..=MAX_DURATION,
        eviction_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
    }
}

define_section! {
    /// Faults of wall clocks.
    Clocks {
        offset: Distribution<ClockOffset> = Distribution::default()
            => ClockOffset(-MAX_CLOCK_OFFSET.0)..=MAX_CLOCK_OFFSET,
        drift_parts_per_million: Distribution<i32> = Constant(0)
            => -MAX_DRIFT_PARTS_PER_MILLION..=MAX_DRIFT_PARTS_PER_MILLION,
        jump_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        backend_jump_count: Count = Constant(0) => 0..=MAX_FAULT_COUNT,
        /// The size of a jump. Its direction is random.
        jump_size: Period = span_seconds(1, 30 * DAY) => ZERO..=MAX_DURATION,
    }
}

define_section! {
    /// The fault points that the engine's contract declares.
    FaultPoints {
        /// Drawn once for each fault point.
        probability: Rate = Rate::default() => NoRange,
    }
}

/// A period with a shared outage or a different network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub start: Period,
    pub duration: Period,
    #[serde(default)]
    pub offline_client_count: Count,
    #[serde(default)]
    pub reconnect_window: Period,
    #[serde(default)]
    pub network: NetworkOverride,
}

define_section! {
    /// The keys of [`Network`] that a phase or a class of clients replaces.
    NetworkOverride {
        latency: Option<Period> = None => ZERO..=MAX_MESSAGE_DELAY,
        loss_probability: Option<Rate> = None => NoRange,
        duplicate_probability: Option<Rate> = None => NoRange,
        reorder_probability: Option<Rate> = None => NoRange,
        reorder_delay: Option<Period> = None => ZERO..=MAX_MESSAGE_DELAY,
    }
}

define_section! {
    /// What follows the barrier.
    Settlement {
        /// The contract's `max_convergence_time` applies if it is higher.
        timeout: Period = Period::default() => ZERO..=MAX_DURATION,
        quiescence_period: Period = Constant(VirtualDuration::from_secs(120))
            => ZERO..=MAX_DURATION,
    }
}
