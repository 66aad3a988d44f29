//! The leader's scheduler. Its state is soft: it is rebuilt from [`SchedulerEvent`]s and the workers'
//! requests after each leader change, and no result depends on it.
//!
//! `handle` is the asynchronous shell. The other files are a state machine without I/O or a clock.
//!
//! | Modules | Job |
//! | --- | --- |
//! | `state`, `event`, `exchange`, `timeouts`, `status` | The state machine's inputs and outputs |
//! | `campaign`, `task_table`, `lease`, `work_kind` | Which tasks are left, and who has them |
//! | `triage`, `campaign_triage`, `gate`, `gate_builds` | When failures are shrunk and judged, and on which workers |
//! | `campaign_table`, `backlog`, `ranking`, `borrowing` | Which campaign gets a job slot |
//! | `long_seeds`, `precomputation`, `precomputation_table` | What idle slots do for a long seed before its verdict |
//! | `fleet`, `worker`, `reconciliation`, `machine_health` | What the workers hold and may run |
//! | `assignment`, `preemption`, `shared_slots`, `displacement` | Leases for each kind of job slot |
//! | `build_offers`, `build_holders` | Which workers prepare a build |
//! | `expiry`, `loss_evidence`, `saved_leases` | What a lost worker means for its tasks |
//! | `plan_sizes`, `cost_model`, `seed_costs`, `inherited_seeds` | Which seeds are long |
//! | `memory_model`, `memory_placement`, `large_tasks` | Which workers have the memory for a task |
//! | `open_range` | How many seeds a campaign with a duration gets |
//! | `campaign_estimates`, `seed_times`, `task_prediction`, `duration_fit`, `pace`, `hedging`, `time_left` | When tasks will end |

mod assignment;
mod backlog;
mod borrowing;
mod build_holders;
mod build_offers;
mod campaign;
mod campaign_estimates;
mod campaign_fleet;
mod campaign_table;
mod campaign_triage;
mod confinement;
mod cost_model;
mod displacement;
mod duration_fit;
mod event;
mod exchange;
mod expiry;
mod fleet;
mod gate;
mod gate_builds;
mod handle;
mod hedging;
mod inherited_seeds;
mod large_tasks;
mod lease;
mod long_seeds;
mod loss_evidence;
mod machine_health;
mod memory_model;
mod memory_placement;
mod open_range;
mod pace;
mod plan_sizes;
mod precomputation;
mod precomputation_table;
mod preemption;
mod ranking;
mod reconciliation;
mod saved_leases;
mod seed_costs;
mod seed_times;
mod shared_slots;
mod slot;
mod speculation;
mod state;
mod status;
mod task_prediction;
mod task_table;
#[cfg(test)]
mod tests;
mod time_left;
mod timeouts;
mod triage;
mod untouched_seeds;
mod work_kind;
mod worker;

use std::time::Duration;

pub use syncsim_farm::config::SchedulerConfig;

pub use self::event::*;
pub use self::handle::{Assignment, PendingCommit, SchedulerHandle};
pub use self::plan_sizes::PlanSizes;

/// How often the leader calls [`SchedulerHandle::advance_time`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
