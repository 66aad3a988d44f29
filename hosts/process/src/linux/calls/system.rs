//! What a guest learns about its machine, and the settings of its process.

use libc::{EINVAL, RLIM_INFINITY};

use super::call::{Call, encode_time};
use super::transfer::MAX_ENTROPY_BYTES;
use crate::linux::kernel::clock::Clock;
use crate::linux::kernel::error::{CallResult, check_flags, fail_with, reject_value, require};
use crate::linux::kernel::process::{MAX_DESCRIPTOR_COUNT, USER_ID};
use crate::linux::kernel::signal::MAX_SIGNAL;
use crate::linux::kernel::state::MEMORY_BYTES;
use crate::linux::kernel::synthetic_file::RESIDENT_BYTES;
use crate::linux::kernel::timer::NANOS_PER_SECOND;
use crate::linux::machine::address_space::{GUEST_AREA, STACK_AREA};

const ARCH_SET_FS: i32 = 0x1002;
const ARCH_GET_FS: i32 = 0x1003;
/// The operations for shadow stacks, which older kernels lack.
const CONTROL_FLOW_OPERATIONS: [i32; 3] = [0x3001, 0x5001, 0x5005];
/// The size of each field of `utsname`.
const NAME_BYTES: usize = 65;
const RESOURCE_COUNT: u32 = 16;

impl Call<'_, '_> {
    /// `getrandom`.
    pub fn generate_entropy(&mut self, output: u64, length: u64, flags: i32) -> CallResult {
        check_flags(
            flags,
            (libc::GRND_NONBLOCK | libc::GRND_RANDOM | libc::GRND_INSECURE) as i32,
        )?;
        let bytes = self
            .kernel
            .generate_entropy(length.min(MAX_ENTROPY_BYTES) as usize);
        self.memory.write_bytes(output, &bytes)?;
        Ok(bytes.len() as u64)
    }

    /// `uname`.
    pub fn report_system_name(&mut self, output: u64) -> CallResult {
        let fields = [
            "Linux",
            &self.kernel.settings.host_name,
            "6.1.0",
            "#1 SMP",
            "x86_64",
            "(none)",
        ];
        let mut bytes = [[0_u8; NAME_BYTES]; 6];
        for (target, field) in bytes.iter_mut().zip(fields) {
            let length = field.len().min(NAME_BYTES - 1);
            target[..length].copy_from_slice(&field.as_bytes()[..length]);
        }
        self.memory.write_value(output, bytes)?;
        Ok(0)
    }

    /// `sysinfo`.
    pub fn report_system_usage(&mut self, output: u64) -> CallResult {
        let uptime = self.kernel.now / NANOS_PER_SECOND;
        let words = [
            uptime,
            0,
            0,
            0,
            MEMORY_BYTES,
            MEMORY_BYTES,
            0,
            0,
            0,
            0,
            1,
            0,
            0,
            1,
        ];
        self.memory.write_value(output, words)?;
        Ok(0)
    }

    /// `getrusage`. Computing takes no virtual time.
    pub fn report_process_usage(&mut self, output: u64) -> CallResult {
        let mut words = [0; 18];
        words[..2].copy_from_slice(&encode_time(self.kernel.cpu_time, 1_000));
        words[4] = RESIDENT_BYTES >> 10;
        self.memory.write_value(output, words)?;
        Ok(0)
    }

    /// `times`.
    pub fn report_process_times(&mut self, output: u64) -> CallResult {
        let [cpu_ticks, elapsed_ticks] = [Clock::Cpu, Clock::Monotonic]
            .map(|clock| self.kernel.read_clock(clock) / (NANOS_PER_SECOND / 100));
        self.memory.write_optional(output, [cpu_ticks, 0, 0, 0])?;
        Ok(elapsed_ticks)
    }

    /// Writes `value` to each of `outputs` that is not 0.
    pub fn report_integers(&mut self, outputs: &[u64], value: u32) -> CallResult {
        for &output in outputs {
            self.memory.write_optional(output, value)?;
        }
        Ok(0)
    }

    /// The calls that set user or group IDs. Each of `ids` must stay what it is.
    pub fn keep_identity(&mut self, ids: &[u64]) -> CallResult {
        let is_kept = ids
            .iter()
            .all(|&id| [USER_ID, u32::MAX].contains(&(id as u32)));
        require(is_kept, libc::EPERM).map(|()| 0)
    }

    /// `prlimit64`. A limit is reported as it was set, but only `RLIMIT_NOFILE` is enforced.
    pub fn exchange_limit(
        &mut self,
        process_id: i32,
        resource: u32,
        input: u64,
        output: u64,
    ) -> CallResult {
        require(resource < RESOURCE_COUNT, EINVAL)?;
        let default = match resource {
            libc::RLIMIT_STACK => [STACK_AREA.end - STACK_AREA.start; 2],
            libc::RLIMIT_NOFILE => [MAX_DESCRIPTOR_COUNT; 2],
            libc::RLIMIT_CORE => [0; 2],
            _ => [RLIM_INFINITY; 2],
        };
        let limit = self.memory.read_optional::<[u64; 2]>(input)?;
        let thread = self.kernel.threads.get(&(process_id as u32));
        let process_id = thread.map_or(process_id, |thread| thread.process_id as i32);
        require(
            process_id == 0 || self.is_process_id(process_id as u32),
            libc::ESRCH,
        )?;
        // A zombie or init uses no limit.
        let mut unused_limit = default;
        let entry = match self.find_process(process_id) {
            Ok(process) => process.resource_limits.entry(resource).or_insert(default),
            Err(_) => &mut unused_limit,
        };
        let previous = *entry;
        if let Some([current, maximum]) = limit {
            require(current <= maximum, EINVAL)?;
            require(maximum <= previous[1], libc::EPERM)?;
            *entry = [current, maximum];
        }
        self.memory.write_optional(output, previous)?;
        Ok(0)
    }

    /// `prctl`.
    pub fn control_process(&mut self, option: i32, argument: u64) -> CallResult {
        match option {
            libc::PR_SET_NAME => {
                let mut name = self.memory.read_string(argument)?;
                name.truncate(15);
                name.resize(16, 0);
                self.get_thread().name.copy_from_slice(&name);
            }
            libc::PR_GET_NAME => {
                let name = self.get_thread().name;
                self.memory.write_value(argument, name)?;
            }
            libc::PR_SET_PDEATHSIG => {
                require(argument <= MAX_SIGNAL as u64, EINVAL)?;
                self.get_process().parent_death_signal = argument as i32;
            }
            // No setting here can be observed.
            libc::PR_SET_DUMPABLE
            | libc::PR_SET_NO_NEW_PRIVS
            | libc::PR_SET_TIMERSLACK
            | libc::PR_SET_THP_DISABLE
            | libc::PR_GET_THP_DISABLE
            | libc::PR_GET_DUMPABLE
            | libc::PR_GET_KEEPCAPS
            | libc::PR_GET_NO_NEW_PRIVS
            | libc::PR_GET_SECCOMP
            | libc::PR_GET_SECUREBITS
            | libc::PR_CAP_AMBIENT
            | libc::PR_CAPBSET_READ => {}
            libc::PR_SET_VMA => return fail_with(EINVAL),
            _ => return reject_value("option", option),
        }
        Ok(0)
    }

    /// `arch_prctl`.
    pub fn control_processor(&mut self, operation: i32, argument: u64) -> CallResult {
        match operation {
            ARCH_SET_FS => {
                require(argument < GUEST_AREA.end, libc::EPERM)?;
                self.get_thread().state.fs_base = argument;
            }
            ARCH_GET_FS => {
                let fs_base = self.get_thread().state.fs_base;
                self.memory.write_value(argument, fs_base)?;
            }
            _ if CONTROL_FLOW_OPERATIONS.contains(&operation) => return fail_with(EINVAL),
            _ => return reject_value("operation", operation),
        }
        Ok(0)
    }
}
