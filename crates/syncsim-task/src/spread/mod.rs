//! Gives the prefetched candidates of a worker's search to idle workers of its farm.
//!
//! A *helper* is such a worker. Only its completed executions are used, and the search executes any
//! other candidate itself, so helpers change nothing but its duration (journal/spreading-searches.md).

mod backend;
pub(crate) mod batch;
mod connection;
mod difference;
pub(crate) mod search;
mod seed_plans;
