//! Compiles wasm runners, and caches them in memory and on disk.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{LazyLock, Mutex};

use object::{Object, ObjectSection};
use wasmtime::{Config, Engine, Module};

use super::disk_cache::load_or_compile_module;
use super::instance::create_linker;
use super::instance::{LinkedModule, MAX_BACKTRACE_LENGTH};
use super::stubs::replace_stubs;
use crate::ExecutorError::{self, IncompatibleHost, InvalidInput};
use crate::build::find_user_cache_directory;

/// So large that the module's own 1 MiB stack overflows first, which is the same on every host.
/// Only a recursion that keeps nothing on that stack reaches this limit, at a depth that varies.
pub const MAX_NATIVE_STACK_BYTES: usize = 32 << 20;
const MAX_CACHED_MODULE_COUNT: usize = 4;

static FUEL_ENGINE: LazyLock<wasmtime::Result<Engine>> = LazyLock::new(|| create_engine(true));
static EPOCH_ENGINE: LazyLock<wasmtime::Result<Engine>> = LazyLock::new(|| create_engine(false));

fn create_engine(uses_fuel: bool) -> wasmtime::Result<Engine> {
    let mut config = Config::new();
    config
        .consume_fuel(uses_fuel)
        .epoch_interruption(!uses_fuel)
        .cranelift_nan_canonicalization(true)
        .relaxed_simd_deterministic(true)
        .max_wasm_stack(MAX_NATIVE_STACK_BYTES)
        .async_stack_size(MAX_NATIVE_STACK_BYTES)
        .wasm_backtrace_max_frames(NonZero::new(MAX_BACKTRACE_LENGTH));
    Engine::new(&config)
}

static MODULES: Mutex<VecDeque<(blake3::Hash, LinkedModule)>> = Mutex::new(VecDeque::new());

pub fn load_module(runner: &[u8], uses_fuel: bool) -> Result<LinkedModule, ExecutorError> {
    let digest = blake3::hash(runner);
    // The lock is held during compilation, so that the executors of one worker compile once.
    let mut modules = MODULES.lock().expect("no holder panicked");
    if let Some((_, module)) = modules.iter().find(|(cached, _)| *cached == digest) {
        return Ok(module.clone());
    }
    let module = compile_module(runner, uses_fuel)?;
    modules.push_front((digest, module.clone()));
    modules.truncate(MAX_CACHED_MODULE_COUNT);
    Ok(module)
}

fn compile_module(runner: &[u8], uses_fuel: bool) -> Result<LinkedModule, ExecutorError> {
    let engine = if uses_fuel {
        &FUEL_ENGINE
    } else {
        &EPOCH_ENGINE
    };
    let engine = (engine.as_ref())
        .map_err(|error| IncompatibleHost(format!("this host cannot run wasm: {error:#}")))?;
    let file = object::File::parse(runner).expect("the build has inspected its runner");
    let code_range = file
        .section_by_name("<code>")
        .and_then(|section| section.file_range());
    let code_offset = code_range.map_or(0, |(offset, _)| offset);
    let mut runner = runner.to_vec();
    let stubs = replace_stubs(&file, code_offset, &mut runner, |bytes| {
        Module::validate(engine, bytes).is_ok()
    });
    let directory = find_user_cache_directory().map(|directory| directory.join("wasm"));
    let module = load_or_compile_module(engine, &runner, directory.as_deref())
        .map_err(|error| InvalidInput(format!("invalid wasm runner: {error:#}")))?;
    let instantiator = create_linker(&module).and_then(|linker| linker.instantiate_pre(&module));
    Ok(LinkedModule {
        instantiator: instantiator
            .map_err(|error| InvalidInput(format!("cannot link the wasm runner: {error:#}")))?,
        code_offset,
        stubs,
        uses_fuel,
    })
}
