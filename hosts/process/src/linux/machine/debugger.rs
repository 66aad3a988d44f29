//! Hands a debugger that controls the task's own process over to the guest that runs next.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::{PTracer, set_ptracer};
use syncsim_sandbox::raise_debugger_trap;

use super::address_space::{AddressSpace, CODE_AREA};
use super::monitor::IS_DEBUGGED;
use super::platform::require_success;
use super::process::switch_to_task_process;
use super::region::Backing;

const SCRIPT_NAME: &str = ".syncsim-attach.gdb";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Trapped system calls pass, and so do `cpuid`, `rdtsc`, `rdtscp` and the `int` (0xcd) that stands for them.
const SIGNAL_COMMANDS: &str = "handle SIGSYS SIGSEGV nostop noprint pass
catch signal SIGSEGV
set language c
condition $bpnum *(unsigned char *) $pc != 0xcd && *(unsigned short *) $pc != 0xa20f && *(unsigned short *) $pc != 0x310f && *(unsigned short *) $pc != 0x010f
set language auto
";

static IS_STOP_REQUESTED: AtomicBool = AtomicBool::new(false);

/// Makes the next guest that runs stop in the debugger.
pub(super) fn request_stop() {
    IS_DEBUGGED.store(true, Relaxed);
    IS_STOP_REQUESTED.store(true, Relaxed);
}

/// Call it before the guest continues at `address`.
#[inline]
pub(super) fn stop_if_requested(memory: &AddressSpace, address: u64) {
    syncsim_sandbox::exit_if_inspector_stop_is_pending();
    if IS_STOP_REQUESTED.load(Relaxed) {
        IS_STOP_REQUESTED.store(false, Relaxed);
        wait_for_debugger(memory, address);
    }
}

#[cold]
fn wait_for_debugger(memory: &AddressSpace, address: u64) {
    memory.activate();
    // Without Yama the call fails, and is not needed.
    let _ = set_ptracer(PTracer::Any);
    let process_id = std::process::id();
    let mut script = format!("set confirm off\ndetach\nattach {process_id}\n{SIGNAL_COMMANDS}");
    for region in memory.get_regions().list_regions() {
        if let Backing::Image(file) = &region.backing
            && region.offset == 0
            && file.read_bytes(0, 4) == object::elf::ELFMAG
        {
            let path = require_success("locate a file", std::path::absolute(&file.real_path));
            let start = region.range.start;
            let base = if CODE_AREA.contains(&start) { start } else { 0 };
            script += &format!("add-symbol-file {path:?} -o {base:#x}\n");
        }
    }
    script += &format!("tbreak *{address:#x}\ncontinue\n");
    let path = require_success("locate a file", std::path::absolute(SCRIPT_NAME));
    require_success("write a script for gdb", std::fs::write(&path, script));
    switch_to_task_process();
    eprintln!(
        "syncsim: to stop in the node's own process, enter: source {}",
        path.display()
    );
    raise_debugger_trap();
    memory.activate();
    while std::fs::read_to_string("/proc/self/status")
        .is_ok_and(|status| status.contains("TracerPid:\t0\n"))
    {
        std::thread::sleep(POLL_INTERVAL);
    }
}
