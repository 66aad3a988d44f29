//! Refuses to run a build under resource limits that could change its results.
//!
//! An engine sees a refused allocation, descriptor or thread as an ordinary error, so the execution
//! would end with a result that no other machine gives.

use std::sync::RwLock;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use syncsim_runner::ExecutionLimits;

use crate::ExecutorError::{self, IncompatibleHost};

const UNLIMITED: u64 = u64::MAX;
/// A runner lowers a higher stack limit to this one, so that it is the same on every machine.
const STACK_BYTES: u64 = 8 << 20;
/// What a task reserves beyond its two heaps, for stacks, the observer and a runtime.
const MEMORY_MARGIN_BYTES: u64 = 256 << 20;
const MIN_DESCRIPTOR_COUNT: u64 = 1024;
/// Node starts 11 threads, and a version manager or a shell adds a few processes.
const SPARE_THREAD_COUNT: usize = 32;
const PROBE_STACK_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
enum Limit {
    AddressSpace,
    Data,
    Stack,
    FileSize,
    CpuTime,
    Descriptors,
    Processes,
}

impl Limit {
    /// Returns the resource, its name, and the size and name of the unit for messages.
    fn describe_resource(self) -> (Resource, &'static str, (u64, &'static str)) {
        const MEBIBYTE: (u64, &str) = (1 << 20, " MiB");
        match self {
            Self::AddressSpace => (Resource::As, "address space (`ulimit -v`)", MEBIBYTE),
            Self::Data => (Resource::Data, "data segments (`ulimit -d`)", MEBIBYTE),
            Self::Stack => (Resource::Stack, "the stack (`ulimit -s`)", MEBIBYTE),
            Self::FileSize => (Resource::Fsize, "file size (`ulimit -f`)", MEBIBYTE),
            Self::CpuTime => (Resource::Cpu, "CPU time (`ulimit -t`)", (1, " s")),
            Self::Descriptors => (Resource::Nofile, "open files (`ulimit -n`)", (1, "")),
            Self::Processes => (Resource::Nproc, "processes (`ulimit -u`)", (1, "")),
        }
    }

    /// Raises this process's soft limit, which runners inherit, towards `value`, and returns it.
    fn raise_soft_limit(self, value: u64) -> u64 {
        let (resource, ..) = self.describe_resource();
        let Rlimit { current, maximum } = getrlimit(resource);
        let soft_limit = current.unwrap_or(UNLIMITED);
        let target = value.min(maximum.unwrap_or(UNLIMITED));
        let current = (target != UNLIMITED).then_some(target);
        if soft_limit < target && setrlimit(resource, Rlimit { current, maximum }).is_ok() {
            return target;
        }
        soft_limit
    }

    fn require_value(self, required: u64) -> Result<(), ExecutorError> {
        let actual = self.raise_soft_limit(required);
        if actual >= required {
            return Ok(());
        }
        let (_, name, (unit_size, unit)) = self.describe_resource();
        let requirement = match required {
            UNLIMITED => "unlimited".to_owned(),
            _ => format!("at least {}{unit}", required.div_ceil(unit_size)),
        };
        Err(IncompatibleHost(format!(
            "the limit on {name} is {}{unit}, but must be {requirement} for this build",
            actual / unit_size
        )))
    }
}

/// Checks the limits that a native runner inherits. `largest_file_bytes` is that of its build.
pub fn check_runner_limits(
    largest_file_bytes: u64,
    has_child_processes: bool,
) -> Result<(), ExecutorError> {
    for limit in [Limit::AddressSpace, Limit::Data, Limit::Processes] {
        limit.raise_soft_limit(UNLIMITED);
    }
    Limit::Stack.require_value(STACK_BYTES)?;
    // An unlimited stack moves a runner's libraries to addresses that the process host gives to its guests.
    let Rlimit { current, maximum } = getrlimit(Resource::Stack);
    let current = current.or(Some(STACK_BYTES));
    let _ = setrlimit(Resource::Stack, Rlimit { current, maximum });
    if !has_child_processes {
        return Limit::FileSize.require_value(largest_file_bytes);
    }
    // V8 reserves 10 GiB of address space for each wasm memory, and shared memory counts as a file.
    // Its untouched pages count as data. A shell turns the signal of the CPU limit into an exit status.
    for limit in [
        Limit::AddressSpace,
        Limit::Data,
        Limit::FileSize,
        Limit::CpuTime,
    ] {
        limit.require_value(UNLIMITED)?;
    }
    Limit::Descriptors.require_value(MIN_DESCRIPTOR_COUNT)?;
    check_spare_threads()
}

/// Checks that the machine's limits on memory are above those of an execution.
pub fn check_memory_limits(limits: ExecutionLimits) -> Result<(), ExecutorError> {
    let heap_bytes = limits.memory_limit_bytes.saturating_mul(2);
    let required_bytes = heap_bytes.saturating_add(MEMORY_MARGIN_BYTES);
    Limit::AddressSpace.require_value(required_bytes)?;
    Limit::Data.require_value(required_bytes)
}

/// `ulimit -u` and a cgroup's `pids.max` also count other processes, so only a trial shows what
/// they leave.
fn check_spare_threads() -> Result<(), ExecutorError> {
    let exit_lock = RwLock::new(());
    let result = std::thread::scope(|scope| {
        let _guard = exit_lock.write();
        (0..SPARE_THREAD_COUNT).try_for_each(|_| {
            let builder = std::thread::Builder::new().stack_size(PROBE_STACK_BYTES);
            (builder.spawn_scoped(scope, || drop(exit_lock.read()))).map(drop)
        })
    });
    result.map_err(|error| {
        IncompatibleHost(format!(
            "the limit on processes (`ulimit -u` or the cgroup's `pids.max`) leaves fewer than \
             {SPARE_THREAD_COUNT} threads for this build: {error}"
        ))
    })
}
