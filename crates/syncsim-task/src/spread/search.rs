//! What the queues of one search on a worker share.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use syncsim_core::id::Seed;
use syncsim_farm::client::FarmClient;
use syncsim_farm::id::MachineId;
use syncsim_farm::limits::MAX_HELPER_MACHINE_COUNT;
use syncsim_farm::message::QueueOwner;
use syncsim_generator::scenario::Scenario;
use tokio::runtime::Handle;

/// A shorter search would end before its queue has repaid the leader's work for it. This is two or
/// three executions of a large seed of a linked engine, and one small candidate of any other.
const SPREADING_DELAY: Duration = Duration::from_millis(400);

/// A worker's way to the other workers.
pub struct Fleet {
    pub(super) client: FarmClient,
    pub(super) runtime: Handle,
    has_idle_worker: AtomicBool,
}

impl Fleet {
    /// The requests of `client` run on `runtime`, which another thread must drive.
    pub fn new(client: FarmClient, runtime: Handle) -> Self {
        Self {
            client,
            runtime,
            has_idle_worker: AtomicBool::new(false),
        }
    }

    /// Records what the leader has last said. A busy farm gets no request from a search.
    pub fn set_has_idle_worker(&self, has_idle_worker: bool) {
        self.has_idle_worker.store(has_idle_worker, Relaxed);
    }
}

/// The machines whose results one search has used. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct HelperMachines(Arc<Mutex<BTreeSet<MachineId>>>);

impl HelperMachines {
    /// Returns false if a record has no room for `machine`, whose results must then stay unused.
    pub fn add_machine(&self, machine: MachineId) -> bool {
        let mut machines = self.lock_machines();
        // One entry is left for this machine, in case another continues from its saved state.
        if machines.len() + 1 < MAX_HELPER_MACHINE_COUNT {
            machines.insert(machine);
        }
        machines.contains(&machine)
    }

    /// For a search that starts over, or from a saved state that rests on `machines`.
    pub fn replace_machines(&self, machines: BTreeSet<MachineId>) {
        *self.lock_machines() = machines;
    }

    pub fn list_machines(&self) -> Vec<MachineId> {
        Vec::from_iter(self.lock_machines().iter().copied())
    }

    fn lock_machines(&self) -> MutexGuard<'_, BTreeSet<MachineId>> {
        self.0.lock().expect("no holder panics")
    }
}

/// The search of one lease, whose candidates derive from one seed's plan.
#[derive(Clone)]
pub struct LeasedSearch {
    pub fleet: Arc<Fleet>,
    pub owner: QueueOwner,
    pub scenario: Arc<Scenario>,
    pub seed: Seed,
    pub helpers: HelperMachines,
    pub started_at: Instant,
}

impl LeasedSearch {
    pub(super) fn may_open_queue(&self) -> bool {
        self.fleet.has_idle_worker.load(Relaxed) && self.started_at.elapsed() >= SPREADING_DELAY
    }
}
