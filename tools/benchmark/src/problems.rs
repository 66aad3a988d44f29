//! Fits and evaluates the clustering of failures into problems.
//!
//! The bugs are divided into two halves. Each half has a campaign for each bug alone, and as many
//! with four of its bugs. Weights that were fitted on one half are evaluated on the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use rayon::prelude::*;
use syncsim_core::id::Seed;
use syncsim_core::result::Outcome;
use syncsim_generator::scenario::Scenario;
use syncsim_problems::{
    EvidenceCollector, FailureSet, FoundProblem, LabeledCampaign, Origin, Weights,
    find_weighted_problems, fit_weights,
};
use syncsim_reference::Bug;
use syncsim_runner::ExecutionLimits;
use syncsim_shrink::ShrinkOutcome;
use syncsim_task::{LocalPool, TaskQueue};

use crate::Arguments;
use crate::runner::{Runner, create_build};

const MIXTURE_SIZE: usize = 4;
const MIXTURES_PER_BUG: usize = 2;
/// Shrinking takes most of the time.
const MAX_FAILURE_COUNT: usize = 120;
/// As many as `syncsim run` executes for up to 1,600 seeds.
const SAMPLE_COUNT: usize = 64;
const MERGE_THRESHOLDS: [f64; 4] = [0.2, 0.6, 1.0, 1.5];
const VARIANT_THRESHOLDS: [f64; 7] = [f64::INFINITY, 0.5, 0.0, -0.5, -1.0, -1.5, -2.0];

/// The campaigns of one half.
struct Campaigns {
    /// Those with one bug come first.
    all: Vec<LabeledCampaign>,
    single_bug_count: usize,
}

#[derive(Clone, Copy, Default)]
struct Score {
    bug_count: usize,
    /// Without variants.
    problem_count: usize,
    variant_count: usize,
    /// The bugs that are the example of a problem which is no variant.
    leading_bug_count: usize,
    /// The bugs that are the example of a problem or a variant.
    listed_bug_count: usize,
}

pub fn print_fitted_weights(arguments: &Arguments, scenario: &Scenario) -> bool {
    let mut random = fastrand::Rng::with_seed(arguments.first_seed.into());
    let mut bugs = arguments.bugs.clone();
    random.shuffle(&mut bugs);
    let (first_bugs, second_bugs) = bugs.split_at(bugs.len() / 2);
    let halves = [first_bugs, second_bugs].map(|bugs| {
        let mut sets = Vec::from_iter(bugs.iter().map(|&bug| vec![bug]));
        let draw_mixture = |_| random.choose_multiple(bugs.iter().copied(), MIXTURE_SIZE);
        sets.extend(Vec::from_iter(
            (0..MIXTURES_PER_BUG * bugs.len()).map(draw_mixture),
        ));
        let run = |(index, bugs): (usize, &Vec<Bug>)| {
            let first_seed = u64::from(arguments.first_seed) << 32 | (index as u64) << 20;
            run_campaign(
                arguments,
                bugs,
                scenario,
                first_seed..first_seed + u64::from(arguments.seed_count),
            )
        };
        Campaigns {
            all: sets
                .par_iter()
                .with_max_len(1)
                .enumerate()
                .map(run)
                .collect(),
            single_bug_count: bugs.len(),
        }
    });
    println!("Current weights");
    print_scores(&halves, [Weights::FITTED; 2]);
    println!("Weights of the other half");
    let (first, second) = rayon::join(
        || fit_weights(&halves[0].all),
        || fit_weights(&halves[1].all),
    );
    print_scores(&halves, [second, first]);
    let campaigns = Vec::from_iter(halves.into_iter().flat_map(|half| half.all));
    println!("Fitted on all bugs: {:.2?}", fit_weights(&campaigns).terms);
    true
}

fn run_campaign(
    arguments: &Arguments,
    bugs: &[Bug],
    scenario: &Scenario,
    seeds: std::ops::Range<u64>,
) -> LabeledCampaign {
    let options = &arguments.enabled_options;
    let mut runner = Runner::start(bugs, options);
    let mut single_runners = Vec::from_iter(
        bugs.iter()
            .map(|&bug| (bug, Runner::start(&[bug], options))),
    );
    let mut failures = FailureSet::default();
    let mut labels = BTreeMap::new();
    let mut failure_count = 0;
    for seed in seeds.map(Seed) {
        if failure_count == MAX_FAILURE_COUNT {
            break;
        }
        if !matches!(runner.execute_seed(scenario, seed).0, Outcome::Fail(_)) {
            continue;
        }
        let (Some(ShrinkOutcome::Shrunk(shrunk)), _) = runner.shrink_seed(scenario, seed) else {
            continue;
        };
        failure_count += 1;
        failures.add_failure(Origin::Seed(seed), &shrunk);
        let causes = single_runners.iter_mut().filter_map(|(bug, runner)| {
            matches!(runner.execute_plan(&shrunk.plan), Outcome::Fail(_)).then_some(*bug)
        });
        if let [bug] = Vec::from_iter(causes)[..] {
            labels.insert(Origin::Seed(seed), bug.to_string());
        }
    }
    let build = create_build(bugs, options);
    // A process keeps the line tables of one build, so concurrent campaigns would reload them for each task.
    static EVIDENCE_LOCK: Mutex<()> = Mutex::new(());
    let _guard = EVIDENCE_LOCK.lock().expect("no holder panicked");
    let pool = LocalPool::new(rayon::current_num_threads());
    let queue = TaskQueue::new(build.clone(), pool.create_backend(build, None));
    let mut collector = EvidenceCollector::new(queue, ExecutionLimits::default());
    collector.gather_evidence(&failures, SAMPLE_COUNT);
    LabeledCampaign {
        failures,
        collector,
        bugs: labels,
    }
}

fn print_scores(halves: &[Campaigns; 2], weights: [Weights; 2]) {
    println!(
        "merge variant | alone: bugs problems variants | mixed: bugs problems variants leading listed"
    );
    for merge_threshold in MERGE_THRESHOLDS {
        for variant_threshold in VARIANT_THRESHOLDS {
            let [mut alone, mut mixed] = [Score::default(); 2];
            for (half, weights) in halves.iter().zip(weights) {
                let weights = Weights {
                    merge_threshold,
                    variant_threshold,
                    ..weights
                };
                let (single, mixtures) = half.all.split_at(half.single_bug_count);
                single
                    .iter()
                    .for_each(|campaign| alone.add_campaign(campaign, &weights));
                mixtures
                    .iter()
                    .for_each(|campaign| mixed.add_campaign(campaign, &weights));
            }
            println!(
                "{merge_threshold} {variant_threshold} | {} {} {} | {} {} {} {} {}",
                alone.bug_count,
                alone.problem_count,
                alone.variant_count,
                mixed.bug_count,
                mixed.problem_count,
                mixed.variant_count,
                mixed.leading_bug_count,
                mixed.listed_bug_count,
            );
        }
    }
}

impl Score {
    fn add_campaign(&mut self, campaign: &LabeledCampaign, weights: &Weights) {
        let collector = Some(&campaign.collector);
        let problems = find_weighted_problems(&campaign.failures, collector, weights);
        let main_count = problems.partition_point(|problem| problem.parent_example.is_none());
        let count_bugs = |problems: &[FoundProblem]| {
            let bugs = problems
                .iter()
                .filter_map(|problem| campaign.bugs.get(&problem.example.0));
            BTreeSet::from_iter(bugs).len()
        };
        self.bug_count += BTreeSet::from_iter(campaign.bugs.values()).len();
        self.problem_count += main_count;
        self.variant_count += problems.len() - main_count;
        self.leading_bug_count += count_bugs(&problems[..main_count]);
        self.listed_bug_count += count_bugs(&problems);
    }
}
