//! One libFuzzer binary for all targets, which `scripts/fuzz` builds and runs.
//!
//! `FUZZ_TARGET` selects the target. If `FUZZ_CORPUS` names a directory that does not exist, it is
//! created with the target's seed inputs.

#![no_main]

mod framing;
mod mutator;
mod peer_recording;
mod samples;
mod store_node;
mod targets;

// These modules are private to their crates, and syncsim-executor would also compile wasmtime.
#[path = "../../../crates/syncsim-executor/src/build/mod.rs"]
#[allow(dead_code, unused_imports)]
mod build;
#[path = "../../../hosts/stdio/src/declared_calls.rs"]
#[allow(dead_code)]
mod declared_calls;
#[path = "../../../hosts/stdio/src/exact_json.rs"]
#[allow(dead_code)]
mod exact_json;
#[path = "../../../crates/syncsim-executor/src/fixed_address.rs"]
#[allow(dead_code)]
mod fixed_address;
#[path = "../../../crates/syncsim-core/src/http.rs"]
mod http;
#[path = "../../../crates/syncsim-core/src/world/network/http_cache.rs"]
mod http_cache;
#[path = "../../../crates/syncsim-core/src/world/network/http_framing.rs"]
mod http_framing;
#[path = "../../../crates/syncsim-project/src/process/instruction_patch.rs"]
mod instruction_patch;
#[path = "../../../crates/syncsim-core/src/execution/checkers/oracle/isolation/decoding.rs"]
#[allow(dead_code)]
mod leak_decoding;
#[path = "../../../crates/syncsim-executor/src/runner_file.rs"]
mod runner_file;
#[path = "../../../hosts/stdio/src/protocol/mod.rs"]
#[allow(dead_code)]
mod stdio_protocol;
#[path = "../../../crates/syncsim-core/src/execution/checkers/oracle/isolation/suffix.rs"]
#[allow(dead_code)]
mod suffix;

// The disk in memory of the farm simulation, and the modules that it uses.
#[path = "../../farm-simulation/src/disk/mod.rs"]
#[allow(dead_code)]
mod disk;
#[path = "../../farm-simulation/src/process.rs"]
#[allow(dead_code)]
mod process;
#[path = "../../farm-simulation/src/random.rs"]
#[allow(dead_code)]
mod random;

use std::path::PathBuf;
use std::sync::LazyLock;
use std::{env, fs};

use syncsim_core::{engine, id, time};
use syncsim_runner::protocol::RunnerError as ExecutorError;

use self::declared_calls::{JsonParameter, JsonResult};
use self::stdio_protocol as protocol;
use self::targets::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    let names = TARGETS.map(|target| target.name);
    (TARGETS.into_iter().find(|target| target.name == name))
        .unwrap_or_else(|| panic!("FUZZ_TARGET is {name:?}; expected one of {names:?}"))
});

libfuzzer_sys::fuzz_target!(init: create_corpus(), |input: &[u8]| (TARGET.check_input)(input));

libfuzzer_sys::fuzz_mutator!(
    |buffer: &mut [u8], size: usize, max_size: usize, seed: u32| {
        mutator::mutate_input(buffer, size, max_size, seed)
    }
);

fn create_corpus() {
    let corpus_directory = env::var_os("FUZZ_CORPUS").map(PathBuf::from);
    let Some(corpus_directory) = corpus_directory.filter(|path| !path.exists()) else {
        return;
    };
    let inputs = (TARGET.list_seed_inputs)();
    fs::create_dir_all(&corpus_directory).expect("FUZZ_CORPUS can be created");
    for (index, input) in inputs.iter().enumerate() {
        fs::write(corpus_directory.join(format!("seed-{index}")), input)
            .expect("FUZZ_CORPUS is writable");
    }
}
