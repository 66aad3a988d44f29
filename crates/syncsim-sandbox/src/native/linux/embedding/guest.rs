//! The embedded runner's side.

use std::ffi::{OsStr, c_void};
use std::io;
use std::ptr::with_exposed_provenance;

use syncsim_runner::ContainmentLevel;
use syncsim_runner::protocol::LENGTH_PREFIX_BYTES;

use super::layout::{CONTROL_BLOCK_OFFSET, ControlBlock, get_region_address};
use crate::RunnerDefinition;
use crate::native::crash::{self, SAMPLE_SIGNAL};
use crate::native::remote_channel::{Transport, open_remote_channel};
use crate::native::shared::MAX_BACKTRACE_LENGTH;
use crate::native::{platform, remote, role, shared};

impl Transport for ControlBlock {
    fn send_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        // SAFETY: the host is suspended whenever this side runs.
        unsafe { self.switch_side(bytes) };
        Ok(())
    }

    fn exchange_bytes(&self, bytes: &[u8], message: &mut Vec<u8>) -> io::Result<()> {
        // SAFETY: as above. The result is copied before the next switch.
        let input = unsafe { self.switch_side(bytes) };
        message.clear();
        message.extend_from_slice(
            input
                .get(LENGTH_PREFIX_BYTES..)
                .ok_or(io::ErrorKind::UnexpectedEof)?,
        );
        Ok(())
    }
}

fn get_control_block() -> &'static ControlBlock {
    // SAFETY: this module runs only in an embedded runner, whose host has initialized the block.
    unsafe { &*with_exposed_provenance(role::get_region_address() + CONTROL_BLOCK_OFFSET) }
}

extern "C" fn handle_signal(signal: i32, details: *mut libc::siginfo_t, context: *mut c_void) {
    if signal != SAMPLE_SIGNAL {
        return crash::handle_signal(signal, details, context);
    }
    let mut addresses = [0; MAX_BACKTRACE_LENGTH];
    let mut count = 0;
    crash::visit_backtrace(&mut |address| {
        addresses[count] = address;
        count += 1;
    });
    let control_block = get_control_block();
    // SAFETY: the array has `count` addresses.
    unsafe { (control_block.record_sample)(control_block.part_index, addresses.as_ptr(), count) };
}

/// The `main` of an embedded runner. `part_index` is the argument that only its host may pass.
pub fn run_embedded_engine(definition: RunnerDefinition, part_index: &OsStr) -> io::Result<()> {
    let part_index = (part_index.to_str().and_then(|text| text.parse().ok()))
        .ok_or_else(|| io::Error::other(format!("the part index {part_index:?} is no number")))?;
    role::set_region_address(get_region_address(part_index));
    platform::move_thread_locals();
    platform::configure_server()?;
    // The host's process forks for each task, and none may see another's state.
    shared::map_shared_state(libc::MAP_PRIVATE)?;
    crash::install_crash_handlers()?;
    // SAFETY: the handler takes three arguments.
    unsafe { crash::install_signal_handler(handle_signal as *const () as usize)? };
    let channel = open_remote_channel(get_control_block(), true);
    // The host installs the filter and the trap of the cycle counter, which apply to the whole process.
    remote::run_remote_task(definition, channel, ContainmentLevel::Reduced)
}
