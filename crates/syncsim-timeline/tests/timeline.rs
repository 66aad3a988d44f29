//! Each test describes a small campaign as events, and checks the table against a calculation.

use proptest::prelude::*;
use syncsim_core::id::Seed;
use syncsim_timeline::{
    CampaignTotals, Chunk, ChunkDecoder, ChunkHeader, Event, EventBuffer, ExecutionCost, Phase,
    PhaseTimes, Purpose, SlotState, SlotUse, TailCause, TaskEvent, TaskStatus, Timeline,
    TimelineBuilder,
};

const SECOND: u64 = 1_000_000;
const SUBMISSION_UNIX_MILLIS: u64 = 1_800_000_000_000;

fn create_task(purpose: Purpose, seed: u64, start_seconds: u64, seconds: u64) -> TaskEvent {
    let cost = ExecutionCost {
        cpu_micros: seconds * SECOND,
        peak_memory_bytes: (seed + 1) << 20,
        has_result: true,
    };
    TaskEvent {
        purpose,
        status: TaskStatus::Completed,
        slot_index: 0,
        seed: Some(Seed(seed)),
        start_micros: (start_seconds * SECOND) as i64,
        duration_micros: seconds * SECOND,
        cpu_micros: Some(seconds * SECOND),
        cpu_parts: Vec::new(),
        disk_micros: 0,
        executions: Vec::from_iter((purpose.get_phase() == Phase::Execution).then_some(cost)),
    }
}

fn create_execution(seed: u64, start_seconds: u64, seconds: u64) -> TaskEvent {
    create_task(Purpose::Execution, seed, start_seconds, seconds)
}

/// The task's start serves as its index, because each worker has one slot.
fn report_task(worker: u64, task: TaskEvent) -> Event {
    let index = Some(task.start_micros as u64);
    Event::Task {
        worker,
        index,
        task,
    }
}

fn lose_worker(worker: u64, mut task: TaskEvent) -> [Event; 2] {
    (task.status, task.cpu_micros) = (TaskStatus::Lost, None);
    task.executions.clear();
    let departure = Event::WorkerLeft {
        worker,
        slot_count: 1,
        last_contact_micros: task.get_end_micros(),
        timeout_micros: task.get_end_micros() + 6 * SECOND as i64,
    };
    [
        Event::Task {
            worker,
            index: None,
            task,
        },
        departure,
    ]
}

/// The leader of term 1 starts at the submission. `states` are in slot-seconds since then.
fn create_chunk(
    sequence: u64,
    seconds: u64,
    states: &[(SlotState, u64)],
    events: Vec<Event>,
) -> Chunk {
    let mut header = ChunkHeader {
        term: 1,
        origin_unix_millis: SUBMISSION_UNIX_MILLIS,
        sequence,
        time_micros: (seconds * SECOND) as i64,
        ..ChunkHeader::default()
    };
    for &(state, slot_seconds) in states {
        header.slot_micros[state as usize] = slot_seconds * SECOND;
    }
    Chunk { header, events }
}

fn create_builder(seconds: u64, result_count: u64, cpu_seconds: u64) -> TimelineBuilder {
    TimelineBuilder::new(CampaignTotals {
        submitted_at_unix_millis: SUBMISSION_UNIX_MILLIS,
        duration_seconds: seconds as f64,
        first_seed: Seed(0),
        seed_count: 100,
        result_count,
        execution_cpu_seconds: cpu_seconds as f64,
    })
}

/// One leader sees the whole campaign, and the store's totals demand no further event.
fn fold_campaign(
    seconds: u64,
    states: &[(SlotState, u64)],
    events: Vec<Event>,
) -> (Timeline, TimelineBuilder) {
    let mut builder = create_builder(seconds, 0, 0);
    builder.add_chunk(create_chunk(0, 0, &[], Vec::new()));
    builder.add_chunk(create_chunk(1, seconds, states, events));
    (builder.create_timeline().unwrap(), builder)
}

fn get_phase(timeline: &Timeline, phase: Phase) -> &PhaseTimes {
    timeline
        .phases
        .iter()
        .find(|times| times.name == phase)
        .unwrap()
}

fn get_quantiles(timeline: &Timeline, phase: Phase) -> [f64; 3] {
    let times = get_phase(timeline, phase);
    [
        times.half_seconds.unwrap(),
        times.ninety_percent_seconds.unwrap(),
        times.last_seconds,
    ]
}

fn list_cpu_times(timeline: &Timeline) -> Vec<(&str, [f64; 3])> {
    let times = timeline.cpu.iter();
    times
        .map(|time| {
            (
                time.purpose.as_str(),
                [
                    time.useful_seconds,
                    time.repeated_seconds,
                    time.lost_seconds,
                ],
            )
        })
        .collect()
}

#[test]
fn limit_excludes_repeats_and_triage_and_phases_have_their_quantiles() {
    // Worker `n` starts after 1 s and executes for `n + 1` seconds. Three of them have seed 0.
    let execute = |worker: u64| {
        report_task(
            worker,
            create_execution(worker.saturating_sub(2), 1, worker + 1),
        )
    };
    let mut events = Vec::from_iter((0..10).map(execute));
    events.push(report_task(9, create_task(Purpose::Shrink, 7, 11, 9)));
    let (timeline, builder) = fold_campaign(
        20,
        &[(SlotState::OwnLease, 64), (SlotState::Idle, 136)],
        events,
    );
    assert_eq!((timeline.core_count, timeline.worker_count), (10.0, 10));
    assert_eq!(
        (timeline.limit_cpu_seconds, timeline.limit_seconds),
        (52.0, 5.2)
    );
    assert_eq!(get_quantiles(&timeline, Phase::Start), [1.0; 3]);
    assert_eq!(
        get_quantiles(&timeline, Phase::Execution),
        [6.0, 10.0, 11.0]
    );
    assert_eq!(get_quantiles(&timeline, Phase::Shrink), [20.0; 3]);
    assert_eq!(
        list_cpu_times(&timeline)[0],
        ("execution", [52.0, 3.0, 0.0])
    );
    assert_eq!(list_cpu_times(&timeline)[1], ("shrink", [9.0, 0.0, 0.0]));
    // Until 10 s, the ten cores have computed for 54 s.
    assert_eq!(
        (timeline.shares.until_seconds, timeline.shares.computing),
        (10.0, 0.54)
    );
    assert_eq!(timeline.gaps, [""; 0]);
    let costs = Vec::from_iter(builder.list_costs());
    assert_eq!(
        (costs.len(), costs[0].execution_count, costs[0].cpu_seconds),
        (8, 3, Some(2.0))
    );
    assert_eq!(
        (costs[7].peak_memory_bytes, costs[7].triage_cpu_seconds),
        (Some(8 << 20), 9.0)
    );
}

#[test]
fn shares_name_each_use_of_the_cores() {
    let mut task = create_task(Purpose::Shrink, 0, 0, 10);
    (task.cpu_micros, task.disk_micros) = (Some(4 * SECOND), SECOND);
    let states = [
        (SlotState::OwnLease, 12),
        (SlotState::OtherLease, 40),
        (SlotState::Build, 20),
        (SlotState::Commit, 3),
        (SlotState::Idle, 25),
    ];
    let (timeline, _) = fold_campaign(10, &states, vec![report_task(1, task)]);
    let shares = timeline.shares;
    assert_eq!(
        [
            shares.computing,
            shares.sending,
            shares.disk,
            shares.waiting
        ],
        [0.04, 0.02, 0.01, 0.93]
    );
    let expected_causes = [
        (SlotUse::Processor, 0.05),
        (SlotUse::Build, 0.2),
        (SlotUse::Commit, 0.03),
        (SlotUse::OtherWork, 0.4),
        (SlotUse::NoTask, 0.25),
    ];
    assert_eq!(shares.waiting_causes, expected_causes.into());
    let series = timeline.chart.series.iter();
    let core_count: f64 = series.map(|series| series.core_counts[17]).sum();
    assert!((core_count - 10.0).abs() < 1e-9, "{core_count}");
}

#[test]
fn last_task_has_the_cause_of_its_delay() {
    let mut starved = create_execution(50, 0, 10);
    starved.duration_micros = 40 * SECOND;
    let twin = report_task(21, create_execution(50, 0, 10));
    let loss = lose_worker(21, create_execution(50, 0, 5));
    for (last_task, other_events, expected_cause) in [
        (create_execution(50, 1, 10), vec![], TailCause::Ordinary),
        (create_execution(50, 0, 40), vec![], TailCause::MoreWork),
        (
            create_execution(50, 0, 40),
            vec![twin],
            TailCause::SlowMachine,
        ),
        (starved, vec![], TailCause::SlowMachine),
        (create_execution(50, 30, 10), vec![], TailCause::LateStart),
        (
            create_execution(50, 30, 10),
            loss.to_vec(),
            TailCause::Fault,
        ),
    ] {
        let mut events = Vec::from_iter(
            (0..20).map(|worker| report_task(worker, create_execution(worker, 0, 10))),
        );
        let machine = "m20".to_owned();
        events.extend([
            Event::WorkerJoined {
                worker: 20,
                machine,
            },
            report_task(20, last_task),
        ]);
        events.extend(other_events);
        let (timeline, _) = fold_campaign(40, &[(SlotState::Idle, 840)], events);
        let last = &get_phase(&timeline, Phase::Execution).last_tasks[0];
        assert_eq!(
            (last.seed, last.machine.as_str(), last.cause),
            (Some(Seed(50)), "m20", expected_cause)
        );
    }
}

#[test]
fn lost_worker_is_neither_present_nor_finished_unless_it_returns() {
    let mut events = vec![report_task(1, create_execution(1, 0, 20))];
    events.extend(lose_worker(2, create_execution(2, 0, 4)));
    // The leader has counted worker 2 until its timeout at 10 s.
    let mut builder = create_builder(20, 0, 0);
    builder.add_chunk(create_chunk(
        0,
        10,
        &[(SlotState::OwnLease, 20)],
        Vec::new(),
    ));
    builder.add_chunk(create_chunk(
        1,
        20,
        &[(SlotState::OwnLease, 30)],
        events.clone(),
    ));
    let timeline = builder.create_timeline().unwrap();
    assert_eq!((timeline.core_count, timeline.lost_worker_count), (1.2, 1));
    assert_eq!(get_quantiles(&timeline, Phase::Execution), [20.0; 3]);
    assert_eq!(
        list_cpu_times(&timeline)[0],
        ("execution", [20.0, 0.0, 4.0])
    );
    assert_eq!(timeline.shares.computing, 1.0);
    let cost = builder.list_costs().last().unwrap();
    assert_eq!((cost.cpu_seconds, cost.lost_cpu_seconds), (None, 4.0));

    events.push(report_task(2, create_execution(2, 0, 12)));
    let (timeline, _) = fold_campaign(20, &[(SlotState::OwnLease, 38)], events);
    assert_eq!(timeline.lost_worker_count, 0);
    assert_eq!(
        list_cpu_times(&timeline)[0],
        ("execution", [32.0, 0.0, 0.0])
    );
}

#[test]
fn worker_that_leaves_when_it_is_idle_has_finished() {
    let [_, departure] = lose_worker(2, create_execution(2, 0, 9));
    let events = vec![
        report_task(1, create_execution(1, 0, 20)),
        report_task(2, create_execution(2, 0, 4)),
        departure,
    ];
    let (timeline, _) = fold_campaign(
        20,
        &[(SlotState::OwnLease, 24), (SlotState::Idle, 11)],
        events,
    );
    assert_eq!(
        get_quantiles(&timeline, Phase::Execution),
        [4.0, 20.0, 20.0]
    );
    assert_eq!((timeline.core_count, timeline.lost_worker_count), (1.45, 1));
}

/// The first leader is lost at 10 s, and the second starts at 14 s. The worker sends it a task again.
fn list_failover_chunks() -> Vec<Chunk> {
    let first_task = report_task(1, create_execution(0, 0, 10));
    let create_later_chunk = |sequence, seconds, events: Vec<Event>| {
        let mut chunk = create_chunk(sequence, seconds, &[(SlotState::OwnLease, seconds)], events);
        chunk.header.term = 2;
        chunk.header.origin_unix_millis += 14_000;
        chunk.header.inherited_slot_count = sequence.min(1);
        for event in &mut chunk.events {
            if let Event::Task { task, .. } = event {
                task.start_micros -= 14 * SECOND as i64;
            }
        }
        chunk
    };
    vec![
        create_chunk(0, 0, &[], Vec::new()),
        create_chunk(
            1,
            10,
            &[(SlotState::OwnLease, 10)],
            vec![first_task.clone()],
        ),
        create_later_chunk(0, 0, Vec::new()),
        create_later_chunk(
            1,
            3,
            vec![first_task, report_task(1, create_execution(1, 14, 3))],
        ),
        create_later_chunk(2, 6, vec![report_task(1, create_execution(2, 17, 3))]),
    ]
}

fn fold_failover(chunks: impl IntoIterator<Item = Chunk>) -> (Timeline, bool) {
    let mut builder = create_builder(20, 3, 16);
    chunks
        .into_iter()
        .for_each(|chunk| builder.add_chunk(chunk));
    (builder.create_timeline().unwrap(), builder.lacks_events())
}

#[test]
fn change_of_leader_is_waiting_and_counts_no_task_twice() {
    let (timeline, lacks_events) = fold_failover(list_failover_chunks());
    assert_eq!(
        (timeline.limit_seconds, timeline.leader_change_count),
        (16.0, 1)
    );
    assert_eq!(
        timeline.shares.waiting_causes,
        [(SlotUse::Leader, 0.2)].into()
    );
    assert!(!lacks_events && timeline.gaps.is_empty());
}

#[test]
fn worker_that_is_lost_with_the_leader_has_left_unless_it_had_finished() {
    let announce_task = |worker, task| {
        let [mut event, _] = lose_worker(worker, task);
        if let Event::Task { task, .. } = &mut event {
            task.status = TaskStatus::Running;
        }
        event
    };
    let mut chunks = list_failover_chunks();
    chunks[1].events.extend([
        announce_task(1, create_execution(0, 0, 2)),
        // Worker 2 is in a long task, 3 has short ones, and 4 has finished long before.
        announce_task(2, create_execution(12, 1, 2)),
        report_task(3, create_execution(13, 8, 1)),
        report_task(4, create_execution(14, 0, 3)),
    ]);
    let (timeline, _) = fold_failover(chunks);
    assert_eq!((timeline.worker_count, timeline.lost_worker_count), (4, 2));
    assert_eq!(
        list_cpu_times(&timeline)[0],
        ("execution", [20.0, 0.0, 9.0])
    );
    assert_eq!(
        get_quantiles(&timeline, Phase::Execution),
        [3.0, 20.0, 20.0]
    );
}

#[test]
fn missing_events_are_listed_and_the_limit_still_counts_them() {
    let (timeline, lacks_events) =
        fold_failover([2, 4].map(|index| list_failover_chunks().remove(index)));
    assert!(lacks_events);
    assert_eq!(timeline.limit_seconds, 16.0);
    assert!(timeline.shares.waiting_causes[&SlotUse::Unrecorded] > 0.49);
    let beginnings = [
        "2 of 3 executions have no event",
        "No reachable store node has 1",
        "The fleet is unknown for 14 s",
    ];
    assert_eq!(timeline.gaps.len(), beginnings.len());
    for (gap, beginning) in timeline.gaps.iter().zip(beginnings) {
        assert!(gap.starts_with(beginning), "{gap}");
    }
    assert_eq!(create_builder(20, 3, 16).create_timeline(), None);
}

#[test]
fn client_tasks_follow_the_campaign_and_use_no_core_of_the_fleet() {
    let events = vec![report_task(1, create_execution(0, 0, 10))];
    let (expected, mut builder) = fold_campaign(10, &[(SlotState::OwnLease, 10)], events);
    builder.add_client_task(create_task(Purpose::Gate, 0, 1, 4));
    let timeline = builder.create_timeline().unwrap();
    let gate = get_phase(&timeline, Phase::Gate);
    assert_eq!(
        (gate.start_seconds, gate.half_seconds, gate.last_seconds),
        (11.0, None, 15.0)
    );
    assert_eq!(list_cpu_times(&timeline)[1], ("gate", [4.0, 0.0, 0.0]));
    assert_eq!(
        (timeline.shares, timeline.chart),
        (expected.shares, expected.chart)
    );
}

#[test]
fn judgement_is_divided_among_its_purposes_and_counts_whole_for_its_seed() {
    let judgement = TaskEvent {
        // The last part exceeds what the others leave.
        cpu_parts: vec![
            (Purpose::Baseline, SECOND),
            (Purpose::MaskedSearch, 9 * SECOND),
        ],
        ..create_task(Purpose::Gate, 0, 6, 4)
    };
    let events = [create_execution(0, 0, 6), judgement].map(|task| report_task(1, task));
    let (timeline, builder) = fold_campaign(10, &[(SlotState::OwnLease, 10)], events.into());
    assert_eq!(
        list_cpu_times(&timeline)[1..],
        [
            ("baseline", [1.0, 0.0, 0.0]),
            ("masked_search", [3.0, 0.0, 0.0])
        ]
    );
    assert_eq!(builder.list_costs().next().unwrap().triage_cpu_seconds, 4.0);
}

fn encode_chunk(chunk: &Chunk) -> Vec<u8> {
    let mut buffer = EventBuffer::default();
    chunk
        .events
        .iter()
        .for_each(|event| buffer.add_event(event));
    buffer.encode_frame(&chunk.header)
}

/// Store nodes keep these bytes, so every later release must read them.
#[test]
fn stored_frame_of_the_first_format_is_decoded() {
    let machine = "m1".to_owned();
    let mut events = vec![
        Event::WorkerJoined { worker: 1, machine },
        report_task(1, create_execution(3, 1, 2)),
    ];
    events.extend(lose_worker(1, create_task(Purpose::Shrink, 3, 3, 1)));
    let expected = create_chunk(
        1,
        10,
        &[(SlotState::OwnLease, 9), (SlotState::Idle, 1)],
        events,
    );
    let frame = include_bytes!("frame_1.bin");
    assert_eq!(ChunkDecoder::default().decode_page(frame, true), [expected]);
}

#[test]
fn purpose_of_a_later_release_is_read_as_other() {
    assert_eq!(Purpose::from(200), Purpose::Other);
}

proptest! {
    #[test]
    fn order_and_copies_of_chunks_change_nothing(indexes in Just(vec![0, 1, 1, 2, 3, 3, 4]).prop_shuffle()) {
        let chunks = list_failover_chunks();
        let shuffled = fold_failover(indexes.into_iter().map(|index: usize| chunks[index].clone()));
        prop_assert_eq!(shuffled, fold_failover(chunks));
    }

    #[test]
    fn torn_frame_costs_only_its_own_chunk(
        torn_index in 0_usize..5,
        kept_bytes in 0_usize..19,
        zero_count in 0_usize..3,
        page_bytes in 1_usize..200,
    ) {
        let mut chunks = list_failover_chunks();
        let mut frames = Vec::from_iter(chunks.iter().map(encode_chunk));
        frames[torn_index].truncate(kept_bytes);
        frames[torn_index].extend(vec![0; zero_count]);
        chunks.remove(torn_index);
        let mut decoder = ChunkDecoder::default();
        let mut decoded = Vec::new();
        for page in frames.concat().chunks(page_bytes) {
            decoded.extend(decoder.decode_page(page, false));
        }
        decoded.extend(decoder.decode_page(&[], true));
        prop_assert_eq!(decoded, chunks);
    }

    #[test]
    fn extreme_values_of_a_worker_give_finite_figures(
        seed: u64,
        start_micros: i64,
        duration_micros: u64,
        cpu_micros: Option<u64>,
        disk_micros: u64,
    ) {
        let task = TaskEvent {
            seed: Some(Seed(seed)),
            start_micros,
            duration_micros,
            cpu_micros,
            disk_micros,
            ..create_execution(0, 0, 1)
        };
        let (timeline, builder) = fold_campaign(10, &[(SlotState::OwnLease, 10)], vec![report_task(1, task)]);
        let text = format!("{timeline:?}");
        prop_assert!(!text.contains("NaN") && !text.contains("inf"), "{text}");
        prop_assert!(builder.list_costs().all(|cost| cost.seed.0 < 100));
    }
}

#[test]
fn outage_during_which_a_task_runs_on_is_no_waiting() {
    let mut builder = create_builder(20, 0, 0);
    builder.add_chunk(create_chunk(0, 10, &[(SlotState::Idle, 10)], Vec::new()));
    let states = [(SlotState::Idle, 10), (SlotState::Reconnection, 10)];
    builder.add_chunk(create_chunk(
        1,
        20,
        &states,
        vec![report_task(1, create_execution(0, 10, 10))],
    ));
    let shares = builder.create_timeline().unwrap().shares;
    assert_eq!(shares.waiting_causes, [(SlotUse::NoTask, 0.5)].into());
}
