//! Runs remote engines in the address space of the runner that simulates.
//!
//! An *embedded* runner is loaded as the kernel would load it, with a dynamic loader, a libc, statics,
//! thread-local variables, heaps and stacks of its own. It is a coroutine of the simulator, so a message
//! costs no system call. `layout` is all that the two sides share, and they may be of different releases.

pub mod guest;
mod host;
mod layout;
mod loader;

pub use self::host::{EmbeddedRunner, contain_embedded_runners};
pub use self::layout::EMBEDDED_ARGUMENT;
pub use self::loader::{Image, Segment};
