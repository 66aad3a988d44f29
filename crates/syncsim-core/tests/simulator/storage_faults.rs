//! Storage errors and evictions: what calls return, and which reactions the oracles accept.

use std::time::Duration;

use syncsim_core::contract::{AcknowledgementLevel, Contract, TransportMode};
use syncsim_core::engine::file_system::{Access, OpenMode, StorageError};
use syncsim_core::engine::*;
use syncsim_core::id::{EditId, NodeId};
use syncsim_core::plan::*;
use syncsim_core::trace::TraceEvent;

use crate::plans::*;
use crate::scripted_engine::*;

/// The error lasts 10 s.
fn create_error(failure: StorageFailure, skip_count: u32, is_transient: bool) -> Action {
    let condition = StorageCondition {
        failure,
        skip_count,
        is_transient,
    };
    Action::StorageError(action::StorageError {
        node: AUTHOR_NODE,
        condition,
        duration: to_duration(10_000),
    })
}

/// The author makes an edit offline during the error, and loses power after the error.
fn create_error_plan(failure: StorageFailure, is_transient: bool) -> Plan {
    let offline = action::Offline {
        client: AUTHOR,
        duration: to_duration(60_000),
        silent: false,
    };
    create_plan([
        (500, offline.into()),
        (1_000, create_error(failure, 0, is_transient)),
        (1_000, create_edit(AUTHOR)),
        (
            30_000,
            create_crash(AUTHOR_NODE, None, UnsyncedWrites::Lose),
        ),
        (70_000, create_edit(READER)),
    ])
}

fn create_exiting_contract() -> Contract {
    Contract {
        exits_on_storage_error: true,
        ..create_contract(TransportMode::Ordered)
    }
}

fn is_author(context: &Context<'_>) -> bool {
    context.get_node_id() == AUTHOR_NODE
}

fn try_put_items(state: &State, context: &mut Context<'_>) -> Result<(), StorageError> {
    let items = Vec::from_iter(state.items.iter().copied());
    context.try_write_batch(&[(b"items", Some(&items))])
}

/// Repeats a failed save each second. Without `repeats_write`, it repeats only a failed sync.
fn run_retrying_engine(repeats_write: bool) -> impl Fn(&mut State, &mut Context<'_>, Call<'_>) {
    move |state, context, call| {
        let (edit, must_write) = match call {
            Call::Edit(edit) => (edit, true),
            Call::Event(Event::Timer {
                name: "save",
                token,
                ..
            }) => (EditId(token as u32), repeats_write),
            _ => return run_correct_engine(state, context, call),
        };
        state.items.insert(edit.0 as u8);
        let result = if must_write {
            try_put_items(state, context)
        } else {
            Ok(())
        };
        match result.and_then(|()| context.try_sync_blocking(SyncScope::All)) {
            Ok(()) => context.acknowledge_edit(edit, AcknowledgementLevel::Local),
            Err(_) => _ = context.set_timer("save", edit.0.into(), Duration::from_secs(1)),
        }
        broadcast_items(state, context);
    }
}

#[test]
fn each_failure_affects_only_its_calls_and_changes_nothing() {
    use StorageError::{Io, NoSpace};
    // A read, an overwrite, an extension, a deletion of a key and a sync.
    for (failure, expected) in [
        (
            StorageFailure::DiskFull,
            [None, None, Some(NoSpace), None, None],
        ),
        (StorageFailure::Read, [Some(Io), None, None, None, None]),
        (
            StorageFailure::Write,
            [None, Some(Io), Some(Io), Some(Io), None],
        ),
        (StorageFailure::Sync, [None, None, None, None, Some(Io)]),
    ] {
        let plan = create_plan([
            (1_000, create_error(failure, 0, false)),
            (1_000, create_edit(AUTHOR)),
        ]);
        let execution = execute_script(&plan, move |_, context, call| match call {
            Call::Start => {
                let file = context.open_file("file");
                context.write_file(file, 0, b"a");
            }
            Call::Edit(_) => {
                let handle = context
                    .open_path("file", Access::ReadWrite, OpenMode::Existing)
                    .unwrap();
                let errors = [
                    context.read_handle(handle, 0, 1).err(),
                    context.write_handle(handle, 0, b"b").err(),
                    context.write_handle(handle, 1, b"c").err(),
                    context.try_write_batch(&[(b"key", None)]).err(),
                    context.sync_handle_blocking(handle).err(),
                ];
                assert_eq!(errors, expected, "{failure:?}");
                let content: &[u8] = match failure {
                    StorageFailure::DiskFull => b"b",
                    StorageFailure::Write => b"a",
                    _ => b"bc",
                };
                assert_eq!(
                    context.read_file(context.find_file("file").unwrap()),
                    content
                );
            }
            _ => {}
        });
        let failure_count = expected.iter().flatten().count() as u64;
        assert_eq!(
            execution.result.coverage.fault_counts["storage_error"],
            failure_count
        );
    }
}

#[test]
fn transient_error_fails_one_call_after_its_skip_count() {
    let plan = create_plan([
        (1_000, create_error(StorageFailure::Write, 2, true)),
        (1_000, create_edit(AUTHOR)),
    ]);
    let execution = execute_script(&plan, |state, context, call| {
        if let Call::Edit(_) = call {
            let results = [(); 4].map(|()| try_put_items(state, context).is_ok());
            assert_eq!(results, [true, true, false, true]);
        }
    });
    assert_eq!(execution.result.coverage.fault_counts["storage_error"], 1);
}

#[test]
fn engine_that_repeats_its_write_survives_every_failure() {
    for failure in [
        StorageFailure::DiskFull,
        StorageFailure::Write,
        StorageFailure::Sync,
        StorageFailure::SyncWithDataLoss,
    ] {
        let execution = execute_script(
            &create_error_plan(failure, false),
            run_retrying_engine(true),
        );
        assert_eq!(execution.describe_outcome(), "pass", "{failure:?}");
        let is_acknowledgement =
            |event: &TraceEvent<'_>| matches!(event, TraceEvent::Acknowledged { .. });
        assert!(
            (11_000..13_000).contains(&execution.list_times(AUTHOR_NODE, is_acknowledgement)[0])
        );
    }
}

#[test]
fn engine_that_repeats_only_a_failed_sync_loses_the_dropped_write() {
    for (failure, expected) in [
        (StorageFailure::Sync, "pass"),
        (StorageFailure::SyncWithDataLoss, "durability/missing"),
    ] {
        let execution = execute_script(
            &create_error_plan(failure, true),
            run_retrying_engine(false),
        );
        assert_eq!(execution.describe_outcome(), expected);
    }
}

#[test]
fn failed_call_without_a_result_is_an_exit_only_if_the_contract_allows_it() {
    for failure in [StorageFailure::DiskFull, StorageFailure::SyncWithDataLoss] {
        let plan = create_error_plan(failure, true);
        let execution = execute_script(&plan, run_correct_engine);
        assert_eq!(
            execution.describe_outcome(),
            "engine_error/unhandled_storage_error"
        );

        let execution =
            execute_with_contract(&plan, create_exiting_contract(), |state, context, call| {
                run_correct_engine(state, context, call);
                assert!(
                    !matches!(call, Call::Start)
                        || !is_author(context)
                        || !state.items.contains(&2)
                );
            });
        assert_eq!(execution.describe_outcome(), "pass");
        assert_eq!(
            execution.list_times(AUTHOR_NODE, |event| *event == TraceEvent::Exited),
            [1_000]
        );
        assert_eq!(
            execution.list_times(AUTHOR_NODE, |event| *event == TraceEvent::Started)[..2],
            [0, 2_000]
        );
    }
}

#[test]
fn exit_without_a_storage_error_is_an_engine_error() {
    let execution = execute_with_contract(
        &create_one_edit_plan(),
        create_exiting_contract(),
        |_, context, _| context.exit_process(),
    );
    assert_eq!(execution.describe_outcome(), "engine_error/unexpected_exit");
}

#[test]
fn error_that_begins_during_a_sync_fails_it_and_the_later_ones_whose_data_it_drops() {
    let plan = create_plan([
        (1_000, create_edit(AUTHOR)),
        (1_001, create_edit(AUTHOR)),
        (
            1_002,
            create_error(StorageFailure::SyncWithDataLoss, 0, true),
        ),
    ]);
    let execution = execute_script(&plan, |_, context, call| match call {
        Call::Edit(EditId(0 | 1)) => {
            context.put_value(b"key", b"value");
            context.start_sync(SyncScope::KeyValueStore);
        }
        Call::Event(Event::SyncCompleted { .. }) => panic!("a sync without its data succeeded"),
        Call::Device(event) => {
            assert!(matches!(
                event,
                DeviceEvent::SyncFailed {
                    error: StorageError::Io,
                    ..
                }
            ));
            assert_eq!(context.get_value(b"key"), None);
        }
        _ => {}
    });
    let is_failure = |event: &TraceEvent<'_>| matches!(event, TraceEvent::StorageFailed { .. });
    assert_eq!(
        execution.list_times(AUTHOR_NODE, is_failure),
        [1_005, 1_006]
    );
}

#[test]
fn eviction_waits_for_a_blocking_sync_and_leaves_only_open_handles() {
    let evict = action::Evict { client: AUTHOR };
    let plan = create_plan([(1_000, create_edit(AUTHOR)), (1_002, evict.into())]);
    let handle = std::cell::Cell::new(None);
    let execution = execute_script(&plan, move |state, context, call| match call {
        Call::Edit(EditId(0)) => {
            context.create_directory("data").unwrap();
            let file = context
                .open_path("data/file", Access::ReadWrite, OpenMode::Create)
                .unwrap();
            context.write_handle(file, 0, b"content").unwrap();
            handle.set(Some(file));
            save_items(state, context);
            context.put_value(b"later", b"value");
        }
        Call::Device(event) => {
            assert_eq!(event, DeviceEvent::StorageEvicted);
            assert_eq!(context.list_directory("/"), Ok(Vec::new()));
            assert_eq!(context.scan_prefix(b"").count(), 0);
            let file = handle.get().unwrap();
            assert_eq!(context.read_handle(file, 0, 100), Ok(&b"content"[..]));
            assert!(!context.get_handle_metadata(file).unwrap().is_linked);
            context.assert_sometimes("evicted", true);
        }
        _ => {}
    });
    assert_eq!(
        execution.list_times(AUTHOR_NODE, |event| *event == TraceEvent::Evicted),
        [1_005]
    );
    assert_eq!(execution.result.coverage.sometimes_counts["evicted"], 1);
}

#[test]
fn eviction_excuses_the_earlier_edits_of_a_running_process_but_not_the_later_ones() {
    let offline = action::Offline {
        client: AUTHOR,
        duration: to_duration(60_000),
        silent: false,
    };
    let plan = create_plan([
        (500, offline.into()),
        (1_000, create_edit(AUTHOR)),
        (2_000, action::Evict { client: AUTHOR }.into()),
        (3_000, create_edit(AUTHOR)),
        (70_000, create_edit(READER)),
    ]);
    for (lost_item, expected) in [(1, "pass"), (3, "durability/missing")] {
        let execution = execute_script(&plan, move |state, context, call| {
            run_correct_engine(state, context, call);
            if context.get_node_id() != NodeId::Backend && state.items.remove(&lost_item) {
                save_items(state, context);
            }
        });
        assert_eq!(execution.describe_outcome(), expected);
    }
}

#[test]
fn failed_sync_keeps_the_writes_of_an_earlier_blocking_sync_in_its_handler() {
    let plan = create_plan([
        (
            1_000,
            create_error(StorageFailure::SyncWithDataLoss, 1, true),
        ),
        (1_000, create_edit(AUTHOR)),
    ]);
    for (syncs_same_file, expected) in [(true, &b"a"[..]), (false, &b""[..])] {
        let execution = execute_script(&plan, move |_, context, call| {
            if let Call::Edit(EditId(1)) = call {
                let [file, other_file] = ["file", "other"].map(|name| context.open_file(name));
                context.write_file(file, 0, b"a");
                let synced_file = if syncs_same_file { file } else { other_file };
                let results = [synced_file, file]
                    .map(|file| context.try_sync_blocking(SyncScope::File(file)));
                assert_eq!(results, [Ok(()), Err(StorageError::Io)]);
                assert_eq!(context.read_file(file), expected);
            }
        });
        assert_eq!(execution.result.coverage.fault_counts["storage_error"], 1);
    }
}

/// Appends each edit to a file, exits if its sync fails, and acknowledges what it finds there at a start.
fn run_appending_engine(rewrites_file: bool) -> impl Fn(&mut State, &mut Context<'_>, Call<'_>) {
    move |state, context, call| {
        if !is_author(context) || !matches!(call, Call::Start | Call::Edit(_)) {
            return run_correct_engine(state, context, call);
        }
        let file = context.open_file("outbox");
        match call {
            Call::Edit(edit) => context.append_file(file, &[edit.0 as u8]),
            _ => run_correct_engine(state, context, call),
        }
        let mut content = context.read_file(file).to_vec();
        if rewrites_file && matches!(call, Call::Start) {
            context.write_file(file, 0, &content);
        }
        context.sync_blocking(SyncScope::All);
        // A lost append reads as zeros.
        content.retain(|&item| item != 0);
        for item in content {
            state.items.insert(item);
            context.acknowledge_edit(EditId(item.into()), AcknowledgementLevel::Local);
        }
        broadcast_items(state, context);
    }
}

#[test]
fn engine_that_trusts_the_writes_of_a_failed_sync_after_a_restart_loses_them() {
    for (failure, rewrites_file, expected) in [
        (StorageFailure::SyncWithDataLoss, false, "pass"),
        (
            StorageFailure::SyncWithDelayedLoss,
            false,
            "durability/missing",
        ),
        (StorageFailure::SyncWithDelayedLoss, true, "pass"),
    ] {
        let execution = execute_with_contract(
            &create_error_plan(failure, true),
            create_exiting_contract(),
            run_appending_engine(rewrites_file),
        );
        assert_eq!(execution.describe_outcome(), expected, "{failure:?}");
    }
}
