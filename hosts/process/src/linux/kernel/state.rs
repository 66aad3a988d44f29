//! The tables of one node's kernel.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::rc::{Rc, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use syncsim_core::engine::file_system::FileHandle;
use syncsim_core::engine::stream::StreamId;
use syncsim_core::engine::{FileId, TimerId};
use syncsim_core::index::DeviceIndex;
use syncsim_core::random::RandomKey;

use super::clock::{Boot, Deadline};
use super::description::{Description, DescriptionId, Object, UnusedReports};
use super::id_map::IdMap;
use super::loading::Templates;
use super::lock_wait::LockWaits;
use super::missing_file::MissingFiles;
use super::process::{Process, Zombie};
use super::thread::{Thread, WaitKey};
use crate::linux::driver::DriverOutput;
use crate::linux::image::Image;
use crate::linux::machine::shared_object::SharedObject;
use crate::linux::output::OutputLog;

/// The memory that a guest sees.
pub const MEMORY_BYTES: u64 = 4 << 30;

/// The pages of the files that have shared mappings. All processes of a device use the same ones.
pub type MappedFiles = RefCell<BTreeMap<(DeviceIndex, FileId), Weak<SharedObject>>>;

/// What a node's kernel knows from its start.
pub struct NodeSettings {
    pub image: Rc<Image>,
    pub templates: Rc<Templates>,
    pub mapped_files: Rc<MappedFiles>,
    pub lock_waits: Rc<LockWaits>,
    pub device: DeviceIndex,
    /// Each running node of the device has a reference to it.
    pub device_token: Rc<()>,
    pub host_name: String,
    pub address: IpAddr,
    /// The names of the backend's services in the plan. An only service may have none.
    pub service_names: Vec<String>,
    /// Further names of the main service.
    pub host_names: Vec<String>,
    /// When a write on a silently broken connection fails, unless the socket has `TCP_USER_TIMEOUT`.
    pub send_timeout: Duration,
    /// See `BuildStep::output_path`.
    pub output_path: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimerOwner {
    /// The timeout of this thread's call, or the end of its pause.
    Thread(u32),
    /// A process, and a key of its `signal_timers`.
    Process(u32, i32),
    Description(DescriptionId),
    /// The end of a pause of the whole node.
    Pause,
}

pub struct Timer {
    pub deadline: Deadline,
    /// What traces call it.
    pub name: &'static str,
    /// The simulator's timer, and the value of `Kernel::now` at which it fires. It is set only at the
    /// end of a handler, because most timeouts are canceled before.
    pub registration: Option<(TimerId, u64)>,
}

/// How a process has ended.
pub struct Ending {
    /// As `wait4` reports it.
    pub status: i32,
    /// The stack of the thread that ended it.
    pub backtrace: Vec<syncsim::runner::SourceFrame>,
}

pub struct Kernel {
    pub settings: NodeSettings,
    pub main_process_id: u32,
    pub ending: Option<Ending>,
    /// The first crash of another process than the main one in the running handler.
    pub child_crash: Option<Ending>,
    /// The stack of the running handler's first panic in Rust code.
    pub panic_backtrace: Option<Vec<syncsim::runner::SourceFrame>>,
    /// The running handler's calls that have failed with `ENOSYS`, as on a kernel without them.
    pub absent_calls: BTreeSet<&'static str>,
    pub missing_files: Option<Box<MissingFiles>>,
    /// The thread that has run last.
    pub latest_thread_id: u32,
    /// The settings of the process IDs that have no thread, such as that of a zombie.
    pub threadless_scheduling: BTreeMap<u32, super::thread::Scheduling>,
    /// The executable and the return address of each call of `rust_panic` that belongs to `resume_unwind`.
    pub resume_sites: std::collections::BTreeSet<(String, u64)>,
    /// It lasts as long as the node.
    pub node_token: Rc<()>,
    /// The system calls since the node last had no thread that could run.
    pub busy_call_count: u64,
    /// The object and the offset of each futex in a mapped file that the running handler has woken.
    pub woken_file_futexes: BTreeSet<[u64; 2]>,
    pub boot: Boot,
    pub processes: IdMap<u32, Process>,
    pub zombies: BTreeMap<u32, Zombie>,
    pub threads: IdMap<u32, Thread>,
    pub runnable_threads: Vec<u32>,
    /// The threads that spin on memory which has not changed since they last ran.
    pub spinning_threads: Vec<u32>,
    /// The threads that a `pause_thread` step holds. They are neither runnable nor blocked.
    pub paused_threads: Vec<u32>,
    /// The steps of the scheduler since the latest pause began.
    pub paused_step_count: u32,
    /// How often a thread has been woken.
    pub wake_count: u64,
    /// The `wait_keys` of all threads, each with its threads by ascending ID.
    waiters: FxHashMap<WaitKey, SmallVec<[u32; 4]>>,
    pub descriptions: IdMap<DescriptionId, Description>,
    /// The socket of each stream of the simulated network.
    pub streams: BTreeMap<StreamId, DescriptionId>,
    pub bound_sockets: Vec<DescriptionId>,
    /// By the local address of connections in `TIME_WAIT`, and their peer if it is open on this node: the end of
    /// that state, and whether they had `SO_REUSEADDR` or `SO_REUSEPORT`.
    pub time_waits: BTreeMap<(SocketAddr, Option<DescriptionId>), (Deadline, bool)>,
    /// The handle that holds the `flock` of a description.
    pub flock_handles: BTreeMap<DescriptionId, FileHandle>,
    /// The handle through which the shared mappings of a file are written back.
    pub mapping_handles: BTreeMap<FileId, FileHandle>,
    /// The `inotify` instances.
    pub watch_queues: Vec<DescriptionId>,
    /// The path of each linked file of the disk that the node has opened.
    pub file_paths: BTreeMap<FileId, String>,
    /// It is the cookie that joins the two `inotify` events of the latest rename.
    pub rename_count: u32,
    /// The System V segments by ID, each with its key and length.
    pub segments: BTreeMap<u64, (i32, u64, Rc<SharedObject>)>,
    pub timers: BTreeMap<TimerOwner, Timer>,
    pub canceled_timers: Vec<TimerId>,
    /// No timer expires before `now` has this value.
    pub next_deadline: u64,
    /// `CLOCK_BOOTTIME` in nanoseconds. Each call advances it, so it may lead the simulator's.
    pub now: u64,
    /// What the wall clock adds to `now`, with wraparound.
    pub wall_clock_offset: u64,
    /// The part of `now` for which the device was suspended.
    pub suspended_time: u64,
    /// The time that all system calls have taken.
    pub cpu_time: u64,
    /// It is drawn anew in each handler, so that shrinking leaves unrelated choices alone.
    pub random_key: RandomKey,
    pub output: OutputLog,
    pub driver_output: DriverOutput,
    last_process_id: u32,
    last_description_id: u32,
    sequence: u64,
}

impl Kernel {
    /// `main_process_id` is the first ID that `allocate_process_id` returns.
    pub fn new(settings: NodeSettings, main_process_id: u32, boot: Boot) -> Self {
        Self {
            settings,
            main_process_id,
            ending: None,
            child_crash: None,
            panic_backtrace: None,
            absent_calls: BTreeSet::new(),
            missing_files: None,
            latest_thread_id: 0,
            threadless_scheduling: BTreeMap::new(),
            resume_sites: Default::default(),
            node_token: Rc::default(),
            busy_call_count: 0,
            woken_file_futexes: BTreeSet::new(),
            boot,
            processes: IdMap::new(),
            zombies: BTreeMap::new(),
            threads: IdMap::new(),
            runnable_threads: Vec::new(),
            spinning_threads: Vec::new(),
            paused_threads: Vec::new(),
            paused_step_count: 0,
            wake_count: 0,
            waiters: FxHashMap::default(),
            descriptions: IdMap::new(),
            streams: BTreeMap::new(),
            bound_sockets: Vec::new(),
            time_waits: BTreeMap::new(),
            flock_handles: BTreeMap::new(),
            mapping_handles: BTreeMap::new(),
            watch_queues: Vec::new(),
            file_paths: BTreeMap::new(),
            rename_count: 0,
            segments: BTreeMap::new(),
            timers: BTreeMap::new(),
            canceled_timers: Vec::new(),
            next_deadline: u64::MAX,
            now: 0,
            wall_clock_offset: 0,
            suspended_time: 0,
            cpu_time: 0,
            random_key: RandomKey::default(),
            output: OutputLog::default(),
            driver_output: DriverOutput::default(),
            last_process_id: main_process_id - 1,
            last_description_id: 0,
            sequence: 0,
        }
    }

    /// Returns the ID of a new process or thread.
    pub fn allocate_process_id(&mut self) -> u32 {
        self.last_process_id += 1;
        self.last_process_id
    }

    /// Returns 1, 2 and so on.
    pub fn allocate_sequence(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    pub fn draw_random_key(&mut self) -> RandomKey {
        self.random_key = self.random_key.derive(0);
        self.random_key.derive(1)
    }

    pub fn generate_entropy(&mut self, byte_count: usize) -> Vec<u8> {
        let key = self.draw_random_key();
        let words = (0..).flat_map(|index| key.derive(index).0.to_le_bytes());
        words.take(byte_count).collect()
    }

    /// Adds a description to which no descriptor refers yet.
    pub fn add_description(&mut self, object: Object, status_flags: i32) -> DescriptionId {
        self.last_description_id += 1;
        let id = DescriptionId(self.last_description_id);
        let description = Description {
            object,
            status_flags,
            offset: 0,
            reference_count: 0,
            watchers: Vec::new(),
            owner_id: 0,
            unused_reports: UnusedReports::default(),
        };
        self.descriptions.insert(id, description);
        id
    }

    #[inline]
    pub fn get_description(&mut self, id: DescriptionId) -> &mut Description {
        (self.descriptions.get_mut(&id)).expect("a description lasts while it is referred to")
    }

    /// Returns true if another node of the device is running.
    pub fn shares_device(&self) -> bool {
        Rc::strong_count(&self.settings.device_token) > 1
    }

    #[inline]
    pub fn get_thread(&mut self, thread_id: u32) -> &mut Thread {
        self.threads.get_mut(&thread_id).expect("the thread exists")
    }

    #[inline]
    pub fn get_process(&mut self, process_id: u32) -> &mut Process {
        (self.processes.get_mut(&process_id)).expect("the process exists")
    }

    pub fn add_thread(&mut self, thread_id: u32, thread: Thread) {
        self.threads.insert(thread_id, thread);
        self.runnable_threads.push(thread_id);
    }

    /// Makes a blocked thread execute its call again, or return `result` from it.
    pub fn wake_thread(&mut self, thread_id: u32, result: Option<i64>) {
        let thread = self.get_thread(thread_id);
        if let Some(call) = &mut thread.call
            && thread.is_blocked
            && (result.is_some() || !call.is_uninterruptible)
        {
            call.result = result;
            thread.is_blocked = false;
            thread.lock_wait = None;
            self.set_wait_keys(thread_id, []);
            self.runnable_threads.push(thread_id);
            self.wake_count += 1;
        }
    }

    /// Makes the thread runnable if it is paused. Returns false otherwise.
    pub fn resume_thread(&mut self, thread_id: u32) -> bool {
        let Some(index) = self.paused_threads.iter().position(|&id| id == thread_id) else {
            return false;
        };
        self.paused_threads.remove(index);
        self.cancel_timer(TimerOwner::Thread(thread_id));
        self.runnable_threads.push(thread_id);
        self.wake_count += 1;
        true
    }

    /// Ends all pauses early.
    pub fn resume_paused_threads(&mut self) {
        while let Some(&thread_id) = self.paused_threads.first() {
            self.resume_thread(thread_id);
        }
    }

    /// Call it when memory may have changed.
    #[inline]
    pub fn wake_spinning_threads(&mut self) {
        while let Some(thread_id) = self.spinning_threads.pop() {
            if (self.threads.get(&thread_id)).is_some_and(|thread| thread.spin_deadline.is_some()) {
                self.runnable_threads.push(thread_id);
                self.wake_count += 1;
            }
        }
    }

    /// Replaces what a thread waits for.
    pub fn set_wait_keys(&mut self, thread_id: u32, keys: impl IntoIterator<Item = WaitKey>) {
        let thread = self.threads.get_mut(&thread_id).expect("the thread exists");
        for key in thread.wait_keys.drain(..) {
            if let Entry::Occupied(mut entry) = self.waiters.entry(key) {
                entry.get_mut().retain(|other| *other != thread_id);
                if entry.get().is_empty() {
                    entry.remove();
                }
            }
        }
        for key in keys {
            let waiters = self.waiters.entry(key).or_default();
            if let Err(index) = waiters.binary_search(&thread_id) {
                waiters.insert(index, thread_id);
                thread.wait_keys.push(key);
            }
        }
    }

    /// Returns the threads that wait for `key`, by ascending ID.
    pub fn list_waiters(&self, key: WaitKey) -> impl Iterator<Item = u32> {
        self.waiters.get(&key).into_iter().flatten().copied()
    }

    /// Wakes each thread that waits for `key`. See `wake_thread`.
    pub fn wake_waiters(&mut self, key: WaitKey, result: Option<i64>) {
        for thread_id in self.waiters.get(&key).cloned().into_iter().flatten() {
            self.wake_thread(thread_id, result);
        }
    }

    pub fn cancel_timer(&mut self, owner: TimerOwner) {
        let registration = (self.timers.remove(&owner)).and_then(|timer| timer.registration);
        self.canceled_timers.extend(registration.map(|(id, _)| id));
    }
}
