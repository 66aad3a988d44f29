//! Injects faults. At most a minority of the disks has lost data at any time; every other fault may
//! hit all nodes at once.

use std::sync::Arc;
use std::time::Duration;

use syncsim_farm::message::NodeRole;
use tokio::time::{Instant, sleep};

use crate::Defect;
use crate::cluster::{DiskChange, Machine};
use crate::disk::{DiskFault, DiskImage};
use crate::worker::WorkerPool;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    PowerLoss,
    PowerLossInWrite,
    PowerLossOfAll,
    EmptyDisk,
    OldDisk,
    FlippedBit,
    FullDisk,
    SlowDisk,
    Pause,
    ClockJump,
    Partition,
    OneWayPartition,
    /// A node is cut off and replaced, but keeps running.
    Replacement,
    /// A node is replaced at a new address. Its old machine keeps running, or returns later.
    NewAddress,
    /// The same, while another node loses power and so has to recover.
    NewAddressDuringRecovery,
    MessageLoss,
    WorkerKill,
    WorkerPause,
}

const FAULTS: [Fault; 19] = [
    Fault::Kill,
    Fault::PowerLoss,
    Fault::PowerLossInWrite,
    Fault::PowerLossOfAll,
    Fault::EmptyDisk,
    Fault::OldDisk,
    Fault::FlippedBit,
    Fault::FullDisk,
    Fault::SlowDisk,
    Fault::Pause,
    Fault::ClockJump,
    Fault::Partition,
    Fault::OneWayPartition,
    Fault::Replacement,
    Fault::NewAddress,
    Fault::NewAddressDuringRecovery,
    Fault::MessageLoss,
    Fault::WorkerKill,
    Fault::WorkerPause,
];

pub struct FaultInjector {
    world: World,
    /// The current machine of each store ID.
    pub machines: Vec<Arc<Machine>>,
    replaced_machines: Vec<Arc<Machine>>,
    /// Earlier images of each node's disk.
    backups: Vec<Vec<DiskImage>>,
    pub workers: WorkerPool,
}

impl FaultInjector {
    pub fn start_farm(world: &World) -> Self {
        let start = |store_id| Machine::start(world, store_id, None);
        Self {
            world: world.clone(),
            machines: (1..=world.store_count).map(start).collect(),
            replaced_machines: Vec::new(),
            backups: vec![Vec::new(); world.store_count as usize],
            workers: WorkerPool::start(world),
        }
    }

    /// Injects a random subset of the fault kinds for `duration`, and then repairs everything.
    pub async fn inject_faults(&mut self, duration: Duration) {
        let random = self.world.random.clone();
        let mut faults: Vec<Fault> = FAULTS
            .into_iter()
            .filter(|_| random.draw_bool(40))
            .collect();
        faults.push(random.choose(&[Fault::EmptyDisk, Fault::OldDisk, Fault::PowerLossOfAll]));
        faults.push(Fault::Partition);
        let max_gap_millis = random.choose(&[500, 1500, 4000]);
        let end = Instant::now() + duration;
        while Instant::now() < end {
            // Faults often come in bursts, so that they hit the recovery from the previous one.
            sleep(random.draw_millis(0..=random.choose(&[30, max_gap_millis, max_gap_millis])))
                .await;
            self.observe_machines();
            if random.draw_bool(25) {
                self.heal_network();
            } else {
                self.inject_fault(random.choose(&faults));
            }
        }
        self.heal_network();
        for machine in &self.replaced_machines {
            machine.stop_node(DiskChange::None, Duration::ZERO);
        }
        // Now and then every disk stays slow, and the farm must still finish.
        let slow_until = random
            .draw_bool(5)
            .then(|| end + Duration::from_secs(86_400));
        for machine in &self.machines {
            machine.disk.lock().unwrap().slow_until = slow_until;
        }
    }

    pub fn describe_timeout(&self, symptom: &str) -> String {
        let nodes = self.machines.iter().map(|machine| machine.get_node());
        let statuses: Vec<_> = nodes.map(|node| Some(node?.get_node_status())).collect();
        format!("after the last fault, {symptom}: {statuses:?}")
    }

    fn observe_machines(&mut self) {
        for (machine, backups) in self.machines.iter().zip(&mut self.backups) {
            let mut disk = machine.disk.lock().unwrap();
            disk.ignores_sync = self.world.defect == Some(Defect::SkipFsync);
            let image = self.world.random.draw_bool(25).then(|| disk.image.clone());
            drop(disk);
            // A damaged backup would be a second fault at its restore.
            backups.extend(image.filter(|_| !machine.is_degraded()));
        }
    }

    fn heal_network(&self) {
        let mut network = self.world.network.lock_state();
        network.blocked_links.clear();
        network.loss_percent = 0;
    }

    /// Prefers the leader and recovering nodes.
    fn choose_machine(&self) -> Arc<Machine> {
        let random = &self.world.random;
        let role = random.choose(&[NodeRole::Leader, NodeRole::Follower, NodeRole::Recovering]);
        let mut candidates = self.machines.clone();
        if candidates.iter().any(|machine| machine.get_role() == role) {
            candidates.retain(|machine| machine.get_role() == role);
        }
        random.choose(&candidates)
    }

    fn may_lose_disk(&self, machine: &Machine) -> bool {
        let others = self
            .machines
            .iter()
            .filter(|other| other.host != machine.host);
        (others.filter(|other| other.is_degraded()).count() as u64) < self.world.store_count / 2
    }

    fn inject_fault(&mut self, fault: Fault) {
        let machine = self.choose_machine();
        let random = self.world.random.clone();
        let loses_disk = matches!(
            fault,
            Fault::EmptyDisk
                | Fault::OldDisk
                | Fault::FlippedBit
                | Fault::Replacement
                | Fault::NewAddress
                | Fault::NewAddressDuringRecovery
        );
        if loses_disk && !self.may_lose_disk(&machine) {
            return;
        }
        tracing::info!("injecting {fault:?} (store node {})", machine.store_id);
        self.world.history.count_event(format!("{fault:?}"));
        let duration = random.draw_millis(0..=random.choose(&[50, 1000, 4000]));
        let schedule_disk_fault = |fault| {
            machine.disk.lock().unwrap().scheduled_fault = Some((fault, random.draw_in(0..=60)));
        };
        match fault {
            Fault::Kill => machine.stop_node(DiskChange::None, duration),
            Fault::PowerLoss => machine.stop_node(DiskChange::PowerLoss, duration),
            Fault::PowerLossInWrite if machine.get_node().is_some() => {
                machine.lock_state().disk_change = DiskChange::PowerLoss;
                schedule_disk_fault(DiskFault::Crash);
            }
            Fault::PowerLossInWrite => {}
            Fault::PowerLossOfAll => {
                for machine in &self.machines {
                    machine.stop_node(DiskChange::PowerLoss, random.draw_millis(0..=1000));
                }
            }
            Fault::EmptyDisk => {
                machine.stop_node(DiskChange::Replace(DiskImage::default()), duration)
            }
            Fault::OldDisk => {
                machine.stop_node(DiskChange::Replace(self.choose_backup(&machine)), duration)
            }
            Fault::FlippedBit => machine.stop_node(DiskChange::FlipBit, duration),
            Fault::FullDisk => schedule_disk_fault(DiskFault::Full),
            Fault::SlowDisk => {
                machine.disk.lock().unwrap().slow_until = Some(Instant::now() + 2 * duration)
            }
            Fault::Pause => machine
                .lock_state()
                .process
                .iter()
                .for_each(|host| host.pause(duration)),
            Fault::ClockJump => {
                machine.lock_state().clock_offset_millis =
                    random.draw_in(0..=1 << 36) as i64 - (1 << 35)
            }
            Fault::Partition => self.partition_network(false),
            Fault::OneWayPartition => self.partition_network(true),
            // Two processes that both recover under one ID would take turns losing a disk.
            Fault::Replacement if machine.get_role() == NodeRole::Recovering => {}
            Fault::Replacement => self.replace_machine(machine),
            Fault::NewAddress => {
                match random.draw_bool(50) {
                    true => machine.stop_node(DiskChange::PowerLoss, 2 * duration),
                    false => self.partition_network(false),
                }
                self.replace_at_new_address(machine);
            }
            Fault::NewAddressDuringRecovery => {
                let mut others = self.machines.clone();
                others.retain(|other| other.host != machine.host);
                random
                    .choose(&others)
                    .stop_node(DiskChange::PowerLoss, Duration::ZERO);
                machine.stop_node(DiskChange::PowerLoss, duration);
                self.replace_at_new_address(machine);
            }
            Fault::MessageLoss => {
                self.world.network.lock_state().loss_percent = random.choose(&[2, 10, 25])
            }
            Fault::WorkerKill => self.workers.restart_worker(),
            Fault::WorkerPause => self.workers.pause_worker(3 * duration),
        }
    }

    fn choose_backup(&self, machine: &Machine) -> DiskImage {
        match &self.backups[machine.store_id as usize - 1][..] {
            [] => DiskImage::default(),
            backups => self.world.random.choose(backups),
        }
    }

    /// Splits the hosts into two or three sides. Some hosts are on no side and reach all.
    fn partition_network(&self, is_one_way: bool) {
        let random = &self.world.random;
        let side_count = random.choose(&[2, 2, 3]);
        let store_hosts: Vec<_> = self
            .machines
            .iter()
            .chain(&self.replaced_machines)
            .map(|node| node.host)
            .collect();
        let mut sides = Vec::new();
        for host in self.world.list_hosts() {
            if random.draw_bool(if store_hosts.contains(&host) { 90 } else { 30 }) {
                sides.push((host, random.draw_in(1..=side_count)));
            }
        }
        let links = &mut self.world.network.lock_state().blocked_links;
        links.clear();
        for &(sender, sender_side) in &sides {
            let is_blocked = |side| sender_side < side || (sender_side > side && !is_one_way);
            let receivers = sides.iter().filter(|&&(_, side)| is_blocked(side));
            links.extend(receivers.map(|&(receiver, _)| (sender, receiver)));
        }
    }

    fn replace_at_new_address(&mut self, machine: Arc<Machine>) {
        self.machines[machine.store_id as usize - 1] = machine.replace_at_new_address(&self.world);
        self.replaced_machines.push(machine);
    }

    fn replace_machine(&mut self, machine: Arc<Machine>) {
        machine.lock_state().is_replaced = true;
        let image = self.choose_backup(&machine);
        let replacement = machine.start_copy(&self.world, image);
        self.machines[machine.store_id as usize - 1] = replacement;
        self.replaced_machines.push(machine);
        self.partition_network(false);
    }
}
