//! Tests syncsim's oracles on mutants of the reference engine and the templates. `scripts/mutation`
//! runs it, and docs/internals/bug-detection.md describes the method.

mod classification;
mod combined_build;
mod engine;
mod execution;
mod generator;
mod mutant;
mod process;
mod project;
mod record;
mod schedule;
mod score;
mod selection;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};

use crate::classification::Classification;
use crate::engine::Engine;
use crate::mutant::Mutant;
use crate::project::Project;
use crate::record::{Record, Status};
use crate::schedule::Settings;
use crate::score::{Score, TABLE_HEADER};
use crate::selection::Selection;

/// Tests the oracles by mutation. The current directory must be the root of the repository.
#[derive(Parser)]
enum Command {
    /// Print the key of each mutant
    List(Selection),
    /// Test mutants, and fail if a result contradicts the classification of survivors
    Run(RunArguments),
    /// Print the score of the results files of several runs, and fail as `run` does
    Score {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
}

#[derive(Args)]
struct RunArguments {
    #[command(flatten)]
    selection: Selection,
    /// The number of threads for each engine [default: the number of cores]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    #[arg(long, default_value_t = 0)]
    first_seed: u32,
    #[arg(long, default_value_t = 1000)]
    quick_seed_count: u32,
    #[arg(long, default_value_t = 300)]
    release_seed_count: u32,
    /// Write one JSON line for each mutant to this file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
}

fn main() -> Result<()> {
    let repository = std::env::current_dir()?;
    let records = match Command::parse() {
        Command::List(selection) => {
            for &engine in &selection.engines {
                for mutant in prepare_engine(engine, &selection, &repository)?.1 {
                    writeln!(std::io::stdout(), "{}", mutant.key)?;
                }
            }
            return Ok(());
        }
        Command::Run(arguments) => run_mutants(&arguments, &repository)?,
        Command::Score { paths } => read_records(&paths)?,
    };
    print_score(&records, &repository)
}

/// Returns the project of `engine` and its selected mutants.
fn prepare_engine(
    engine: Engine,
    selection: &Selection,
    repository: &Path,
) -> Result<(Project, Vec<Mutant>)> {
    let project = Project::create(engine, repository)?;
    let mutants = generator::list_mutants(engine, &project.get_directory(), repository)?;
    let classification = Classification::load(engine, repository)?;
    let stale_keys = classification.list_stale_keys(&mutants);
    ensure!(
        stale_keys.is_empty(),
        "survivors/{engine}.toml lists mutants that do not exist; update or delete {stale_keys:#?}"
    );
    let selected_mutants = selection.select_mutants(engine, mutants, repository)?;
    Ok((project, selected_mutants))
}

fn run_mutants(arguments: &RunArguments, repository: &Path) -> Result<Vec<Record>> {
    let core_count = std::thread::available_parallelism()?;
    let settings = Settings {
        thread_count: arguments.jobs.unwrap_or(core_count).get(),
        first_seed: arguments.first_seed.into(),
        quick_seed_count: arguments.quick_seed_count.into(),
        release_seed_count: arguments.release_seed_count.into(),
    };
    let results_file = arguments.results.as_ref().map(File::create).transpose()?;
    let records = Mutex::new(Vec::new());
    let report = |mutant: &Mutant, status| {
        let mut records = records.lock().expect("no holder panics");
        let record = Record {
            key: mutant.key.clone(),
            engine: mutant.engine,
            status,
        };
        writeln!(std::io::stdout(), "{}: {}", record.status, record.key)?;
        if let Some(mut file) = results_file.as_ref() {
            writeln!(file, "{}", serde_json::to_string(&record)?)?;
        }
        records.push(record);
        Ok(())
    };
    schedule::run_threads(&arguments.selection.engines, |&engine| {
        let (project, mutants) = prepare_engine(engine, &arguments.selection, repository)?;
        if mutants.is_empty() {
            return Ok(());
        }
        schedule::test_mutants(engine, &project, &mutants, &settings, &report)
    })?;
    Ok(records.into_inner()?)
}

/// Of several records of one mutant, the last one counts.
fn read_records(paths: &[PathBuf]) -> Result<Vec<Record>> {
    let mut records = BTreeMap::new();
    for path in paths {
        let text = fs::read_to_string(path);
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        for line in text.lines() {
            let record: Record = serde_json::from_str(line)?;
            records.insert(record.key.clone(), record);
        }
    }
    Ok(records.into_values().collect())
}

fn print_score(records: &[Record], repository: &Path) -> Result<()> {
    let mut lines = vec![TABLE_HEADER.to_owned()];
    let mut cause_lines = Vec::new();
    let mut errors = Vec::new();
    for engine in Engine::ALL {
        let classification = Classification::load(engine, repository)?;
        let mut score = Score::default();
        for record in records.iter().filter(|record| record.engine == engine) {
            score.add_record(record, &classification);
        }
        lines.push(score.format_row(engine));
        cause_lines.push(format!("{engine}: {:?}", score.cause_counts));
        errors.extend(score.errors);
    }
    lines.extend(cause_lines);
    writeln!(std::io::stdout(), "\n{}", lines.join("\n"))?;
    let is_viable = |record: &Record| !matches!(record.status, Status::Unviable);
    ensure!(records.iter().any(is_viable), "no mutant was executed");
    ensure!(errors.is_empty(), "\n{}", errors.join("\n"));
    Ok(())
}
