//! The simulator's semantics, observed through the traces and outcomes of scripted engines.

mod bandwidth;
mod crashes;
mod creation_leaks;
mod device_clones;
mod devices;
mod edit_activity;
mod file_system;
mod idle;
mod leaks;
#[cfg(target_os = "linux")]
mod linux_file_system;
mod network;
mod oracles;
mod plans;
mod polling;
mod proxy;
mod random_keys;
mod retry_loop;
mod revoked_reads;
mod scripted_engine;
mod settlement;
mod storage_faults;
mod streams;
mod sync_status;
mod tabs;
mod topology;
