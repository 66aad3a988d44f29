//! The command line. Doc comments in this module are the `--help` text.

mod campaign;
mod engine;
mod farm;
mod replay;
mod value;

use std::path::PathBuf;

use clap::{Args, Parser, Subcommand, ValueEnum};

pub use self::campaign::*;
pub use self::engine::*;
pub use self::farm::*;
pub use self::replay::*;

const OVERVIEW: &str = "\
Examples:
  syncsim run --scenario quick --engine-option bug=ack_before_sync   Find and shrink an injected bug
  syncsim replay syncsim-output/latest                               Replay its failures
  syncsim init my-engine                                             Start testing your own engine

Exit status (the first of 4, 3, 2, 1, 5 and 0 that applies):
  0  Complete, and every seed passed
  1  A failure
  2  Invalid arguments or input
  3  A harness error, including nondeterminism
  4  Incomplete: refused, canceled, interrupted, timed out or farm unreachable
  5  A failure needs review, and none is a regression";

/// Tests offline-first sync engines by deterministic simulation.
#[derive(Parser)]
#[command(name = "syncsim", version, after_help = OVERVIEW, max_term_width = 110)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a campaign, shrink its failures and write the output directory
    #[command(after_help = RUN_EXAMPLES)]
    Run(RunArguments),
    /// Execute a saved failure or a seed again, and explain the result
    #[command(after_help = REPLAY_EXAMPLES)]
    Replay(ReplayArguments),
    /// Shrink a failure with all passes, and save the result
    #[command(after_help = SHRINK_EXAMPLES)]
    Shrink(ShrinkArguments),
    /// Print the events of an execution, with the engine's log
    #[command(after_help = TRACE_EXAMPLES)]
    Trace(TraceArguments),
    /// Show the items, edits, timers and connections after an event, and export the disks
    #[command(after_help = INSPECT_EXAMPLES)]
    Inspect(InspectArguments),
    /// Compare two output directories: which problems are new, persisting or fixed
    #[command(
        after_help = "Examples:\n  syncsim compare nightly/monday nightly/tuesday\n  syncsim compare old new --json --output compare.html\n\nThe exit status is 1 if a problem is new, 3 if a campaign has a harness error, and 4 if one is incomplete."
    )]
    Compare(CompareArguments),
    /// Create a project with a working engine, scenario and test
    #[command(
        after_help = "Examples:\n  syncsim init my-engine\n  syncsim init my-engine --language typescript"
    )]
    Init(InitArguments),
    /// Compile a project into one build file
    #[command(
        after_help = "Examples:\n  syncsim build . --output engine.build\n  syncsim build . --target wasm --output engine.build"
    )]
    Build(BuildArguments),
    /// Validate an engine and a scenario, and estimate the cost of a campaign
    #[command(after_help = "Example:\n  syncsim check --engine . --scenario scenario.toml")]
    Check(CheckArguments),
    /// Show where an engine's CPU time goes: by node, cause, function and seed
    #[command(
        after_help = "Examples:\n  syncsim profile --engine . --scenario scenario.toml\n  syncsim profile --engine . --first-seed 17 --seed-count 1 --json"
    )]
    Profile(ProfileArguments),
    /// Manage the campaigns of a running farm
    #[command(subcommand, after_help = CAMPAIGN_EXAMPLES)]
    Campaign(CampaignCommand),
    /// Show each problem across a team's campaigns on a farm, and whether it is fixed
    #[command(after_help = HISTORY_EXAMPLES)]
    History(HistoryArguments),
    /// Create, start, inspect and stop a farm
    #[command(subcommand, after_help = FARM_EXAMPLES)]
    Farm(FarmCommand),
    /// Run a store node in the foreground
    #[command(after_help = "Example:\n  syncsim store --config farm/store-1/store.toml")]
    Store(StoreArguments),
    /// Run a worker in the foreground
    #[command(after_help = "Example:\n  syncsim worker --config farm/worker/worker.toml --jobs 4")]
    Worker(WorkerArguments),
    /// Print a shell completion script
    #[command(after_help = "Example:\n  source <(syncsim completions bash)")]
    Completions { shell: clap_complete::Shell },
}

#[derive(Args)]
pub struct CompareArguments {
    /// The output directory of the earlier campaign
    pub old: PathBuf,
    /// The output directory of the later campaign, whose build executes the earlier one's plans
    pub new: PathBuf,
    /// The page to write [default: compare.html in NEW]
    #[arg(long, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// Print the comparison as JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct InitArguments {
    /// A new or empty directory
    pub directory: PathBuf,
    /// The language of the engine
    #[arg(long, value_enum, default_value = "rust")]
    pub language: Language,
    /// Write only the SDK, into an existing project
    #[arg(long)]
    pub update_sdk: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Language {
    Rust,
    Typescript,
    /// A TypeScript client on expo-sqlite, NetInfo and `AppState`, with a Node server.
    ReactNative,
    /// Ordinary Linux executables on tokio, axum and SQLite.
    Process,
    /// An Android-style client on coroutines, OkHttp and SQLite.
    Kotlin,
    /// An iOS-style client on actors, URLSession and SQLite.
    Swift,
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn every_example_in_the_help_is_a_valid_command() {
        let command = Arguments::command();
        command.clone().debug_assert();
        let texts = command
            .get_subcommands()
            .map(|command| command.get_after_help().unwrap().to_string());
        let mut example_count = 0;
        for text in texts.chain([OVERVIEW.to_owned()]) {
            for line in text.lines().filter(|line| line.starts_with("  syncsim ")) {
                let example = line
                    .trim()
                    .split("  ")
                    .next()
                    .unwrap()
                    .split(" | ")
                    .next()
                    .unwrap();
                if let Err(error) = Arguments::try_parse_from(example.split(' ')) {
                    panic!("{example}: {error}");
                }
                example_count += 1;
            }
        }
        assert!(example_count > 20, "{example_count}");
    }
}
