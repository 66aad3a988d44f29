use syncsim_core::contract::AcknowledgementLevel;
use syncsim_core::engine::{Context, Event, SyncScope};
use syncsim_core::id::NodeId;
use syncsim_core::plan::{EffectKind, UnsyncedWrites};
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

/// Names the author's effects from its edit at 1 s until its restart.
fn list_effects(execution: &Execution) -> Vec<&'static str> {
    let events = execution
        .list_events(AUTHOR_NODE)
        .filter(|(time, _)| (1_000_000..1_010_000).contains(&time.0));
    let name_effect = |(_, event): (_, &TraceEvent<'_>)| match event {
        TraceEvent::Storage { .. } => Some("write"),
        TraceEvent::SyncStarted { .. } => Some("sync"),
        TraceEvent::SyncCompleted => Some("synced"),
        TraceEvent::Acknowledged { .. } => Some("acknowledge"),
        TraceEvent::MessageSent { .. } => Some("send"),
        _ => None,
    };
    events.filter_map(name_effect).collect()
}

#[test]
fn crash_inside_a_handler_applies_a_prefix_of_its_effects() {
    let all_effects = ["write", "sync", "synced", "acknowledge", "send"];
    for count in 1..=all_effects.len() {
        let crash = create_crash(
            AUTHOR_NODE,
            Some((EffectKind::Any, count as u32)),
            UnsyncedWrites::Lose,
        );
        let execution = execute_script(
            &create_plan([(900, crash), (1_000, create_edit(AUTHOR))]),
            run_correct_engine,
        );
        assert_eq!(list_effects(&execution), all_effects[..count]);
        assert_eq!(execution.describe_outcome(), "pass");
        assert_eq!(
            execution.result.coverage.required_edit_count,
            u64::from(count >= 3),
            "count {count}"
        );
    }
}

#[test]
fn file_start_trigger_skips_keys_and_appends_and_other_triggers_count_such_a_write() {
    let script = |state: &mut State, context: &mut Context<'_>, call: Call<'_>| {
        if let Call::Edit(_) = call {
            context.put_value(b"key", b"value");
            let file = context.open_file("snapshot");
            context.append_file(file, b"header");
            context.append_file(file, b"record");
            context.write_file(file, 0, b"HEADER");
        }
        run_correct_engine(state, context, call);
    };
    // The creation of the file is a write too.
    for (trigger, expected_write_count) in [
        ((EffectKind::FileStart, 1), 3),
        ((EffectKind::FileStart, 2), 5),
        ((EffectKind::Write, 3), 3),
        ((EffectKind::Storage, 3), 3),
    ] {
        let crash = create_crash(AUTHOR_NODE, Some(trigger), UnsyncedWrites::Lose);
        let plan = create_plan([(900, crash), (1_000, create_edit(AUTHOR))]);
        let effects = list_effects(&execute_script(&plan, script));
        assert_eq!(effects, vec!["write"; expected_write_count], "{trigger:?}");
    }
}

#[test]
fn acknowledging_before_the_sync_fails_only_if_the_write_is_lost() {
    let script = |state: &mut State, context: &mut Context<'_>, call: Call<'_>| {
        if let Call::Edit(edit) = call {
            context.put_value(b"last edit", &edit.0.to_le_bytes());
            context.acknowledge_edit(edit, AcknowledgementLevel::Local);
        }
        run_correct_engine(state, context, call);
    };
    for (unsynced_writes, expected) in [
        (UnsyncedWrites::Lose, "durability/missing"),
        (UnsyncedWrites::Keep, "pass"),
    ] {
        let plan = create_plan([
            (1_000, create_edit(AUTHOR)),
            (1_002, create_crash(AUTHOR_NODE, None, unsynced_writes)),
        ]);
        assert_eq!(execute_script(&plan, script).describe_outcome(), expected);
    }
}

#[test]
fn write_behind_an_interrupted_blocking_sync_never_survives() {
    let plan = create_plan([
        (1_000, create_edit(AUTHOR)),
        (1_002, create_crash(AUTHOR_NODE, None, UnsyncedWrites::Keep)),
    ]);
    let execution = execute_script(&plan, |state, context, call| {
        context.assert_always("no late write", context.get_value(b"late").is_none());
        run_correct_engine(state, context, call);
        if matches!(call, Call::Edit(_)) {
            context.put_value(b"late", b"");
            context.assert_always("reads see writes", context.get_value(b"late").is_some());
        }
    });
    assert_eq!(execution.describe_outcome(), "pass");
}

#[test]
fn asynchronous_sync_completes_as_an_event_without_blocking() {
    let execution = execute_script(&create_one_edit_plan(), |_, context, call| match call {
        Call::Edit(_) => {
            context.start_sync(SyncScope::All);
            context.put_value(b"during", b"");
        }
        Call::Event(Event::SyncCompleted { .. }) => context.put_value(b"after", b""),
        _ => {}
    });
    assert_eq!(
        execution.list_times(AUTHOR_NODE, |event| matches!(
            event,
            TraceEvent::Storage { .. }
        )),
        [1_000, 1_005]
    );
}

#[test]
fn trace_names_the_keys_of_immediate_and_deferred_batches() {
    let execution = execute_script(&create_one_edit_plan(), |_, context, call| {
        if let Call::Edit(_) = call {
            context.put_value(b"note/1", b"text");
            context.sync_blocking(SyncScope::All);
            context.write_batch(&[(b"outbox/\x07", Some(b"")), (b"note/1", None)]);
            let file = context.open_file("log");
            context.append_file(file, b"text");
            context.delete_value(&[b'k'; 600]);
        }
    });
    let files: Vec<&str> = (execution.list_events(AUTHOR_NODE))
        .filter_map(|(_, event)| match event {
            TraceEvent::Storage { file, .. } => Some(&**file),
            _ => None,
        })
        .collect();
    let truncated = format!(r#"(key-value store: delete "{}...)"#, "k".repeat(482));
    let expected = [
        r#"(key-value store: put "note/1")"#,
        r#"(key-value store: put "outbox/\x07", delete "note/1")"#,
        "log",
        "log",
        &truncated,
    ];
    assert_eq!(files, expected);
}

#[test]
fn edit_on_a_stopped_device_runs_at_its_next_start() {
    let plan = create_plan([
        (500, create_crash(AUTHOR_NODE, None, UnsyncedWrites::Lose)),
        (1_000, create_edit(AUTHOR)),
    ]);
    let execution = execute_script(&plan, run_correct_engine);
    assert_eq!(
        execution.list_times(AUTHOR_NODE, |event| matches!(
            event,
            TraceEvent::Edit { .. }
        )),
        [2_500]
    );
    assert_eq!(execution.describe_outcome(), "pass");
}

#[test]
fn correct_engine_survives_a_backend_crash_after_every_effect() {
    for count in 1..=5 {
        let crash = create_crash(
            NodeId::Backend,
            Some((EffectKind::Any, count)),
            UnsyncedWrites::Tear,
        );
        let execution = execute_script(
            &create_plan([(900, crash), (1_000, create_edit(AUTHOR))]),
            run_correct_engine,
        );
        assert_eq!(execution.describe_outcome(), "pass");
        assert_eq!(execution.result.coverage.fault_counts["backend_crash"], 1);
    }
}
