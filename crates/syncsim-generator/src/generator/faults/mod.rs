//! How each kind of fault gets into a plan. Each has a [`FaultGenerator`] and one line in
//! `register_faults!`.

mod access;
mod backend_restore;
mod background;
mod bandwidth_limit;
mod clock;
mod conditions;
mod connection_reset;
mod crash;
mod device_clone;
mod eviction;
mod half_open_connection;
mod late_join;
mod message;
mod offline;
mod proxy;
mod restore;
mod service_crash;
mod storage_error;
mod subscription;
mod suspension;
mod tab;
mod thread_pause;
mod upgrade;
mod wipe;

use syncsim_core::contract::FaultKind;

use super::Generator;
use super::aiming::fault_keys::FaultKeys;
use crate::scenario::Scenario;

/// What the generator knows about one [`FaultKind`]. Its functions check the contract and the swarm
/// variation themselves, most of them through [`Generator::draw_fault_keys`].
struct FaultGenerator {
    /// Returns whether the scenario asks for this kind.
    is_stated: fn(&Scenario) -> bool,
    /// Adds the steps that are not aimed. Later faults may be aimed at their ends.
    add_initial_steps: Option<fn(&mut Generator<'_>)>,
    /// Adds the steps that may be aimed at edits and at earlier faults. It receives the counted faults
    /// that no pair has used.
    add_aimed_steps: Option<fn(&mut Generator<'_>, &FaultKeys)>,
}

/// Defines the list of generators, and a lookup that fails to compile if a kind is missing.
macro_rules! register_faults {
    ($($kind:ident => $generator:path,)+) => {
        const FAULT_GENERATORS: &[FaultGenerator] = &[$($generator),+];

        fn get_fault_generator(kind: FaultKind) -> FaultGenerator {
            match kind {
                $(FaultKind::$kind => $generator,)+
            }
        }
    };
}

// Steps are added in this order, which decides their IDs and what they can be aimed at.
register_faults! {
    ClockOffset => clock::CLOCK_OFFSET,
    ClockDrift => clock::CLOCK_DRIFT,
    LateJoin => late_join::LATE_JOIN,
    Grant => access::GRANT,
    Revoke => access::REVOKE,
    ReadOnlyMember => access::READ_ONLY_MEMBER,
    BackendRestore => backend_restore::BACKEND_RESTORE,
    Offline => offline::OFFLINE,
    Suspension => suspension::SUSPENSION,
    Background => background::BACKGROUND,
    Wipe => wipe::WIPE,
    Restore => restore::RESTORE,
    Eviction => eviction::EVICTION,
    Tab => tab::TAB,
    ConnectionReset => connection_reset::CONNECTION_RESET,
    HalfOpenConnection => half_open_connection::HALF_OPEN_CONNECTION,
    BackendCrash => crash::BACKEND_CRASH,
    ClientCrash => crash::CLIENT_CRASH,
    TornWrite => crash::TORN_WRITE,
    MessageLoss => message::MESSAGE_LOSS,
    MessageDuplication => message::MESSAGE_DUPLICATION,
    MessageReordering => message::MESSAGE_REORDERING,
    ClockJump => clock::CLOCK_JUMP,
    ErrorResponse => proxy::ERROR_RESPONSE,
    Upgrade => upgrade::UPGRADE,
    ServiceCrash => service_crash::SERVICE_CRASH,
    StorageError => storage_error::STORAGE_ERROR,
    PermanentError => proxy::PERMANENT_ERROR,
    StaleResponse => proxy::STALE_RESPONSE,
    AlteredResponse => proxy::ALTERED_RESPONSE,
    DelayedWriteLoss => storage_error::DELAYED_WRITE_LOSS,
    Subscription => subscription::SUBSCRIPTION,
    BandwidthLimit => bandwidth_limit::BANDWIDTH_LIMIT,
    ThreadPause => thread_pause::THREAD_PAUSE,
    DeviceClone => device_clone::DEVICE_CLONE,
}

/// Returns whether `scenario` asks for faults of `kind`.
pub fn is_fault_stated(scenario: &Scenario, kind: FaultKind) -> bool {
    (get_fault_generator(kind).is_stated)(scenario)
}

impl Generator<'_> {
    /// Adds the faults that are laid out in session time.
    pub(super) fn add_session_faults(&mut self) {
        self.add_network_conditions();
        self.add_storage_conditions();
        for add_steps in FAULT_GENERATORS
            .iter()
            .filter_map(|fault| fault.add_initial_steps)
        {
            add_steps(self);
        }
        let unpaired = self.add_fault_pairs();
        for add_steps in FAULT_GENERATORS
            .iter()
            .filter_map(|fault| fault.add_aimed_steps)
        {
            add_steps(self, &unpaired);
        }
    }
}
