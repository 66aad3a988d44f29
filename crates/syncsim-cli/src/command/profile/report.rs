//! Sums the profiles of seeds into the result of `syncsim profile`.

use std::collections::BTreeMap;

use serde::Serialize;
use syncsim_core::id::{Seed, TraceHash};
use syncsim_core::result::{HarnessError, Outcome};
use syncsim_executor::{
    CauseKind, EventClass, EventUsage, Profile, ProfileResult, ProfiledFunction, ProfiledHost,
};

const PROFILE_VERSION: u32 = 1;

/// Each list but `errors` is sorted by descending time.
#[derive(Serialize)]
pub struct ProfileReport {
    version: u32,
    pub cpu_seconds: f64,
    pub sample_count: u64,
    pub setup_seconds: f64,
    pub simulator_seconds: f64,
    pub unsampled_seconds: f64,
    pub nodes: Vec<UsageRow<NodeKey>>,
    pub causes: Vec<UsageRow<CauseKey>>,
    pub functions: Vec<FunctionRow>,
    /// Why functions are missing.
    pub function_notes: Vec<&'static str>,
    pub seeds: Vec<SeedRow>,
    pub errors: Vec<SeedError>,
}

#[derive(Serialize)]
pub struct UsageRow<Key> {
    #[serde(flatten)]
    pub key: Key,
    pub cpu_seconds: f64,
    pub event_count: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct NodeKey {
    /// `backend`, or `clients` for all of them.
    pub node: &'static str,
    pub process: Option<String>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct CauseKey {
    pub cause: CauseKind,
    pub timer: Option<String>,
}

#[derive(Serialize)]
pub struct FunctionRow {
    #[serde(flatten)]
    pub key: ProfiledFunction,
    pub self_seconds: f64,
    pub total_seconds: f64,
}

#[derive(Serialize)]
pub struct SeedRow {
    pub seed: Seed,
    pub cpu_seconds: f64,
    pub event_count: u64,
    pub edit_count: u64,
    pub is_passing: bool,
    trace_hash: TraceHash,
}

#[derive(Serialize)]
pub struct SeedError {
    pub seed: Seed,
    #[serde(flatten)]
    pub error: HarnessError,
}

#[derive(Default)]
pub struct ProfileSums {
    profile: Profile,
    seeds: Vec<SeedRow>,
    errors: Vec<SeedError>,
}

impl ProfileSums {
    pub fn add_seed(&mut self, seed: Seed, result: ProfileResult) {
        let (report, profile) = match result {
            Ok(pair) => pair,
            Err(error) => return self.errors.push(SeedError { seed, error }),
        };
        self.profile.add_profile(profile, 1.0);
        self.seeds.push(SeedRow {
            seed,
            cpu_seconds: report.cpu_micros as f64 / 1e6,
            event_count: report.result.event_count,
            edit_count: report.result.edit_count.into(),
            is_passing: report.result.outcome == Outcome::Pass,
            trace_hash: report.result.trace_hash,
        });
    }

    pub fn into_report(mut self, hosts: &[ProfiledHost]) -> ProfileReport {
        let profile = self.profile;
        let convert_function = |(key, usage): (_, syncsim_executor::FunctionUsage)| FunctionRow {
            key,
            self_seconds: usage.self_seconds,
            total_seconds: usage.total_seconds,
        };
        let mut functions = Vec::from_iter(profile.functions.into_iter().map(convert_function));
        functions.sort_by(|left, right| right.self_seconds.total_cmp(&left.self_seconds));
        self.seeds
            .sort_by(|left, right| right.cpu_seconds.total_cmp(&left.cpu_seconds));
        self.errors.sort_by_key(|error| error.seed);
        ProfileReport {
            version: PROFILE_VERSION,
            cpu_seconds: self
                .seeds
                .iter()
                .fold(0.0, |sum, row| sum + row.cpu_seconds),
            sample_count: profile.sample_count,
            setup_seconds: profile.setup_seconds,
            simulator_seconds: profile.simulator_seconds,
            unsampled_seconds: profile.unsampled_seconds,
            nodes: sum_events(&profile.events, |class| NodeKey {
                node: if class.is_backend {
                    "backend"
                } else {
                    "clients"
                },
                process: class.process.clone(),
            }),
            causes: sum_events(&profile.events, |class| CauseKey {
                cause: class.cause,
                timer: class.timer.clone(),
            }),
            function_notes: list_function_notes(hosts, functions.is_empty()),
            functions,
            seeds: self.seeds,
            errors: self.errors,
        }
    }
}

fn sum_events<Key: Ord>(
    events: &BTreeMap<EventClass, EventUsage>,
    get_key: impl Fn(&EventClass) -> Key,
) -> Vec<UsageRow<Key>> {
    let mut sums = BTreeMap::<Key, EventUsage>::new();
    for (class, usage) in events {
        let sum = sums.entry(get_key(class)).or_default();
        sum.cpu_seconds += usage.cpu_seconds;
        sum.event_count += usage.event_count;
    }
    let mut rows = Vec::from_iter(sums.into_iter().map(|(key, usage)| UsageRow {
        key,
        cpu_seconds: usage.cpu_seconds,
        event_count: usage.event_count,
    }));
    rows.sort_by(|left, right| right.cpu_seconds.total_cmp(&left.cpu_seconds));
    rows
}

fn list_function_notes(hosts: &[ProfiledHost], has_no_function: bool) -> Vec<&'static str> {
    let find_note = |host: &ProfiledHost| match host {
        ProfiledHost::Process => {
            Some("Functions are not resolved in the programs of the process host.")
        }
        ProfiledHost::Stdio => {
            Some("Functions are not resolved in an engine of the stdio protocol.")
        }
        ProfiledHost::Rust if hosts.len() > 1 => {
            Some("Functions are not resolved in a Rust part of a build that also has other hosts.")
        }
        ProfiledHost::Rust if has_no_function => Some(
            "No function was resolved: there are too few samples, the runner has no symbols, or its \
             parts run as child processes.",
        ),
        ProfiledHost::JavaScript if has_no_function => Some(
            "No JavaScript function was resolved: there are too few samples, or the project needs \
             `syncsim init --update-sdk`.",
        ),
        ProfiledHost::Rust | ProfiledHost::JavaScript => None,
    };
    hosts.iter().filter_map(find_note).collect()
}
