//! Runs a range of seeds. The exit status is 1 if any seed has a violation.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;
use syncsim_farm_simulation::{Defect, run_seeds};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Simulates the farm under faults and checks its guarantees.
///
/// Set RUST_LOG=info to see the faults and elections of a seed.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 100)]
    seed_count: u64,
    /// The number of threads [default: the number of cores]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Remove a safeguard; a build with `--features defects` has more of them
    #[arg(long)]
    defect: Option<Defect>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter);
        let timer: fn(&mut Writer<'_>) -> std::fmt::Result = write_virtual_time;
        subscriber
            .with_timer(timer)
            .with_writer(std::io::stderr)
            .init();
    }
    let job_count = arguments.jobs.or(std::thread::available_parallelism().ok());
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seed_count);
    let mut run_count = 0;
    let mut violation_count = 0;
    let mut event_counts = BTreeMap::<String, u64>::new();
    run_seeds(
        seeds,
        job_count.map_or(1, NonZero::get),
        arguments.defect,
        |seed, report| {
            run_count += 1;
            if let Some(violation) = report.violation {
                violation_count += 1;
                println!("seed {seed}: {violation}");
            }
            for (name, count) in report.event_counts {
                *event_counts.entry(name).or_default() += count;
            }
            true
        },
    );
    println!("events: {event_counts:?}");
    println!("{run_count} seeds, {violation_count} with a violation");
    ExitCode::from(u8::from(violation_count > 0))
}

/// Writes the virtual time since the thread's first log line.
fn write_virtual_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    thread_local!(static START: tokio::time::Instant = tokio::time::Instant::now());
    write!(
        writer,
        "{:8.3}",
        START.with(|start| start.elapsed().as_secs_f64())
    )
}
