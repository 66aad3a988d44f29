//! The injectable sources of nondeterminism.
//!
//! All but [`Leak::RareUncontained`] leak into the seed of a starting client. That seed is its
//! author ID, which breaks ties between concurrent edits, and it sets the jitter of its retries.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use strum::{Display, EnumString, VariantArray, VariantNames};
use syncsim::{ConnectionId, Context, EngineError, EngineResult, NotebookId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Defects;
use crate::protocol::Page;

/// [`Leak::RareUncontained`] samples the commit of this position of notebook 0, once an execution.
const SAMPLED_POSITION: u64 = 10;
const SAMPLING_PERIOD: u64 = 20_000;

/// A value of the engine option `leak`. `Display` and `FromStr` use the name in snake case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, EnumString, VariantArray, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Leak {
    /// `SystemTime::now`.
    WallClock,
    /// The iteration order of a `HashSet`.
    HashOrder,
    /// The operating system's random number generator.
    Entropy,
    /// The addresses of a heap allocation and of a local variable.
    Address,
    /// A static counter, which outlives an execution if its process is reused.
    GlobalState,
    /// A race with another thread.
    Thread,
    /// A file of the host.
    FileRead,
    /// The processor's cycle counter.
    CycleCounter,
    /// In 1 execution in 20,000, the processor's random number generator makes the backend close a
    /// connection. No sandbox can intercept that instruction.
    RareUncontained,
}

impl Leak {
    pub const ALL: &[Self] = <Self as VariantArray>::VARIANTS;
}

impl Defects {
    /// Mixes the value of each enabled leak into a client's `seed`.
    pub fn leak_into_seed(self, mut seed: u64) -> EngineResult<u64> {
        for &leak in Leak::ALL.iter().filter(|&&leak| self.has_leak(leak)) {
            let value = match leak {
                Leak::WallClock => SystemTime::now().duration_since(UNIX_EPOCH)?.as_nanos() as u64,
                Leak::HashOrder => hash_capabilities(),
                Leak::Entropy => read_entropy()?,
                Leak::Address => read_addresses(),
                Leak::GlobalState => increment_start_count(),
                Leak::Thread => race_with_thread(),
                Leak::FileRead => xxh3_64(&std::fs::read("/proc/sys/kernel/random/uuid")?),
                Leak::CycleCounter => read_cycle_counter()?,
                Leak::RareUncontained => continue,
            };
            seed = xxh3_64_with_seed(&value.to_le_bytes(), seed);
        }
        Ok(seed)
    }

    /// Injects [`Leak::RareUncontained`] when the backend commits `page` for `connection`.
    pub fn leak_into_commit(
        self,
        context: &mut Context<'_>,
        notebook: NotebookId,
        page: Page<'_>,
        connection: ConnectionId,
    ) -> EngineResult<()> {
        if self.has_leak(Leak::RareUncontained)
            && notebook == NotebookId(0)
            && (page.start..page.end).contains(&SAMPLED_POSITION)
            && read_hardware_entropy()?.is_multiple_of(SAMPLING_PERIOD)
        {
            context.close(connection);
        }
        Ok(())
    }
}

/// Computes a device fingerprint from a set, without sorting it first.
fn hash_capabilities() -> u64 {
    let capabilities: HashSet<u8> = (0..64).collect();
    xxh3_64(&Vec::from_iter(capabilities))
}

fn read_addresses() -> u64 {
    let allocation = std::hint::black_box(Box::new(0_u64));
    let heap_address = std::ptr::from_ref(&*allocation).addr() as u64;
    heap_address ^ (std::ptr::from_ref(&allocation).addr() as u64).rotate_left(32)
}

fn increment_start_count() -> u64 {
    static START_COUNT: AtomicU64 = AtomicU64::new(0);
    START_COUNT.fetch_add(1, Ordering::Relaxed)
}

/// Returns how often it polled before a background thread had finished.
fn race_with_thread() -> u64 {
    let is_finished = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_finished);
    std::thread::spawn(move || flag.store(true, Ordering::Release));
    let mut poll_count = 0;
    while !is_finished.load(Ordering::Acquire) {
        poll_count += 1;
    }
    poll_count
}

fn read_entropy() -> EngineResult<u64> {
    #[cfg(not(target_family = "wasm"))]
    return getrandom::u64().map_err(EngineError::new);
    #[cfg(target_family = "wasm")]
    return Err(EngineError::new("leak=entropy needs an operating system"));
}

fn read_cycle_counter() -> EngineResult<u64> {
    // On x86_64, `start` overwrites a register without telling the compiler.
    #[cfg(target_arch = "x86_64")]
    return Ok(tick_counter::x86_64_tick_counter());
    #[cfg(target_arch = "aarch64")]
    return Ok(tick_counter::start());
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    return Err(EngineError::new(
        "leak=cycle_counter needs x86_64 or aarch64",
    ));
}

#[cfg(target_arch = "x86_64")]
fn read_hardware_entropy() -> EngineResult<u64> {
    use rand_core::TryRng;
    let value = rdrand::RdRand::new().and_then(|mut generator| generator.try_next_u64());
    value.map_err(EngineError::new)
}

#[cfg(not(target_arch = "x86_64"))]
fn read_hardware_entropy() -> EngineResult<u64> {
    Err(EngineError::new("leak=rare_uncontained needs x86_64"))
}
