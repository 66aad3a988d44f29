//! The evidence for problems that was gathered early.

use syncsim_core::id::Seed;
use syncsim_executor::PlanSource;
use syncsim_generator::scenario::Scenario;
use syncsim_problems::{EvidenceCache, EvidenceCollector, FailureSet, Origin, find_problems};
use syncsim_runner::ContainmentLevel::Full;
use syncsim_shrink::{ShrinkDepth, ShrinkOutcome};
use syncsim_task::{TaskQueue, shrink_plan};

use crate::fixture::start_executor;

#[test]
fn cached_evidence_is_not_gathered_again_and_gives_the_same_problems() {
    let queue = TaskQueue::from(start_executor(
        "bug=ack_before_sync,duplicate_applied",
        Full,
    ));
    let scenario = Scenario::get_preset("quick").unwrap();
    let shrink_seed = |seed| {
        let source = PlanSource::Seed(&scenario, Seed(seed));
        match shrink_plan(&queue, source, Default::default(), ShrinkDepth::Fine) {
            Ok(Ok(ShrinkOutcome::Shrunk(failure))) => Some((Origin::Seed(Seed(seed)), failure)),
            _ => None,
        }
    };
    let failures = Vec::from_iter((0..500).filter_map(shrink_seed).take(6));
    // Returns the problems of the first `failure_count` failures, and the number of tasks.
    let analyze_failures = |failure_count: usize, cache: &EvidenceCache| {
        let mut set = FailureSet::default();
        for (origin, failure) in &failures[..failure_count] {
            set.add_failure(*origin, failure);
        }
        let previous_count = queue.count_tasks().started_count;
        let mut collector =
            EvidenceCollector::new(queue.clone(), Default::default()).with_cache(cache.clone());
        collector.gather_evidence(&set, usize::MAX);
        let problems = find_problems(&set, Some(&collector)).into_iter();
        let problems = Vec::from_iter(problems.map(|it| (it.id, it.origins, it.suspects)));
        (problems, queue.count_tasks().started_count - previous_count)
    };
    let (expected, uncached_count) = analyze_failures(6, &EvidenceCache::default());
    let cache = EvidenceCache::default();
    analyze_failures(4, &cache);
    let (problems, task_count) = analyze_failures(6, &cache);
    assert_eq!(problems, expected);
    assert!(
        task_count < uncached_count,
        "{task_count} of {uncached_count}"
    );
    let (problems, task_count) = analyze_failures(6, &cache);
    assert_eq!(problems, expected);
    // Only the lines of the engine's start are measured again.
    assert!(task_count <= 1, "{task_count}");
}
