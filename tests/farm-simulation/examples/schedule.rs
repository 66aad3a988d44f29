//! Prints how far campaigns with recorded costs end above their floor, with and without predictions.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use syncsim_core::id::Seed;
use syncsim_farm::id::SeedRange;
use syncsim_farm_simulation::{RecordedCampaign, RecordedCosts, ShortCampaign, measure_schedule};

#[derive(Parser)]
struct Arguments {
    /// A file of `recorded_costs/`
    recording: PathBuf,
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    #[arg(long, default_value_t = 25)]
    worker_count: u64,
    #[arg(long, default_value_t = 8)]
    job_count: u64,
    /// The number of campaigns of each kind, each with other seeds
    #[arg(long, default_value_t = 3)]
    run_count: u64,
    #[arg(long)]
    short_campaign: Option<ShortCampaign>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let text = std::fs::read_to_string(&arguments.recording)?;
    let costs = Arc::new(RecordedCosts::parse("recorded", &text).ok_or("invalid recording")?);
    for (has_predictions, has_failures) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        print!("has_predictions={has_predictions} has_failures={has_failures}:");
        for run_index in 0..arguments.run_count {
            let campaign = RecordedCampaign {
                costs: costs.clone(),
                seeds: SeedRange {
                    first: Seed(run_index * arguments.seed_count),
                    count: arguments.seed_count,
                },
                worker_count: arguments.worker_count,
                job_count: arguments.job_count,
                has_predictions,
                has_failures,
                short_campaign: arguments.short_campaign,
            };
            let report = measure_schedule(run_index, &campaign);
            let ratio = report.verdict_time.div_duration_f64(report.floor);
            print!(" {ratio:.3} x {:.0?}", report.floor);
            (report.short_verdict_time).inspect(|time| print!(" (short: {time:.1?})"));
        }
        println!();
    }
    Ok(())
}
