//! The replicated result store and scheduler of the syncsim farm.

pub mod scheduler;
