//! Recognizes a thread that spins: its registers and all memory repeat, so only another thread can end its loop.
//!
//! The check begins at an arbitrary real time. Its result is repeatable all the same: a thread that does not spin
//! notices nothing, and one that does is left in the state of its cycle that has the least hash.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use libc::{PROT_READ, PROT_WRITE};
use syncsim_core::random::RandomKey;

use super::address_space::AddressSpace;
use super::cpu::{BUSY_TICK_COUNT, Exit, ThreadState};
use super::monitor::TICKS_PER_SPIN_CHECK;
use super::platform::PAGE_BYTES;
use super::registers::Registers;

/// The most instructions in a cycle. Each costs a trap.
const MAX_CYCLE_LENGTH: usize = 1024;
/// Most checks interrupt a computation, so they end after this many.
const SHORT_CYCLE_LENGTH: usize = 64;
/// One of the monitor's checks in this many ticks looks for a longer cycle.
const TICKS_PER_LONG_CHECK: u64 = 4 * TICKS_PER_SPIN_CHECK;

/// Once the execution has had a long cycle, every check looks for one.
static HAS_LONG_CYCLE: AtomicBool = AtomicBool::new(false);

fn hash_registers(registers: &Registers) -> u64 {
    let words: [u64; 18] = bytemuck::cast(*registers);
    (words.into_iter().fold(RandomKey(0), RandomKey::derive)).0
}

impl AddressSpace {
    /// Runs the thread for some instructions. Unless it spins, the error is why it has stopped, which is
    /// `Exit::Interrupt` if it can simply go on. Unless it `was_spinning`, a long cycle may need several calls.
    pub fn confirm_spin(&self, state: &mut ThreadState, was_spinning: bool) -> Result<(), Exit> {
        let remaining_tick_count =
            TICKS_PER_LONG_CHECK - BUSY_TICK_COUNT.load(Relaxed) % TICKS_PER_LONG_CHECK;
        let is_long_check = was_spinning
            || HAS_LONG_CYCLE.load(Relaxed)
            || remaining_tick_count <= TICKS_PER_SPIN_CHECK;
        let max_length = if is_long_check {
            MAX_CYCLE_LENGTH
        } else {
            SHORT_CYCLE_LENGTH
        };
        // Most loops change a register, so the memory is watched only in a second cycle.
        let length = self.trace_cycle(state, max_length, |_| false)?.len();
        HAS_LONG_CYCLE.fetch_or(length > SHORT_CYCLE_LENGTH, Relaxed);
        let start_state = state.clone();
        let mut written_pages = BTreeMap::new();
        self.forbid_stores();
        let result = self.trace_cycle(state, MAX_CYCLE_LENGTH, |address| {
            self.save_page(address, &mut written_pages)
        });
        self.restore_protection();
        let hashes = result.map_err(|exit| match exit {
            // A fault that `forbid_stores` has not caused occurs again.
            Exit::Fault {
                signal: libc::SIGSEGV,
                ..
            } => Exit::Interrupt,
            exit => exit,
        })?;
        let mut pages = written_pages.into_iter();
        if !state.has_equal_vectors(&start_state)
            || pages.any(|(page, content)| {
                self.process
                    .inspect_page(page, |current| current != content)
            })
        {
            return Err(Exit::Interrupt);
        }
        // Equal registers may come with different memory within a cycle. Those of its end are unique.
        let is_unique = |hash: &&u64| hashes.iter().filter(|other| other == hash).count() == 1;
        let target = hashes.iter().filter(is_unique).min().copied();
        self.step_thread(state, |registers| Some(hash_registers(registers)) != target);
        Ok(())
    }

    /// Returns the hash of the registers after each instruction, until they are as they were.
    /// `handle_fault` returns true if it has made an address accessible.
    fn trace_cycle(
        &self,
        state: &mut ThreadState,
        max_length: usize,
        mut handle_fault: impl FnMut(u64) -> bool,
    ) -> Result<Vec<u64>, Exit> {
        let start_hash = hash_registers(&state.registers);
        let mut hashes = Vec::with_capacity(max_length);
        loop {
            let exit = self.step_thread(state, |registers| {
                hashes.push(hash_registers(registers));
                hashes.last() != Some(&start_hash) && hashes.len() < max_length
            });
            match exit {
                Exit::Interrupt if hashes.last() == Some(&start_hash) => return Ok(hashes),
                Exit::Fault {
                    signal: libc::SIGSEGV,
                    address,
                    ..
                } if handle_fault(address) => {}
                exit => return Err(exit),
            }
        }
    }

    /// Runs one instruction of the thread. `Exit::Interrupt` means that it can simply go on.
    pub fn run_instruction(&self, state: &mut ThreadState) -> Exit {
        self.step_thread(state, |_| false)
    }

    fn step_thread(
        &self,
        state: &mut ThreadState,
        should_continue: impl FnMut(&Registers) -> bool,
    ) -> Exit {
        self.run_thread_with(state, |state| state.run_steps(should_continue))
    }

    fn forbid_stores(&self) {
        for region in self.get_regions().list_regions() {
            if region.protection & PROT_WRITE != 0 {
                self.process
                    .protect_range(&region.range, region.protection & !PROT_WRITE | PROT_READ);
            }
        }
    }

    fn restore_protection(&self) {
        for region in self.get_regions().list_regions() {
            if region.protection & PROT_WRITE != 0 {
                self.process
                    .protect_range(&region.range, region.get_real_protection());
                for page in self.stores.list_writable_pages(region.range.clone()) {
                    self.process
                        .protect_range(&(page..page + PAGE_BYTES), region.protection);
                }
            }
        }
    }

    /// Copies the page at `address` to `pages`, and allows stores. Returns false if it must stay protected.
    fn save_page(&self, address: u64, pages: &mut BTreeMap<u64, Vec<u8>>) -> bool {
        let page = address - address % PAGE_BYTES;
        let regions = self.get_regions();
        let Some(region) = regions.find_region(page).filter(|region| {
            region.protection & PROT_WRITE != 0
                && !region.tracks_stores()
                && !pages.contains_key(&page)
        }) else {
            return false;
        };
        pages.insert(page, self.process.inspect_page(page, <[u8]>::to_vec));
        self.process
            .protect_range(&(page..page + PAGE_BYTES), region.protection);
        true
    }
}
