//! The state of the Linux kernel that one node sees, and what changes it apart from system calls.
//!
//! The kernel holds no disk, network or clock of its own: it translates to the node's `Context`.

pub mod address;
pub mod attributes;
pub mod channel;
pub mod clock;
pub mod description;
pub mod error;
pub mod exit;
mod failed_lookup;
pub mod file_event;
pub mod file_tree;
pub mod futex;
pub mod id_map;
pub mod loader;
pub mod loading;
pub mod lock_wait;
pub mod mapped_file;
pub mod missing_file;
pub mod network;
pub mod process;
pub mod readiness;
pub mod release;
pub mod signal;
pub mod state;
pub mod synthetic_file;
pub mod template;
pub mod thread;
pub mod timer;
pub mod watch_queue;
