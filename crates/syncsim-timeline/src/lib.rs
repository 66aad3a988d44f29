//! Where a campaign's time went. This crate does no I/O and reads no clock.
//!
//! ```text
//! worker --TaskEvent--> leader --Chunk--> every store node's disk --> TimelineBuilder --> Timeline
//!                                                   client's tasks ----^             \--> SeedCost
//! ```
//!
//! Workers time their tasks, and the leader adds what every job slot of the fleet was doing. Each
//! output is derived from that one stream. No verdict depends on it, so it is not replicated by Raft,
//! and [`Timeline::gaps`] says what it lacks.

mod builder;
mod chunk;
mod costs;
mod event;
mod fleet;
mod phases;
mod purpose;
mod series;
mod table;
mod usage;
mod workers;

pub use self::builder::{CampaignTotals, TimelineBuilder};
pub use self::chunk::{Chunk, ChunkDecoder, ChunkHeader, EventBuffer};
pub use self::costs::SeedCost;
pub use self::event::{Event, ExecutionCost, RESEND_PERIOD, SlotState, TaskEvent, TaskStatus};
pub use self::purpose::{Phase, Purpose};
pub use self::table::{
    Chart, ChartSeries, CpuTime, LastTask, PhaseTimes, Shares, SlotUse, TailCause, Timeline,
};
