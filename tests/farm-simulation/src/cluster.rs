//! The store machines: each has a disk and a supervisor that restarts its node.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use syncsim_farm::config::{AdmissionConfig, SchedulerConfig};
use syncsim_farm::id::StoreId;
use syncsim_farm::message::NodeRole;
use syncsim_farm::registry::FIRST_GENERATION;
use syncsim_store::{Node, NodeIdentity, NodeOptions, Settings, StoreError, initialize_disk};
use tokio::time::{Instant, sleep};

use crate::Defect;
use crate::disk::{DiskImage, DiskState, MemoryDisk};
use crate::network::{PeerEndpoint, Server};
use crate::process::{Host, Process};
use crate::registry::StoreKey;
use crate::world::{CLUSTER_ID, World};

/// How long a service manager waits before it starts a replaced machine's node again.
const REPLACED_RESTART_DELAY: Duration = Duration::from_secs(2);
const REJOIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// What happens to a machine's disk between the end of its process and the next start.
#[derive(Clone, Debug, Default)]
pub enum DiskChange {
    #[default]
    None,
    PowerLoss,
    Replace(DiskImage),
    FlipBit,
}

#[derive(Default)]
pub struct MachineState {
    pub process: Option<Process>,
    pub node: Option<Arc<Node>>,
    pub disk_change: DiskChange,
    pub downtime: Duration,
    /// Whether the disk has lost data since the node last completed a recovery.
    has_lost_data: bool,
    /// Whether the disk may have a flipped bit that the node has not noticed yet.
    has_flipped_bit: bool,
    /// Whether another machine has taken over the store ID.
    pub is_replaced: bool,
    /// The machine with the next generation. This one is still restarted.
    successor: Option<Arc<Machine>>,
    pub clock_offset_millis: i64,
}

pub struct Machine {
    pub store_id: StoreId,
    pub generation: u64,
    pub host: Host,
    pub disk: Arc<Mutex<DiskState>>,
    state: Mutex<MachineState>,
}

impl Machine {
    /// Starts a machine on a new host. Without an image, it is a node of a new farm.
    pub fn start(world: &World, store_id: StoreId, image: Option<DiskImage>) -> Arc<Self> {
        Self::start_generation(world, store_id, FIRST_GENERATION, image)
    }

    /// Starts a machine with a copy of this one's key, at the same address.
    pub fn start_copy(&self, world: &World, image: DiskImage) -> Arc<Self> {
        let copy = Self::start_generation(world, self.store_id, self.generation, Some(image));
        world
            .network
            .lock_state()
            .registry
            .exchange_between(self.host, copy.host);
        copy
    }

    /// Does what `syncsim farm replace-node` and the operator do. The command reaches only some hosts.
    pub fn replace_at_new_address(&self, world: &World) -> Arc<Self> {
        let key = world
            .network
            .lock_state()
            .registry
            .replace_store(self.store_id);
        let successor = Self::start_generation(
            world,
            key.store_id,
            key.generation,
            Some(DiskImage::default()),
        );
        self.lock_state().successor = Some(successor.clone());
        let mut network = world.network.lock_state();
        let mut hosts: Vec<_> = network.servers.keys().copied().collect();
        hosts.retain(|&host| host != self.host && world.random.draw_bool(50));
        for host in hosts.into_iter().chain([successor.host]) {
            network.registry.publish_to(host);
        }
        successor
    }

    fn start_generation(
        world: &World,
        store_id: StoreId,
        generation: u64,
        image: Option<DiskImage>,
    ) -> Arc<Self> {
        let machine = Arc::new(Self {
            store_id,
            generation,
            host: world.allocate_host(),
            disk: Arc::default(),
            state: Mutex::default(),
        });
        match image {
            Some(image) => {
                machine.disk.lock().unwrap().image = image;
                machine.lock_state().has_lost_data = true;
            }
            None => {
                let disk = machine.open_disk(world, Process::new(machine.host));
                initialize_disk(&disk, machine.get_identity(world)).expect("the disk is empty");
            }
        }
        tokio::spawn(machine.clone().supervise_node(world.clone()));
        machine
    }

    pub fn lock_state(&self) -> MutexGuard<'_, MachineState> {
        self.state.lock().unwrap()
    }

    pub fn get_node(&self) -> Option<Arc<Node>> {
        let state = self.lock_state();
        let is_running = state.process.as_ref().is_some_and(Process::is_running);
        state.node.clone().filter(|_| is_running)
    }

    pub fn get_role(&self) -> NodeRole {
        (self.get_node()).map_or(NodeRole::Recovering, |node| node.get_node_status().role)
    }

    /// Returns whether the machine counts against the number of disks that may be lost at once.
    pub fn is_degraded(&self) -> bool {
        let has_recovered = self.get_role() != NodeRole::Recovering;
        let mut state = self.lock_state();
        state.has_lost_data &= !has_recovered;
        state.has_lost_data
            || state.has_flipped_bit
            || matches!(
                state.disk_change,
                DiskChange::Replace(_) | DiskChange::FlipBit
            )
    }

    /// Ends the process. A change that is already pending stays, unless this one replaces the disk.
    pub fn stop_node(&self, disk_change: DiskChange, downtime: Duration) {
        let mut state = self.lock_state();
        let is_pending = matches!(
            state.disk_change,
            DiskChange::Replace(_) | DiskChange::FlipBit
        );
        if !is_pending {
            state.disk_change = disk_change;
        }
        state.downtime = downtime;
        state.process.iter().for_each(Process::kill);
    }

    fn get_identity(&self, world: &World) -> NodeIdentity {
        NodeIdentity {
            cluster_id: CLUSTER_ID,
            node_id: self.store_id,
            node_count: world.store_count,
        }
    }

    fn open_disk(&self, world: &World, process: Process) -> MemoryDisk {
        MemoryDisk {
            state: self.disk.clone(),
            process,
            random: world.random.clone(),
        }
    }

    async fn supervise_node(self: Arc<Self>, world: World) {
        loop {
            let process = Process::new(self.host);
            self.lock_state().process = Some(process.clone());
            let result = self.run_node(&world, &process).await;
            if let Err(error) = result
                && process.is_running()
            {
                self.handle_error(&world, error);
            }
            process.kill();
            self.lock_state().node = None;
            world.network.lock_state().servers.remove(&self.host);
            let downtime = std::mem::take(&mut self.lock_state().downtime);
            sleep(downtime + world.random.draw_millis(1..=100)).await;
            if self.lock_state().is_replaced {
                return;
            }
            self.change_disk(&world);
        }
    }

    async fn run_node(
        self: &Arc<Self>,
        world: &World,
        process: &Process,
    ) -> Result<(), StoreError> {
        // The machine holds the node, so a strong reference would keep both after the run.
        let machine = Arc::downgrade(self);
        let start = world.start;
        let read_wall_clock = move || {
            let elapsed_millis = (Instant::now() - start).as_millis() as u64;
            let offset_millis = machine
                .upgrade()
                .map_or(0, |node| node.lock_state().clock_offset_millis);
            ((1 << 40) + elapsed_millis).strict_add_signed(offset_millis)
        };
        let key = StoreKey {
            store_id: self.store_id,
            generation: self.generation,
        };
        let options = NodeOptions {
            identity: self.get_identity(world),
            generation: match world.defect {
                Some(Defect::SkipGenerationCheck) => FIRST_GENERATION,
                _ => self.generation,
            },
            admission: AdmissionConfig::default(),
            scheduler: SchedulerConfig::default(),
            retention: world.get_retention_policy(),
            settings: draw_settings(world),
            disk: Arc::new(self.open_disk(world, process.clone())),
            transport: Arc::new(PeerEndpoint {
                network: world.network.clone(),
                process: process.clone(),
                key,
            }),
            wall_clock: Arc::new(read_wall_clock),
            random_seed: world.random.draw_u64(),
            raft_runtime: tokio::runtime::Handle::current(),
        };
        let node = Node::open(options).await?;
        let server = Server {
            key,
            process: process.clone(),
            node: node.clone(),
        };
        world.network.lock_state().servers.insert(self.host, server);
        self.lock_state().node = Some(node.clone());
        let result = tokio::select! {
            biased;
            result = node.run(process.wait_for_end()) => result,
            never = self.watch_for_rejoin(world) => match never {},
        };
        (world.history).add_to_count("snapshot_download", node.count_snapshot_downloads());
        result
    }

    /// Reports a violation if the node completes a recovery that began after that of its successor.
    async fn watch_for_rejoin(&self, world: &World) -> Infallible {
        let successor = self.lock_state().successor.clone();
        if successor.is_some_and(|successor| successor.get_role() != NodeRole::Recovering) {
            world.history.count_event("replaced_machine_start");
            while self.get_role() == NodeRole::Recovering {
                sleep(REJOIN_CHECK_INTERVAL).await;
            }
            let store_id = self.store_id;
            (world.history).report_violation(format!(
                "the replaced machine of store node {store_id} has rejoined"
            ));
        }
        std::future::pending().await
    }

    /// Does what the error message asks an operator to do, if the error has an injected cause.
    fn handle_error(&self, world: &World, error: StoreError) {
        let mut state = self.lock_state();
        let disk = self.disk.lock().unwrap();
        let event = match error {
            StoreError::Superseded { .. } => "superseded_stop",
            StoreError::Replaced { .. } if state.successor.is_some() || state.is_replaced => {
                state.downtime = REPLACED_RESTART_DELAY;
                "replaced_stop"
            }
            StoreError::DiskFull(_) | StoreError::DiskFailed(_)
                if disk.scheduled_fault.is_some() =>
            {
                "full_disk_stop"
            }
            StoreError::Corrupt(_) | StoreError::Config(_)
                if state.has_flipped_bit || disk.ignores_sync =>
            {
                state.disk_change = DiskChange::Replace(DiskImage::default());
                "corruption_stop"
            }
            error => {
                let store_id = self.store_id;
                return world
                    .history
                    .report_violation(format!("store node {store_id} stopped: {error}"));
            }
        };
        world.history.count_event(event);
    }

    fn change_disk(&self, world: &World) {
        let mut state = self.lock_state();
        let mut disk = self.disk.lock().unwrap();
        disk.scheduled_fault = None;
        match std::mem::take(&mut state.disk_change) {
            DiskChange::None => {}
            DiskChange::PowerLoss => disk.image.lose_power(&world.random),
            DiskChange::Replace(image) => {
                (disk.image, state.has_lost_data, state.has_flipped_bit) = (image, true, false);
            }
            DiskChange::FlipBit => {
                disk.image.flip_bit(&world.random);
                state.has_flipped_bit = true;
            }
        }
    }
}

/// Small sizes make checkpoints, purges, snapshots and reads from the log file frequent.
fn draw_settings(world: &World) -> Settings {
    let random = &world.random;
    Settings {
        checkpoint_interval: random.draw_millis(200..=5000),
        checkpoint_bytes: random.choose(&[512, 1 << 20]),
        retained_log_bytes: random.choose(&[0, 64, 2048, 1 << 20]),
        log_cache_bytes: random.choose(&[0, 1024, 1 << 20]),
        state_cache_bytes: 1 << 20,
        snapshot_chunk_bytes: random.choose(&[1024, 1 << 20]),
        // With a policy, an expiry takes several commands, between which faults can fall.
        max_removal_count: match world.get_retention_policy() {
            Some(_) => 8,
            None => Settings::default().max_removal_count,
        },
        min_reclaimed_bytes: 1,
        follows_orderly_stop: false,
        election_timeout: world.election_timeout,
        wall_clock: std::time::SystemTime::now,
        #[cfg(feature = "defects")]
        defect: world.defect.and_then(crate::Defect::to_store_defect),
    }
}
