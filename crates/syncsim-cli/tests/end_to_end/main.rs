//! Tests that run the real `syncsim` executable, with real farm processes on loopback.

mod bad_input;
mod farm;
mod fault_tolerance;
mod init;
mod nondeterminism;
mod output_directory;
mod overload;
mod replay;
mod run;
mod trace;
mod workers;
mod workspace;
