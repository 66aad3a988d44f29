//! Arguments of `replay`, `shrink` and `trace`.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use syncsim_core::id::{MessageKey, NodeId, Seed};
use syncsim_report::trace_text::DEFAULT_MAX_PAYLOAD_BYTES;

use super::value::{parse_duration, parse_event_range, parse_node, parse_seed};
use super::{EngineArguments, JobArgument, ScenarioArgument};

pub const REPLAY_EXAMPLES: &str = "\
A failure runs on its saved build, and its trace hash is compared. With --engine it runs on that build
instead, with its saved engine options, which --engine-option overrides.

Examples:
  syncsim replay nightly/failures/17.json              The shrunk plan, on the saved build
  syncsim replay nightly/failures/17.json --original   The seed's whole plan
  syncsim replay nightly/failures/17.json --edited     The plan after you have edited it
  syncsim replay nightly/failures/17.json --without-step 812 --drop-message 3f2aa4b651314b06
  syncsim replay nightly/failures/17.json --engine .   The shrunk plan, on a fix
  syncsim replay nightly/failures/17.json --farm farm  On a worker, as for another platform's build
  syncsim replay regressions --engine .                Every failure file of a directory
  syncsim replay --seed 17 --scenario quick";

pub const SHRINK_EXAMPLES: &str = "\
Examples:
  syncsim shrink nightly/failures/17.json
  syncsim shrink --seed 17 --engine . --scenario quick --output regressions/17.json";

pub const TRACE_EXAMPLES: &str = "\
An event must match each kind of filter that is given, and one of that filter's values.

Examples:
  syncsim trace nightly/failures/17.json --node 1 --node backend
  syncsim trace nightly/failures/17.json --original --edit 812
  syncsim trace nightly/failures/17.json --original --events 5000..5100 --json | jq .event";

pub const INSPECT_EXAMPLES: &str = "\
Examples:
  syncsim inspect nightly/failures/17.json                  The state in which the failure was found
  syncsim inspect nightly/failures/17.json --event 40 --node 1 --export-disk disks";

/// Selects a plan: that of a failure file, or that of a seed.
#[derive(Args)]
pub struct PlanArguments {
    /// A file of an output directory's failures/; `replay` also takes a directory
    #[arg(value_name = "FAILURE_FILE", required_unless_present = "seed", conflicts_with_all = ["seed", "scenario"])]
    pub path: Option<PathBuf>,
    /// Use this seed's plan instead of a failure file
    #[arg(long, value_parser = parse_seed)]
    pub seed: Option<Seed>,
    /// Do not apply the engine options that the failure file records
    #[arg(long, conflicts_with = "seed")]
    pub ignore_saved_options: bool,
    /// Execute on the workers of this farm: a client configuration file, or a farm's directory
    #[arg(long, value_name = "CONFIG")]
    pub farm: Option<PathBuf>,
    /// Stop after this time and exit with status 4; the same `shrink` command continues
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub timeout: Option<Duration>,
    #[command(flatten)]
    pub scenario: ScenarioArgument,
    #[command(flatten)]
    pub engine: EngineArguments,
}

/// Selects another plan than the shrunk one of a failure file.
#[derive(Args)]
pub struct PlanVariantArguments {
    /// Use the seed's whole plan instead of the shrunk plan
    #[arg(long)]
    pub original: bool,
    /// The file's plan was edited: compare its result with the saved one, instead of requiring that
    #[arg(long, conflicts_with = "seed")]
    pub edited: bool,
    /// Remove the step with this ID from the plan; repeat it for several
    #[arg(long = "without-step", value_name = "ID", value_delimiter = ',')]
    pub removed_steps: Vec<u32>,
    /// Drop the message with this key, which `trace` prints; repeat it for several
    #[arg(long = "drop-message", value_name = "KEY", value_delimiter = ',')]
    pub dropped_messages: Vec<MessageKey>,
}

impl PlanVariantArguments {
    pub fn has_changes(&self) -> bool {
        !self.removed_steps.is_empty() || !self.dropped_messages.is_empty()
    }
}

#[derive(Args)]
pub struct InspectArguments {
    /// Show the state after the handler with this index, which `trace` prints [default: the last]
    #[arg(long, value_name = "INDEX")]
    pub event: Option<u64>,
    /// Show only this node: `backend` or a client's number
    #[arg(long, value_name = "NODE", value_parser = parse_node)]
    pub node: Option<NodeId>,
    /// Write each shown device's disk into this new or empty directory
    #[arg(long, value_name = "DIRECTORY")]
    pub export_disk: Option<PathBuf>,
    /// Print the state as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub variant: PlanVariantArguments,
    #[command(flatten)]
    pub plan: PlanArguments,
}

#[derive(Args)]
pub struct ReplayArguments {
    #[command(flatten)]
    pub variant: PlanVariantArguments,
    /// Stop before this event: in Node's inspector for JavaScript, or else by a printed gdb command
    #[arg(long, value_name = "INDEX", conflicts_with_all = ["json", "farm"])]
    pub debug_event: Option<u64>,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub jobs: JobArgument,
    #[command(flatten)]
    pub plan: PlanArguments,
}

#[derive(Args)]
pub struct ShrinkArguments {
    /// The failure file to write [default: FAILURE_FILE itself]
    #[arg(long, value_name = "FILE", required_unless_present = "path")]
    pub output: Option<PathBuf>,
    /// End the search after this time, and write its smallest plan so far
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub shrink_timeout: Option<Duration>,
    /// Print the failure file instead of an explanation
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub jobs: JobArgument,
    #[command(flatten)]
    pub plan: PlanArguments,
}

#[derive(Args)]
pub struct TraceArguments {
    #[command(flatten)]
    pub variant: PlanVariantArguments,
    /// Print JSON Lines
    #[arg(long)]
    pub json: bool,
    /// Print each timer that fires without effect, instead of one line for consecutive ones
    #[arg(long, conflicts_with = "json")]
    pub all_timers: bool,
    /// Cut the payload of each message after this many bytes
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_MAX_PAYLOAD_BYTES, conflicts_with = "json")]
    pub max_payload_bytes: usize,
    #[command(flatten)]
    pub plan: PlanArguments,
    #[command(flatten)]
    pub filters: TraceFilterArguments,
}

#[derive(Args)]
#[command(next_help_heading = "Filters")]
pub struct TraceFilterArguments {
    /// Events on this node: `backend` or a client's number
    #[arg(long = "node", value_name = "NODE", value_delimiter = ',', value_parser = parse_node)]
    pub nodes: Vec<NodeId>,
    /// This notebook's edits, acknowledgements and digests, and the messages that the edits caused
    #[arg(long = "notebook", value_name = "NUMBER", value_delimiter = ',')]
    pub notebooks: Vec<u32>,
    /// This edit, its acknowledgements, and the messages that it caused
    #[arg(long = "edit", value_name = "NUMBER", value_delimiter = ',')]
    pub edits: Vec<u32>,
    /// Events with an index in this inclusive range; either bound may be omitted
    #[arg(long, value_name = "FIRST..LAST", value_parser = parse_event_range)]
    pub events: Option<RangeInclusive<u64>>,
    /// Only the engine's log
    #[arg(long)]
    pub log_only: bool,
}
