//! The findings of `syncsim check`, as JSON and as text.

use serde::Serialize;
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_report::html::describe_containment;
use syncsim_report::text::{
    escape_lines, format_count, format_quantity, format_seconds, join_items,
};
use syncsim_runner::EngineDescription;

use crate::error::ExitStatus;
use crate::local_farm::count_cores;
use crate::replay::format_finding;

pub const SAMPLE_SEED_COUNT: u64 = 8;
const ESTIMATED_CAMPAIGN_SEED_COUNT: u64 = 50_000;

#[derive(Serialize)]
pub struct CheckReport {
    pub version: u32,
    pub outcome: &'static str,
    pub engine: EngineDescription,
    pub contract_exclusions: Vec<String>,
    /// The calls in a Rust project that need a tokio runtime, each with its line and replacement.
    pub tokio_calls: Vec<String>,
    /// The containment mechanisms that failed their self-test on this host.
    pub missing_mechanisms: Vec<String>,
    pub fault_free_outcome: Outcome,
    /// `None` if the fault-free run did not pass.
    pub sample: Option<SampleReport>,
}

/// What the first seeds of the scenario gave.
#[derive(Default, Serialize)]
pub struct SampleReport {
    /// The seeds that were stopped at the CPU timeout. They make the estimates lower bounds.
    pub timeout_count: u64,
    pub mean_cpu_seconds: f64,
    pub peak_memory_bytes: u64,
    pub event_count: u64,
    pub busiest_timer: Option<String>,
    pub busiest_timer_count: u64,
    /// The worst outcome other than a pass, and its seed.
    pub finding: Option<(Seed, Outcome)>,
}

impl SampleReport {
    pub fn get_status(&self) -> ExitStatus {
        match &self.finding {
            Some((_, outcome)) => outcome.into(),
            None if self.timeout_count == SAMPLE_SEED_COUNT => ExitStatus::Incomplete,
            None => ExitStatus::Success,
        }
    }

    pub fn record_outcome(&mut self, seed: Seed, outcome: Outcome) {
        if ExitStatus::from(&outcome) > self.get_status() {
            self.finding = Some((seed, outcome));
        }
    }
}

pub fn format_report(report: &CheckReport) -> String {
    let engine = &report.engine;
    let contract = &report.engine.contract;
    let format_row = |label: &str, text: &str| {
        format!(
            "{label:<16}{}",
            escape_lines(text, &" ".repeat(16)).trim_start()
        )
    };
    let mut contract_lines = vec![format!(
        "{} transport, converges within {}, edit kinds {}",
        format!("{:?}", contract.transport_mode).to_lowercase(),
        contract.max_convergence_time,
        join_items(&contract.edit_kinds),
    )];
    contract_lines.extend(report.contract_exclusions.iter().cloned());
    let missing_checks = engine.unknown_members.list_missing_checks();
    if !missing_checks.is_empty() {
        contract_lines.push(format!(
            "Checks that need a new build: {}",
            join_items(missing_checks)
        ));
    }
    let containment_lines = [
        &[describe_containment(engine.containment_level).to_owned()],
        &report.missing_mechanisms[..],
    ]
    .concat();
    let mut lines = vec![
        format_row(
            "Engine",
            &format!(
                "{} on {}, model {}",
                engine.engine_name, engine.platform, engine.model_name
            ),
        ),
        format_row("Contract", &contract_lines.join("\n")),
        format_row("Containment", &containment_lines.join("\n")),
        format!(
            "{:<16}{}",
            "Fault-free run",
            format_finding(&report.fault_free_outcome, engine)
        ),
    ];
    if !report.tokio_calls.is_empty() {
        lines.push(format_row("Tokio calls", &report.tokio_calls.join("\n")));
    }
    if let Some(sample) = &report.sample {
        lines.push(format_row("Cost", &describe_cost(sample)));
        lines.push(format_row("Busiest timer", &describe_busiest_timer(sample)));
        let (label, outcome) = match &sample.finding {
            Some((seed, outcome)) => (format!("Seed {seed}"), outcome),
            None => (
                format_quantity(SAMPLE_SEED_COUNT - sample.timeout_count, "seed"),
                &Outcome::Pass,
            ),
        };
        if sample.timeout_count < SAMPLE_SEED_COUNT {
            lines.push(format!("{label:<16}{}", format_finding(outcome, engine)));
        } else {
            let text = "INCOMPLETE: raise --cpu-timeout, or choose a smaller --scenario";
            lines.push(format_row(
                &format_quantity(SAMPLE_SEED_COUNT, "seed"),
                text,
            ));
        }
    }
    lines.join("\n")
}

fn describe_cost(sample: &SampleReport) -> String {
    let campaign_seconds = sample.mean_cpu_seconds * 2.0 * ESTIMATED_CAMPAIGN_SEED_COUNT as f64;
    let bound = if sample.timeout_count > 0 {
        "at least"
    } else {
        "about"
    };
    let mut text = format!(
        "{bound} {} of CPU time an execution (mean of {SAMPLE_SEED_COUNT} seeds), up to {} MiB\n\
         {} seeds, each executed twice: {bound} {} of CPU time, or {} on {}",
        format_seconds(sample.mean_cpu_seconds),
        sample.peak_memory_bytes >> 20,
        format_count(ESTIMATED_CAMPAIGN_SEED_COUNT),
        format_seconds(campaign_seconds),
        format_seconds(campaign_seconds / f64::from(count_cores())),
        format_quantity(count_cores().into(), "core"),
    );
    if sample.timeout_count > 0 {
        text += &format!(
            "\n{} had no result within --cpu-timeout",
            format_quantity(sample.timeout_count, "seed")
        );
    }
    text
}

fn describe_busiest_timer(sample: &SampleReport) -> String {
    sample
        .busiest_timer
        .as_ref()
        .map_or("none in the seeds with a result".to_owned(), |name| {
            format!(
                "{name}: {} of {}",
                format_count(sample.busiest_timer_count),
                format_quantity(sample.event_count, "event")
            )
        })
}
