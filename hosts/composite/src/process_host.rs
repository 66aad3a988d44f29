//! The parts that are unmodified Linux executables, on the platform that can run them.

use syncsim_core::model::Model;
use syncsim_process::ProcessPart;

use crate::node::Host;

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
pub use syncsim_process::run_with_guests;

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
pub fn create_host<M: Model>(part: &ProcessPart) -> Box<dyn Host<M>> {
    Box::new(syncsim_process::ProcessEngine::new(part.clone()))
}

#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
pub fn run_with_guests<T>(
    _memory_limit_bytes: u64,
    _has_other_hosts: bool,
    _body: impl FnOnce() -> Result<T, syncsim::runner::RunnerError>,
) -> Result<T, syncsim::runner::RunnerError> {
    let requirement = syncsim_process::manifest::PLATFORM_REQUIREMENT;
    Err(syncsim::runner::RunnerError::IncompatibleHost(
        requirement.into(),
    ))
}

#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
pub fn create_host<M: Model>(_part: &ProcessPart) -> Box<dyn Host<M>> {
    unreachable!("`run_with_guests` has refused this platform")
}
