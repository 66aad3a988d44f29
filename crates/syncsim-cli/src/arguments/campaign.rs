//! Arguments of `run` and `campaign`.

use std::path::PathBuf;
use std::time::Duration;

use clap::{ArgGroup, Args, Subcommand, value_parser};
use serde::Deserialize;
use serde::de::IntoDeserializer;
use syncsim_core::id::Seed;
use syncsim_farm::id::CampaignId;
use syncsim_farm::limits::MAX_SEED_COUNT;
use syncsim_farm::message::{CodeSharing, Labels, ProblemId};

use super::value::{parse_duration, parse_engine_option, parse_seed, parse_store_count};
use super::{EngineArguments, ScenarioArgument, WorkerCountArguments};
use crate::error::{CliError, CliResult};

pub const RUN_EXAMPLES: &str = "\
The same command after an interruption resumes the campaign.

Examples:
  syncsim run --scenario quick --engine-option bug=ack_before_sync
  syncsim run --engine . --scenario scenario.toml --seed-count 2000
  syncsim run --engine . --seed-count 50000 --farm client.toml --duration 8h";

pub const CAMPAIGN_EXAMPLES: &str = "\
Examples:
  syncsim campaign submit --farm client.toml --engine . --seed-count 50000
  syncsim campaign submit --farm client.toml --engine . --known-failures known --baseline @accepted
  syncsim campaign status 7402913358 --farm client.toml --watch
  syncsim campaign export 7402913358 --farm client.toml --wait --output-directory nightly
  syncsim campaign accept 7402913358 --farm client.toml --known-failures known";

pub const HISTORY_EXAMPLES: &str = "\
Examples:
  syncsim history --farm client.toml --label job=nightly
  syncsim history --farm client.toml --label job=nightly --output history.html
  syncsim history --farm client.toml --problem 5d0c41f7 --save-example example.json";

/// The value of `--baseline` for the build of the team's last `campaign accept`.
pub const ACCEPTED_BASELINE_NAME: &str = "@accepted";
const MAX_LISTED_CAMPAIGN_COUNT: i64 = 100_000;

/// What a campaign runs.
#[derive(Args)]
pub struct SpecArguments {
    #[command(flatten)]
    pub scenario: ScenarioArgument,
    /// The number of consecutive seeds; with --duration, the minimum
    #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = value_parser!(u64).range(1..=MAX_SEED_COUNT))]
    pub seed_count: u64,
    /// Run further consecutive seeds until this time has passed, and finish each that was begun
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "seed_count")]
    pub duration: Option<Duration>,
    /// The lowest seed
    #[arg(long, value_name = "SEED", default_value = "0", value_parser = parse_seed)]
    pub first_seed: Seed,
    /// How often a passing seed is executed; a failing one is always executed twice
    #[arg(long, value_name = "1|2", default_value_t = 2, value_parser = value_parser!(u8).range(1..=2))]
    pub execution_count: u8,
    /// Which seeds of a JavaScript engine share optimized code between their nodes
    #[arg(long, value_name = "never|by_plan|always", value_parser = parse_code_sharing)]
    pub code_sharing: Option<CodeSharing>,
    /// Shrink at most this many failures [default: all]
    #[arg(long, value_name = "COUNT")]
    pub max_shrink_count: Option<u64>,
    /// End each shrink after this time, with its smallest plan so far [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub shrink_timeout: Option<Duration>,
    /// On a farm, the team's campaigns with a higher number get job slots first
    #[arg(
        long,
        value_name = "NUMBER",
        default_value_t = 0,
        allow_negative_numbers = true
    )]
    pub priority: i32,
    /// A name for `campaign list` [default: the names of the engine and the scenario]
    #[arg(long)]
    pub name: Option<String>,
    #[command(flatten)]
    pub labels: LabelArguments,
    #[command(flatten)]
    pub engine: EngineArguments,
}

#[derive(Args)]
pub struct LabelArguments {
    /// A label that the campaign has on a farm, such as branch=main; repeatable
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    pub labels: Vec<(String, String)>,
}

impl LabelArguments {
    pub fn to_labels(&self) -> CliResult<Labels> {
        Labels::from_pairs(self.labels.iter().cloned())
            .map_err(|error| CliError::InvalidInput(format!("invalid --label: {error}")))
    }
}

fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

fn parse_code_sharing(text: &str) -> Result<CodeSharing, serde::de::value::Error> {
    CodeSharing::deserialize(text.into_deserializer())
}

/// Which failures are acceptable.
#[derive(Args)]
pub struct GateArguments {
    /// Failure files of known problems; the exit status is 0 if every failure is known
    #[arg(long, value_name = "DIRECTORY")]
    pub known_failures: Option<PathBuf>,
    /// The last accepted build, its output directory, or @accepted on a farm; a failure that it lacks is a regression
    #[arg(long, value_name = "BUILD", requires = "known_failures")]
    pub baseline: Option<PathBuf>,
    /// An engine option that fixes the known bugs; a failure that passes with it is explained
    #[arg(long = "fix-option", value_name = "KEY=VALUE", value_parser = parse_engine_option, requires = "known_failures")]
    pub fix_options: Vec<(String, String)>,
    /// A unified diff that fixes the known bugs; it is applied to a copy of the project
    #[arg(long, value_name = "FILE", requires = "known_failures")]
    pub fix_patch: Option<PathBuf>,
}

#[derive(Args)]
pub struct RunArguments {
    /// Where results are written [default: syncsim-output/ID, linked as syncsim-output/latest]
    #[arg(long, value_name = "DIRECTORY")]
    pub output_directory: Option<PathBuf>,
    /// Delete the results of an earlier campaign in the output directory, and start anew
    #[arg(long)]
    pub overwrite: bool,
    /// Stop after this time, write the verdicts so far and exit with status 4
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub timeout: Option<Duration>,
    #[command(flatten)]
    pub gate: GateArguments,
    /// Print the summary as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub spec: SpecArguments,
    /// Use a running farm instead of starting a local one
    #[arg(long, value_name = "CLIENT_CONFIG", help_heading = "Farm", conflicts_with_all = ["store_count", "jobs", "worker_count"])]
    pub farm: Option<PathBuf>,
    /// The number of store nodes of the local farm [default: 1]
    #[arg(long, value_name = "1|3|5", help_heading = "Farm", value_parser = parse_store_count)]
    pub store_count: Option<u64>,
    #[command(flatten, next_help_heading = "Farm")]
    pub workers: WorkerCountArguments,
}

#[derive(Args)]
pub struct ClientArguments {
    /// A client configuration file, or a directory made by `farm init`
    #[arg(long, value_name = "CLIENT_CONFIG", env = "SYNCSIM_FARM")]
    pub farm: PathBuf,
    /// How long to retry an unreachable farm [default: 15s; 5m while waiting for a campaign]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub retry_timeout: Option<Duration>,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct CampaignArguments {
    /// The ID that `campaign submit` printed
    #[arg(value_name = "CAMPAIGN_ID")]
    pub campaign: CampaignId,
    #[command(flatten)]
    pub client: ClientArguments,
}

#[derive(Args)]
#[command(group = ArgGroup::new("waiting").args(["known_failures", "wait"]).multiple(true))]
pub struct ExportArguments {
    #[command(flatten)]
    pub target: CampaignArguments,
    /// Where results are written [default: syncsim-output/ID, linked as syncsim-output/latest]
    #[arg(long, value_name = "DIRECTORY")]
    pub output_directory: Option<PathBuf>,
    #[command(flatten)]
    pub gate: GateArguments,
    /// Wait until the campaign ends, and write its failures meanwhile
    #[arg(long)]
    pub wait: bool,
    /// Stop waiting for the campaign or the gate after this time, and exit with status 4
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "waiting")]
    pub timeout: Option<Duration>,
    /// Delete the results of another campaign in the output directory
    #[arg(long)]
    pub overwrite: bool,
}

#[derive(Args)]
pub struct ListArguments {
    #[command(flatten)]
    pub client: ClientArguments,
    #[command(flatten, next_help_heading = "Selection")]
    pub labels: LabelArguments,
    /// List only this many of the newest campaigns [default: all]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=MAX_LISTED_CAMPAIGN_COUNT))]
    pub limit: Option<u32>,
}

#[derive(Args)]
pub struct AcceptArguments {
    #[command(flatten)]
    pub target: CampaignArguments,
    /// Gets a file for each problem that is not known yet; required if there is one
    #[arg(long, value_name = "DIRECTORY")]
    pub known_failures: Option<PathBuf>,
    /// Accept a campaign whose exit status is 1
    #[arg(long)]
    pub force: bool,
}

#[derive(Args)]
pub struct HistoryArguments {
    #[command(flatten)]
    pub client: ClientArguments,
    /// Also write the history as a page
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// Write the failure file of the problem's last campaign, and its build in builds/ beside it
    #[arg(long, value_name = "FILE", requires = "problem")]
    pub save_example: Option<PathBuf>,
    #[command(flatten, next_help_heading = "Selection")]
    pub labels: LabelArguments,
    /// Read only this many of the newest campaigns
    #[arg(long, value_name = "COUNT", default_value_t = 2000, value_parser = value_parser!(u32).range(1..=MAX_LISTED_CAMPAIGN_COUNT))]
    pub limit: u32,
    /// Show only this problem, with each of its campaigns
    #[arg(long, value_name = "ID")]
    pub problem: Option<ProblemId>,
}

#[derive(Subcommand)]
pub enum CampaignCommand {
    /// Submit a campaign and print its ID
    Submit {
        #[command(flatten)]
        client: ClientArguments,
        /// Submitting again with the same key returns the same campaign [default: random]
        #[arg(long, value_name = "KEY")]
        idempotency_key: Option<String>,
        #[command(flatten)]
        gate: GateArguments,
        #[command(flatten)]
        spec: Box<SpecArguments>,
    },
    /// Print a campaign's progress and failure groups; the exit status is 4 until it is complete
    Status {
        #[command(flatten)]
        target: CampaignArguments,
        /// Show progress, workers and new failure groups until the campaign ends
        #[arg(long)]
        watch: bool,
    },
    /// List the team's campaigns
    List(ListArguments),
    /// Wait until a campaign ends, and exit with its status
    Wait {
        #[command(flatten)]
        target: CampaignArguments,
        /// Exit with status 4 after this time; the campaign continues
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        timeout: Option<Duration>,
    },
    /// Write a campaign's output directory, and exit with the campaign's status
    Export(ExportArguments),
    /// Write the files of a reviewed campaign's new problems, and make its build the baseline @accepted
    Accept(AcceptArguments),
    /// Stop a campaign and keep its verdicts
    Cancel(CampaignArguments),
    /// Delete a campaign that has ended, with its verdicts and failures
    Delete(CampaignArguments),
}
