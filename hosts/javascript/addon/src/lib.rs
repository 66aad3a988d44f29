//! The library that the JavaScript host preloads into Node, and then loads as an addon.
#![cfg(all(
    target_os = "linux",
    any(target_arch = "x86_64", target_arch = "aarch64")
))]
#![allow(unsafe_code)]

mod background_tasks;
mod fork_server;
mod huge_pages;
#[path = "../../../stdio/src/mailbox.rs"]
mod mailbox;
mod node_api;
mod system;
mod transport;
