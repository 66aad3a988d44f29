//! Process isolation and containment of nondeterminism for syncsim runners.
//!
//! A native runner is a fork server: each task runs in a fork of a single-threaded parent that has
//! run no engine code. A wasm runner gets a new instance for each task. Both targets export the
//! same functions to the code that runs inside a task.
//!
//! Engine authors use this crate only through `syncsim::define_main!`.
#![allow(unsafe_code)]

mod crash_drop;
mod heap;
#[cfg(unix)]
mod native;
mod panic_hook;
#[cfg(target_family = "wasm")]
mod wasm;
#[cfg(target_family = "wasm")]
mod wasm_hash_keys;

pub use syncsim_runner::protocol::PROTOCOL_VERSION;
use syncsim_runner::protocol::{EngineConfiguration, TaskSettings};

pub use self::crash_drop::{NodePart, is_running_destructors, run_destructors, set_leaked_parts};
#[cfg(unix)]
pub use self::native::*;
#[cfg(target_family = "wasm")]
pub use self::wasm::*;
#[cfg(target_family = "wasm")]
pub use self::wasm_hash_keys::set_hash_keys;

/// The second word of a runner's marker: the version of what it shares with a runner that embeds it.
pub const EMBEDDING_VERSION: u32 = 1;

/// A longer line of the engine's log is cut, so that no reader of the trace has to hold it.
const MAX_LOG_MESSAGE_BYTES: usize = 1 << 20;

/// The only input of a task, whichever command asked for it.
#[derive(Clone, Copy, Debug)]
pub struct TaskBytes<'a> {
    /// An encoded `EngineConfiguration`.
    pub configuration: &'a [u8],
    /// An encoded plan, or `None` if the task is to describe the engine.
    pub plan: Option<&'a [u8]>,
    pub settings: TaskSettings,
}

/// What a runner executable hosts.
#[derive(Clone, Copy, Debug)]
pub struct RunnerDefinition {
    /// Runs one task and writes its messages with [`write_message`].
    pub run_task: fn(TaskBytes<'_>),
    /// True if the engine is a child process, which only its language's SDK contains.
    pub has_child_process: bool,
    /// Runs once before the first task, in the directory of the build's files. Each task inherits what it does.
    pub prepare_server: fn() -> std::io::Result<()>,
    /// Runs in the server before each task of a runner with `has_child_process`.
    pub prepare_task: fn(&EngineConfiguration),
}

/// Emits what must exist once in a runner: the marker section, the allocator and the overrides.
#[doc(hidden)]
#[macro_export]
macro_rules! define_runner {
    ($definition:expr) => {
        #[cfg(not(test))]
        #[allow(unsafe_code)]
        const _: () = {
            #[used]
            #[cfg_attr(target_vendor = "apple", unsafe(link_section = "__DATA,__syncsim"))]
            #[cfg_attr(not(target_vendor = "apple"), unsafe(link_section = ".syncsim"))]
            static MARKER: [[u8; 4]; 2] = [
                $crate::PROTOCOL_VERSION.to_le_bytes(),
                $crate::EMBEDDING_VERSION.to_le_bytes(),
            ];

            #[global_allocator]
            static ALLOCATOR: $crate::Allocator = $crate::Allocator;

            $crate::define_overrides!();
        };

        $crate::define_unwinding_override!();

        fn main() {
            $crate::run_main($definition)
        }
    };
}

/// Only glibc's runners can redefine a function of the unwinder.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
#[doc(hidden)]
#[macro_export]
macro_rules! define_unwinding_override {
    () => {};
}

/// Formats a line of the engine's log for a trace. The engine's formatting code runs on the engine's
/// heap, as in an execution without a trace, and only the text is on the observer's.
pub fn format_log_message(message: std::fmt::Arguments<'_>) -> String {
    struct ObserverText(String);

    impl std::fmt::Write for ObserverText {
        fn write_str(&mut self, part: &str) -> std::fmt::Result {
            run_on_observer_heap(&mut || {
                let remaining_bytes = MAX_LOG_MESSAGE_BYTES - self.0.len();
                (self.0).push_str(&part[..part.floor_char_boundary(remaining_bytes)]);
            });
            Ok(())
        }
    }

    let mut text = ObserverText(String::new());
    // An error of the engine's formatting code only cuts the line.
    _ = std::fmt::write(&mut text, message);
    text.0
}
