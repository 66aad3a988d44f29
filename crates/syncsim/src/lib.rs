#![doc = include_str!("tutorial.md")]
#![warn(missing_docs)]

pub mod ambient;
pub mod model;
pub mod runner;
pub mod runtime;
#[cfg(unix)]
pub mod testing;

pub use syncsim_core::contract::{
    AcknowledgementLevel, ConflictPolicy, ConflictScope, Contract, DeletionPolicy, EditKind,
    FaultKind, OptionalEditKind, PreviousVersion, RegisterPolicy, RestorePolicy, Service,
    TransportMode, UpgradeOrder,
};
pub use syncsim_core::engine::*;
pub use syncsim_core::id::{ClientId, EditId, ItemId, NodeId, NotebookId, Seed};
pub use syncsim_core::time::VirtualDuration;

/// Compiles the examples of the engine guide.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/hosts/rust.md")]
struct EngineGuide;
