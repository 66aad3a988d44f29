//! Counting how often each timer of each process sends or writes.
//!
//! All endless activity passes through a timer, so timers are counted instead of messages. A poll is
//! then one firing, however many round trips, notebooks and peers it involves.

use crate::observation::TimerFiring;
use std::cmp::Reverse;
use std::rc::Rc;

use crate::contract::{Check, NodeContracts};
use crate::execution::checkers::oracle::settlement::TimerActivity;
use crate::id::NodeId;
use crate::index::{DeviceIndex, IndexedVec, ProcessIndex};
use crate::plan::Plan;
use crate::process_table::ProcessTable;
use crate::time::{VirtualDuration, VirtualTime};

/// Only a window of this length can show that the activity is within the budget.
pub(in crate::execution) const MIN_WINDOW: VirtualDuration = VirtualDuration::from_secs(30);
const MINUTE: VirtualDuration = VirtualDuration::from_secs(60);
/// Polling gets this multiple of the budget.
const POLLING_FACTOR: u64 = 10;
/// A timer with a delay below about 8 ms only yields, often several times for one poll.
const MAX_YIELD_MAGNITUDE: u8 = 13;
const YIELDS_PER_POLL: u64 = 4;
/// A loop through a timer with a delay below about 66 ms is no poll.
const MAX_LOOP_MAGNITUDE: u8 = 16;
/// An engine may poll for each item with a timer whose delay is about 0.5 s or more.
const MIN_ITEM_POLL_MAGNITUDE: u8 = 20;
/// A timer with a delay of about 17 s or more is slow. An engine may refresh or expire each item
/// that way, and most events of a large plan are such heartbeats.
pub(super) const MIN_SLOW_MAGNITUDE: u8 = 25;
/// With this budget, an edit may start endless writes only on a slow timer. Each doubling of it
/// halves that delay.
const SLOW_WRITE_BUDGET: u64 = 90;
/// A timer that is active this often before the first edit is taken for a poll until settlement.
const EARLY_POLL_COUNT: u64 = 8;
/// The firings in one window that are admitted beyond the budget.
const SLACK_COUNT: u64 = 5;
const FIRINGS_PER_EDIT: u64 = 4;

/// The timers of the backend, or of all clients of one kind, with one name and similar delays.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct TimerClass {
    is_backend: bool,
    client_kind_index: Option<u8>,
    name: &'static str,
    delay_magnitude: u8,
}

/// Why a timer's activity is suspect, from the weakest reason to the strongest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Excess {
    /// It is above the budget without any sign of an edit, or an edit has started endless writes
    /// within the budget. It costs an execution no more than gossip.
    Unexplained,
    /// It is above the budget, and descends from an edit or leads to writes. It may still be a poll.
    AboveBudget,
    /// No poll may be this fast.
    AbovePollingBudget,
}

/// A timer whose activity in one window is suspect.
#[derive(Clone, Copy)]
pub(crate) struct Overload {
    pub(in crate::execution) class: TimerClass,
    pub(in crate::execution) excess: Excess,
    /// Whether messages and short timers cause each other.
    pub(in crate::execution) is_loop: bool,
    pub(in crate::execution) activity: TimerActivity,
    pub(in crate::execution) window_end: VirtualTime,
    pub(in crate::execution) process: ProcessIndex,
    /// Whether another client of this version, with all notebooks of this one, has less than half of
    /// its activity.
    pub(in crate::execution) has_quiet_peer: bool,
    /// Whether this is a resend that gave up, long after the timeout.
    pub(in crate::execution) has_ended: bool,
}

/// The timers of one process with one name and similar delays.
struct TimerLoad {
    name: &'static str,
    delay_magnitude: u8,
    firing_count: u64,
    /// The firings whose causal path starts at an edit.
    edit_firing_count: u64,
    /// The firings in one causal loop that is faster than the budget. No number of notebooks or
    /// peers excuses those.
    loop_firing_count: u64,
    edit_loop_firing_count: u64,
}

#[derive(Default)]
struct ProcessLoad {
    is_backend: bool,
    client_kind_index: Option<u8>,
    /// Whether its contract has the check `endless_activity`.
    is_checked: bool,
    /// Its contract's `idle_budget`.
    firings_per_minute: u64,
    timers: Vec<TimerLoad>,
    /// For the backend, the sum over all clients.
    notebook_count: u64,
    /// The other members of a client's notebooks, counted once for each notebook.
    peer_count: u64,
    /// The disk's number of changes at the start of the window.
    initial_change_count: u64,
}

/// The activity in the current window.
pub(crate) struct TimerMeter {
    /// They start no probe. Settlement still judges them.
    pub(in crate::execution) polling_timers: Vec<TimerClass>,
    window_start: VirtualTime,
    initial_edit_count: usize,
    processes: IndexedVec<ProcessIndex, ProcessLoad>,
}

impl TimerMeter {
    pub(in crate::execution) fn new(
        plan: &Plan,
        contracts: &NodeContracts,
        table: &ProcessTable,
    ) -> Self {
        let mut member_counts = std::collections::BTreeMap::<_, u64>::new();
        for &notebook in plan.clients.iter().flat_map(|client| &client.notebooks) {
            *member_counts.entry(notebook).or_default() += 1;
        }
        let membership_count = member_counts.values().sum();
        let implicit_member = plan.find_implicit_member();
        let processes = table.rows.map(|row| {
            let contract = contracts.get_contract(row.node);
            let mut load = ProcessLoad {
                client_kind_index: contracts.find_kind_index(row.node).map(|index| index as u8),
                is_checked: contract.is_check_enabled(Check::EndlessActivity),
                firings_per_minute: contract.idle_budget.into(),
                ..ProcessLoad::default()
            };
            match row.node {
                NodeId::Backend => {
                    load.is_backend = true;
                    load.notebook_count = membership_count;
                }
                NodeId::Client(client) if Some(client) == implicit_member => {
                    load.notebook_count = member_counts.len() as u64;
                }
                NodeId::Client(client) => {
                    let client = plan.find_client(client);
                    for notebook in client.iter().flat_map(|client| &client.notebooks) {
                        load.notebook_count += 1;
                        load.peer_count += member_counts[notebook] - 1;
                    }
                }
            }
            load
        });
        Self {
            polling_timers: Vec::new(),
            window_start: VirtualTime::default(),
            initial_edit_count: 0,
            processes,
        }
    }

    /// Returns the shortest period of a poll that the budget admits for one notebook.
    pub(super) fn get_min_polling_interval(&self, process: ProcessIndex) -> VirtualDuration {
        let firings_per_minute = self.processes[process].firings_per_minute;
        VirtualDuration(MINUTE.0 / (POLLING_FACTOR * firings_per_minute).max(1))
    }

    pub(super) fn is_checked(&self, process: ProcessIndex) -> bool {
        self.processes[process].is_checked
    }

    pub(super) fn get_notebook_count(&self, process: ProcessIndex) -> u64 {
        self.processes[process].notebook_count.max(1)
    }

    /// The backend's budget is for each membership, so its firing counts once for each peer.
    #[inline(never)]
    pub(in crate::execution) fn record_timer(&mut self, timer: TimerFiring, has_edit: bool) {
        let process = &mut self.processes[timer.process];
        let count = match process.is_backend {
            true => timer.peer_count.max(1).into(),
            false => 1,
        };
        let loads = &mut process.timers;
        let is_same = |load: &TimerLoad| {
            load.delay_magnitude == timer.delay_magnitude
                && (std::ptr::eq(load.name, timer.name) || load.name == timer.name)
        };
        let index = loads.iter().position(is_same).unwrap_or_else(|| {
            loads.push(TimerLoad {
                name: timer.name,
                delay_magnitude: timer.delay_magnitude,
                firing_count: 0,
                edit_firing_count: 0,
                loop_firing_count: 0,
                edit_loop_firing_count: 0,
            });
            loads.len() - 1
        });
        let load = &mut loads[index];
        let TimerFiring {
            is_from_edit,
            is_in_loop,
            ..
        } = timer;
        load.firing_count += count;
        load.edit_firing_count += count * u64::from(is_from_edit);
        load.loop_firing_count += u64::from(is_in_loop);
        load.edit_loop_firing_count += u64::from(is_in_loop && is_from_edit);
        if !has_edit && load.firing_count >= EARLY_POLL_COUNT {
            let class = process.timers[index].get_class(process);
            if !self.polling_timers.contains(&class) {
                self.polling_timers.push(class);
            }
        }
    }
}

impl TimerLoad {
    fn get_class(&self, process: &ProcessLoad) -> TimerClass {
        TimerClass {
            is_backend: process.is_backend,
            client_kind_index: process.client_kind_index,
            name: self.name,
            delay_magnitude: self.delay_magnitude,
        }
    }

    /// Returns the limits, the strongest first: a count of firings, and the multiple of the budget
    /// that it may reach.
    fn list_limits(
        &self,
        process: &ProcessLoad,
        is_writing: bool,
        item_poll_count: u64,
    ) -> [(Excess, u64, u64); 6] {
        let strict_multiple = process.notebook_count.max(1);
        let polling_multiple = POLLING_FACTOR * strict_multiple;
        let is_yield = self.delay_magnitude <= MAX_YIELD_MAGNITUDE;
        let loop_count = match is_writing {
            true => self.loop_firing_count,
            false => self.edit_loop_firing_count,
        };
        let is_short = !is_yield && self.delay_magnitude <= MAX_LOOP_MAGNITUDE;
        let short_loop_count = if is_short { loop_count } else { 0 };
        let (max_multiple, base_multiple) = match is_yield {
            true => (YIELDS_PER_POLL * polling_multiple, polling_multiple),
            false => (polling_multiple, strict_multiple),
        };
        let gossip_multiple = match is_writing {
            // A client may store what each of its peers gossips.
            true => process.peer_count.clamp(base_multiple, polling_multiple),
            false => polling_multiple,
        };
        // A control run decides whether timers that may be one poll for each item are that.
        let unexplained_count = match self.firing_count <= item_poll_count {
            true => 0,
            false => self.firing_count,
        };
        [
            (Excess::AbovePollingBudget, unexplained_count, max_multiple),
            (Excess::AbovePollingBudget, short_loop_count, POLLING_FACTOR),
            (Excess::AboveBudget, loop_count, 1),
            (Excess::AboveBudget, self.edit_firing_count, base_multiple),
            (Excess::AboveBudget, self.firing_count, gossip_multiple),
            (Excess::Unexplained, self.firing_count, base_multiple),
        ]
    }

    /// Returns how often `item_count` periodic timers of this delay can fire in `window`, or 0 if the
    /// delay is too short for a poll of each item.
    fn count_item_polls(&self, item_count: u64, window: VirtualDuration) -> u64 {
        if self.delay_magnitude < MIN_ITEM_POLL_MAGNITUDE {
            return 0;
        }
        item_count.saturating_mul((window.0 >> (self.delay_magnitude - 1)) + 1)
    }

    /// Returns true if the timer descends from an edit and was active throughout `window`, with a
    /// delay that is too short for endless writes under a budget of `firings_per_minute`.
    fn is_continuous(&self, window: VirtualDuration, firings_per_minute: u64) -> bool {
        let doubling_count = (firings_per_minute / SLOW_WRITE_BUDGET).max(1).ilog2();
        u32::from(self.delay_magnitude) + doubling_count < u32::from(MIN_SLOW_MAGNITUDE)
            && (self.edit_firing_count + 1) << self.delay_magnitude >= window.0
            && self.edit_firing_count > 0
    }
}

/// What the meter reads of the world at the ends of a window.
pub(crate) struct Reading {
    pub(in crate::execution) now: VirtualTime,
    pub(in crate::execution) edit_count: usize,
    pub(in crate::execution) table: Rc<ProcessTable>,
    pub(in crate::execution) disk_change_counts: IndexedVec<DeviceIndex, u64>,
}

impl Reading {
    fn count_disk_changes(&self, process: ProcessIndex) -> u64 {
        self.disk_change_counts[self.table.get_device(process)]
    }
}

impl TimerMeter {
    pub(in crate::execution) fn is_window_complete(&self, now: VirtualTime) -> bool {
        now - self.window_start >= MIN_WINDOW
    }

    pub(in crate::execution) fn restart_window(&mut self, reading: &Reading) {
        self.window_start = reading.now;
        self.initial_edit_count = reading.edit_count;
        for (load, process) in self
            .processes
            .iter_mut()
            .zip(reading.table.rows.list_indexes())
        {
            load.timers.clear();
            load.initial_change_count = reading.count_disk_changes(process);
        }
    }

    /// Returns true if the timer of `overload` has at least half of that rate on `process` in the
    /// current window.
    pub(in crate::execution) fn has_similar_activity(
        &self,
        overload: &Overload,
        process: ProcessIndex,
        now: VirtualTime,
    ) -> bool {
        let window = now - self.window_start;
        let load = &self.processes[process];
        let expected = u128::from(overload.activity.firing_count) * u128::from(window.0);
        load.timers.iter().any(|timer| {
            timer.get_class(load) == overload.class
                && 2 * u128::from(timer.firing_count) * u128::from(overload.activity.window.0)
                    >= expected
        })
    }

    /// Returns the worst overload of each class of timers in the current window, the worst first.
    pub(in crate::execution) fn list_overloads(&self, reading: &Reading) -> Vec<Overload> {
        let window = reading.now - self.window_start;

        let edit_count = (reading.edit_count - self.initial_edit_count) as u64;
        // Each item takes an edit, in any model.
        let max_item_count = reading.edit_count as u64;
        let count_changes = |process: ProcessIndex| {
            let change_count = reading.count_disk_changes(process);
            change_count.saturating_sub(self.processes[process].initial_change_count)
        };
        let services = reading.table.list_node_processes(NodeId::Backend).iter();
        let backend_change_count: u64 = services.map(|&service| count_changes(service)).sum();
        let mut overloads = Vec::new();
        for (process, load) in self.processes.iter_indexed() {
            if !load.is_checked || load.timers.is_empty() {
                continue;
            }
            let budget = u128::from(load.firings_per_minute) * u128::from(window.0);
            let budget = u64::try_from(budget / u128::from(MINUTE.0)).unwrap_or(u64::MAX);
            let is_backend = load.is_backend;
            let edit_multiple = if is_backend {
                self.processes.len() as u64
            } else {
                1
            };
            let slack = (SLACK_COUNT + FIRINGS_PER_EDIT * edit_count) * edit_multiple;
            for timer in &load.timers {
                let change_count =
                    backend_change_count + u64::from(!is_backend) * count_changes(process);
                let is_writing = 2 * change_count >= timer.firing_count;
                let item_poll_count = timer.count_item_polls(max_item_count, window);
                let limits = timer.list_limits(load, is_writing, item_poll_count);
                let exceeded_limit = (limits.into_iter())
                    .map(|(excess, count, multiple)| {
                        let admitted_count = budget.saturating_mul(multiple).saturating_add(slack);
                        (excess, count, admitted_count)
                    })
                    .find(|(_, count, admitted_count)| count > admitted_count);
                let rewrite_limit = (is_writing
                    && timer.is_continuous(window, load.firings_per_minute))
                .then_some((Excess::Unexplained, timer.edit_firing_count, 0));
                let Some((excess, firing_count, admitted_count)) = exceeded_limit.or(rewrite_limit)
                else {
                    continue;
                };
                overloads.push(Overload {
                    class: timer.get_class(load),
                    excess,
                    is_loop: excess != Excess::Unexplained && timer.loop_firing_count > 0,
                    activity: TimerActivity {
                        node: reading.table.rows[process].node,
                        timer_name: timer.name,
                        firing_count,
                        admitted_count,
                        window,
                    },
                    window_end: reading.now,
                    process,
                    has_quiet_peer: false,
                    has_ended: false,
                });
            }
        }
        overloads.sort_by_key(
            |Overload {
                 excess, activity, ..
             }| { Reverse((*excess, activity.firing_count - activity.admitted_count)) },
        );
        let mut classes = Vec::new();
        overloads.retain(|overload| {
            let is_first = !classes.contains(&overload.class);
            classes.extend(is_first.then_some(overload.class));
            is_first
        });
        overloads
    }
}
