//! What a constructor reads from the host before `main`.
#![allow(unsafe_code)]

use std::io::{ErrorKind, Read};
use std::sync::OnceLock;
use std::time::{Instant, SystemTime};

/// Clocks and entropy, which the runner answers.
pub static SIMULATED_VALUES: OnceLock<String> = OnceLock::new();
/// A value that differs between fork servers.
pub static PROCESS_ID: OnceLock<u32> = OnceLock::new();
/// The result of opening a file of the build for writing.
pub static WRITE_RESULT: OnceLock<Result<(), ErrorKind>> = OnceLock::new();

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = read_host;

extern "C" fn read_host() {
    let mut bytes = [0; 16];
    let result = std::fs::File::open("/dev/urandom").and_then(|mut file| file.read(&mut bytes));
    let times = (SystemTime::now(), Instant::now());
    SIMULATED_VALUES.get_or_init(|| format!("{result:?} {bytes:?} {times:?}"));
    PROCESS_ID.get_or_init(std::process::id);
    let file = std::fs::File::options().append(true).open("writable-file");
    WRITE_RESULT.get_or_init(|| file.map(drop).map_err(|error| error.kind()));
}
