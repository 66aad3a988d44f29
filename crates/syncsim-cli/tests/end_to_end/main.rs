//! Tests that run the real `syncsim` executable, with real farm processes on loopback.

mod bad_input;
mod bisection;
mod campaign_identity;
mod certificates;
mod compare;
#[cfg(target_os = "linux")]
mod composition;
#[cfg(target_os = "linux")]
mod containers;
mod discard;
mod duration;
mod farm;
mod fault_tolerance;
mod fixed_build;
mod gate;
mod hangs;
mod history;
mod init;
mod inspect;
mod local_keys;
#[cfg(target_os = "linux")]
mod machine_faults;
mod nondeterminism;
#[cfg(target_os = "linux")]
mod operations_page;
mod output_directory;
mod overload;
#[cfg(target_os = "linux")]
mod preemptible_workers;
mod problems;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod released_data;
mod replay;
mod report;
mod retention;
mod run;
#[cfg(target_os = "linux")]
mod saved_results;
#[cfg(target_os = "linux")]
mod signals;
mod store_faults;
mod task_queues;
mod timeline;
mod trace;
mod triage;
mod upgrade;
mod what_if;
mod workers;
mod workspace;
