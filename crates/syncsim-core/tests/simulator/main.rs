//! The simulator's semantics, observed through the traces and outcomes of scripted engines.

mod crashes;
mod devices;
mod network;
mod oracles;
mod plans;
mod scripted_engine;
mod settlement;
