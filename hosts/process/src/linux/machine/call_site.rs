//! Rewrites the site of a frequent system call into a jump, which costs a fraction of a trap.
//!
//! A jump needs 5 bytes and `syscall` has 2, so the jump replaces a neighboring instruction, which a
//! stub then executes. The stub has a `syscall` before its return address, so that a call can be
//! restarted as at any other site.

use std::ops::Range;

use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};

use super::address_space::{AddressSpace, CODE_AREA, STUB_AREA};
use super::cpu::{Exit, ThreadState, get_call_entry};
use super::debugger::stop_if_requested;
use super::region::{Backing, Region};

/// The length of `syscall`.
pub const CALL_BYTES: u64 = 2;
/// A site is patched once it has trapped this often in the execution, because patching costs several traps.
const PATCH_THRESHOLD: u32 = 6;
/// How far from a site the jumps of its function are searched.
const MAX_JUMP_DISTANCE: u64 = 4096;
const JUMP_BYTES: u64 = 5;
const STUB_BYTES: u64 = 64;
/// Where a stub keeps the address after the original `syscall`.
const ORIGIN_OFFSET: u64 = 56;
/// `cmp rax, imm32`.
const COMPARISON_BYTES: u64 = 6;

fn encode_jump(from: u64, to: u64) -> [u8; 5] {
    let [a, b, c, d] = (to.wrapping_sub(from + JUMP_BYTES) as u32).to_le_bytes();
    [0xe9, a, b, c, d]
}

impl AddressSpace {
    /// Runs a thread of this address space until it stops.
    #[inline(always)]
    pub fn run_thread(&self, state: &mut ThreadState) -> Exit {
        self.run_thread_with(
            state,
            #[inline(always)]
            |state| state.run(),
        )
    }

    #[inline(always)]
    pub(super) fn run_thread_with(
        &self,
        state: &mut ThreadState,
        run: impl FnOnce(&mut ThreadState) -> Exit,
    ) -> Exit {
        if state.is_trapped() {
            // A jump may have overwritten the instruction at which the thread would continue.
            let site = self.call_sites.borrow().get(&state.registers.rip).copied();
            let resume_address = site.flatten();
            state.registers.rip = resume_address.unwrap_or(state.registers.rip);
        }
        stop_if_requested(self, state.registers.rip);
        self.activate();
        self.stores.is_stale.set(true);
        let exit = run(state);
        if state.is_trapped() {
            self.record_trap(state.registers.rip, state.registers.rax as u32);
        }
        exit
    }

    #[cold]
    fn record_trap(&self, return_address: u64, number: u32) {
        let region = self.get_regions().find_region(return_address).cloned();
        if let Some(region) = region
            && let Backing::Image(file) = &region.backing
            && !self.call_sites.borrow().contains_key(&return_address)
        {
            let offset = region.offset + (return_address - region.range.start);
            let mut sites = file.call_sites.borrow_mut();
            let site = sites.entry(offset).or_default();
            site.trap_count = site.trap_count.saturating_add(1);
            site.number = number;
            if site.trap_count >= PATCH_THRESHOLD {
                drop(sites);
                self.patch_region(&region);
            }
        }
    }

    /// Call it before a fork, so that the children need not patch the same sites again.
    pub(super) fn patch_frequent_call_sites(&self) {
        let is_code = |region: &&Region| region.protection & PROT_EXEC != 0;
        let regions = Vec::from_iter(self.get_regions().list_regions().filter(is_code).cloned());
        regions.iter().for_each(|region| self.patch_region(region));
    }

    /// Patches all sites in `region` that have reached `PATCH_THRESHOLD`.
    fn patch_region(&self, region: &Region) {
        let Backing::Image(file) = &region.backing else {
            return;
        };
        let offsets = region.offset..region.offset + (region.range.end - region.range.start);
        let mut jumps: Vec<(u64, [u8; 5])> = Vec::new();
        for (offset, site) in file.call_sites.borrow().range(offsets) {
            let return_address = region.range.start + (offset - region.offset);
            if site.trap_count >= PATCH_THRESHOLD
                && !self.call_sites.borrow().contains_key(&return_address)
            {
                let resume_address =
                    self.write_stub(region, return_address, site.number, &mut jumps);
                (self.call_sites.borrow_mut()).insert(return_address, resume_address);
            }
        }
        self.write_code(region, &jumps);
    }

    /// Writes the stub of the call that returns to `return_address`, if its code has a known form, and adds
    /// the jump to it to `jumps`. Returns the address at which the threads that are in this call must continue.
    fn write_stub(
        &self,
        region: &Region,
        return_address: u64,
        number: u32,
        jumps: &mut Vec<(u64, [u8; 5])>,
    ) -> Option<u64> {
        let stub_address = STUB_AREA.start + self.stub_bytes.get();
        let replaced = self.find_replaceable_code(return_address, number)?;
        if replaced.start < region.range.start
            || replaced.end > region.range.end.min(CODE_AREA.end)
            || !STUB_AREA.contains(&stub_address)
            || (replaced.end > return_address && self.may_be_jump_target(region, return_address))
        {
            return None;
        }
        let call_address = return_address - CALL_BYTES;
        let mut stub = self
            .read_bytes(replaced.start, call_address - replaced.start)
            .ok()?;
        // `lea rcx, [rip + 16]`, `jmp [rip]` with its target, and `syscall`.
        stub.extend([0x48, 0x8d, 0x0d, 16, 0, 0, 0, 0xff, 0x25, 0, 0, 0, 0]);
        stub.extend(get_call_entry().to_le_bytes());
        stub.extend([0x0f, 0x05]);
        let resume_address = stub_address + stub.len() as u64;
        (self.append_bytes(return_address, replaced.end - return_address, &mut stub)).ok()?;
        stub.extend(encode_jump(stub_address + stub.len() as u64, replaced.end));
        stub.resize(ORIGIN_OFFSET as usize, 0);
        stub.extend(return_address.to_le_bytes());
        if stub_address == STUB_AREA.start {
            self.get_regions().is_free(STUB_AREA).then_some(())?;
            self.map_anonymous(STUB_AREA, PROT_READ | PROT_WRITE | PROT_EXEC);
        }
        self.write_bytes(stub_address, &stub).ok()?;
        self.stub_bytes.update(|byte_count| byte_count + STUB_BYTES);
        jumps.push((replaced.start, encode_jump(replaced.start, stub_address)));
        Some(resume_address)
    }

    /// Returns the address in the guest's own code that `address` stands for.
    pub fn get_original_address(&self, address: u64) -> u64 {
        let origin = || self.read_value(address - address % STUB_BYTES + ORIGIN_OFFSET);
        let is_in_stub =
            (STUB_AREA.start..STUB_AREA.start + self.stub_bytes.get()).contains(&address);
        is_in_stub
            .then(origin)
            .and_then(Result::ok)
            .unwrap_or(address)
    }

    /// Returns true if any bytes near `address` would jump to it. The jump to a stub would cover that target.
    fn may_be_jump_target(&self, region: &Region, address: u64) -> bool {
        let start = (address.saturating_sub(MAX_JUMP_DISTANCE)).max(region.range.start);
        let end = (address + MAX_JUMP_DISTANCE).min(region.range.end);
        let Ok(code) = self.read_bytes(start, end - start) else {
            return true;
        };
        (0..code.len()).any(|index| {
            let (length, offset) = match code[index..] {
                // `jmp` and the conditional jumps, with an offset of 8 or 32 bits.
                [0xeb | 0x70..=0x7f, offset, ..] => (2, i32::from(offset as i8)),
                [0xe9 | 0x80..=0x8f, a, b, c, d, ..] => (5, i32::from_le_bytes([a, b, c, d])),
                _ => return false,
            };
            (start + index as u64 + length).wrapping_add_signed(offset.into()) == address
        })
    }

    /// Recognizes `mov eax, number` or `mov rax, number` before the call, or `cmp rax` or `cmp eax` after it.
    fn find_replaceable_code(&self, return_address: u64, number: u32) -> Option<Range<u64>> {
        let call_address = return_address - CALL_BYTES;
        // A call of the `vsyscall` page traps too, but after a `call` instruction.
        (self.read_value::<[u8; 2]>(call_address).ok()? == [0x0f, 0x05]).then_some(())?;
        let before: [u8; 7] = self.read_value(call_address - 7).ok()?;
        let after: [u8; 2] = self.read_value(return_address).ok()?;
        let has_number = before[3..] == number.to_le_bytes();
        match (before, after) {
            // With a REX prefix, the opcode would load another register.
            ([_, prefix, 0xb8, ..], _) if has_number && prefix & 0xf0 != 0x40 => {
                Some(call_address - 5..return_address)
            }
            ([0x48, 0xc7, 0xc0, ..], _) if has_number => Some(call_address - 7..return_address),
            (_, [0x48, 0x3d]) => Some(call_address..return_address + COMPARISON_BYTES),
            (_, [0x3d, _]) => Some(call_address..return_address + COMPARISON_BYTES - 1),
            _ => None,
        }
    }
}
