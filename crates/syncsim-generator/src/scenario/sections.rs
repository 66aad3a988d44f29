//! The tables of a scenario file and their defaults. docs/scenarios.md describes every key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::contract::EditKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::distribution::Distribution::{Constant, LogNormal, LogUniform, Uniform};
use syncsim_core::distribution::Exponent;
use syncsim_core::random::Probability;
use syncsim_core::time::{ClockOffset, VirtualDuration};

pub(super) type Count = Distribution<u32>;
pub(super) type Period = Distribution<VirtualDuration>;
pub(super) type Rate = Distribution<Probability>;

pub(super) const HOUR: u64 = 3_600;
pub(super) const DAY: u64 = 24 * HOUR;

/// Defines a table in which every key is optional, with the default beside each key.
macro_rules! define_section {
    (
        $(#[$documentation:meta])* $name:ident {
            $($(#[$attribute:meta])* $key:ident: $type:ty = $default:expr,)*
        }
    ) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            $($(#[$attribute])* pub $key: $type,)*
        }

        impl Default for $name {
            fn default() -> Self {
                Self { $($key: $default,)* }
            }
        }
    };
}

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
        version: u32 = super::SCENARIO_VERSION,
        client_count: Count = Constant(3),
        edit_count: Count = Constant(100),
        duration: Period = Constant(VirtualDuration::from_secs(HOUR)),
        /// Whether each seed enables only a subset of the fault kinds, edit kinds and tiers. It
        /// reaches bugs that another fault or bug hides (journal/swarm-and-aimed-faults.md). It is off by
        /// default so that a file gets the faults that it states; turn it on for long campaigns.
        swarm: bool = false,
        /// The fraction of the counted faults that is aimed at a sensitive moment.
        aimed_fault_probability: Rate = Constant(Probability::from_percent(50)),
        event_limit: u64 = 500_000_000,
        notebooks: Vec<NotebookTier> = vec![NotebookTier::default()],
        workload: Workload = Workload::default(),
        sessions: Sessions = Sessions::default(),
        connectivity: Connectivity = Connectivity::default(),
        network: Network = Network::default(),
        crashes: Crashes = Crashes::default(),
        devices: Devices = Devices::default(),
        storage: Storage = Storage::default(),
        clocks: Clocks = Clocks::default(),
        fault_points: FaultPoints = FaultPoints::default(),
        phases: Vec<Phase> = Vec::new(),
        settlement: Settlement = Settlement::default(),
    }
}

define_section! {
    /// Notebooks of one size.
    NotebookTier {
        /// `None` means as many as it takes to give every client one.
        notebook_count: Option<Count> = None,
        member_count: Count = Constant(syncsim_core::plan::MAX_CLIENT_COUNT),
        edit_weight: Count = Constant(1),
        zipf_exponent: Distribution<Exponent> = Constant(Exponent(0)),
    }
}

define_section! {
    /// Who edits what, and when.
    Workload {
        author_zipf_exponent: Distribution<Exponent> = Constant(Exponent(500)),
        note_zipf_exponent: Distribution<Exponent> = Constant(Exponent(1_000)),
        burst_length: Count = Uniform(1, 5),
        burst_gap: Period = span_millis(100, 5_000),
        /// The fraction of bursts that another member starts on the same item as the previous one.
        conflict_probability: Rate = Constant(Probability::from_percent(10)),
        insert_bytes: Count = LogNormal { median: 16, p99: 200 },
        /// The number of insertions that have `large_insert_bytes`, as when a user pastes a document.
        large_insert_count: Count = Constant(0),
        large_insert_bytes: Count = LogUniform(2_000, 100_000),
        delete_bytes: Count = LogNormal { median: 8, p99: 100 },
        non_ascii_probability: Rate = Constant(Probability::from_percent(10)),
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
        .into(),
        /// The weights of an engine's own edit kinds. One that is not listed gets the mean weight.
        custom_edit_weights: BTreeMap<String, Count> = BTreeMap::new(),
    }
}

define_section! {
    /// Bounds the cost of long scenarios: all devices are suspended between sessions.
    Sessions {
        /// The sum over all clients of the time in sessions. `None` means one unbroken session.
        max_device_time: Option<Period> = None,
        session_count: Count = Constant(10),
    }
}

define_section! {
    /// Faults of a client's network access and of its connections.
    Connectivity {
        online_duration: Option<Period> = None,
        offline_duration: Option<Period> = None,
        /// The fraction of offline periods that peers notice only by the transport timeout.
        silent_probability: Rate = Rate::default(),
        outage_count: Count = Constant(0),
        outage_duration: Period = span_seconds(1, 600),
        absence_count: Count = Constant(0),
        absence_duration: Period = span_seconds(DAY, 60 * DAY),
        reset_count: Count = Constant(0),
        half_open_count: Count = Constant(0),
        reconnect_storm_count: Count = Constant(0),
    }
}

define_section! {
    /// Latency and faults of messages.
    Network {
        latency: Period = span_millis(10, 200),
        loss_probability: Rate = Rate::default(),
        duplicate_probability: Rate = Rate::default(),
        reorder_probability: Rate = Rate::default(),
        reorder_delay: Period = span_millis(20, 5_000),
        loss_burst_count: Count = Constant(0),
        one_way_loss_count: Count = Constant(0),
        loss_burst_duration: Period = span_seconds(1, 600),
        dropped_message_count: Count = Constant(0),
        duplicated_message_count: Count = Constant(0),
        delayed_message_count: Count = Constant(0),
        /// The delay of a delayed message, and of the copy of a duplicated one.
        message_delay: Period = LogUniform(VirtualDuration::from_millis(50), VirtualDuration::from_secs(120)),
    }
}

define_section! {
    /// Crashes of clients and of the backend.
    Crashes {
        client_crash_count: Count = Constant(0),
        backend_crash_count: Count = Constant(0),
        downtime: Period = span_seconds(1, 60),
        torn_write_probability: Rate = Rate::default(),
    }
}

define_section! {
    /// Faults of whole devices other than crashes.
    Devices {
        suspension_count: Count = Constant(0),
        suspension_duration: Period = span_seconds(1, 8 * HOUR),
        late_join_count: Count = Constant(0),
        wipe_count: Count = Constant(0),
        restore_count: Count = Constant(0),
        backup_age: Period = span_seconds(1, DAY),
    }
}

define_section! {
    /// The disks of all nodes.
    Storage {
        sync_latency: Period = span_millis(1, 20),
    }
}

define_section! {
    /// Faults of wall clocks.
    Clocks {
        offset: Distribution<ClockOffset> = Distribution::default(),
        drift_parts_per_million: Distribution<i32> = Constant(0),
        jump_count: Count = Constant(0),
        backend_jump_count: Count = Constant(0),
        /// The size of a jump. Its direction is random.
        jump_size: Period = span_seconds(1, 30 * DAY),
    }
}

define_section! {
    /// The fault points that the engine's contract declares.
    FaultPoints {
        /// Drawn once for each fault point.
        probability: Rate = Rate::default(),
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
    /// The keys of [`Network`] that a phase replaces.
    NetworkOverride {
        latency: Option<Period> = None,
        loss_probability: Option<Rate> = None,
        duplicate_probability: Option<Rate> = None,
        reorder_probability: Option<Rate> = None,
        reorder_delay: Option<Period> = None,
    }
}

define_section! {
    /// What follows the barrier.
    Settlement {
        /// The contract's `max_convergence_time` applies if it is higher.
        timeout: Period = Period::default(),
        quiescence_period: Period = Constant(VirtualDuration::from_secs(120)),
    }
}
