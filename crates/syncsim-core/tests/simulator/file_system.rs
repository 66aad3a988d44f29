//! What a comparison with Linux cannot show: crashes, the order of syncs, limits, and the calls by
//! name beside those by path.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use syncsim_core::distribution::Distribution;
use syncsim_core::engine::file_system::*;
use syncsim_core::engine::{Context, Event, SyncScope};
use syncsim_core::id::{EditId, NodeId, Seed};
use syncsim_core::plan::{Action, UnsyncedWrites, action};

use crate::plans::*;
use crate::scripted_engine::*;

/// Calls `function` once, in the first handler of the backend.
pub fn run_on_backend(function: impl Fn(&mut Context<'_>) + 'static) {
    let has_run = Rc::new(Cell::new(false));
    let script_has_run = has_run.clone();
    let plan = create_one_edit_plan();
    execute_unobserved(&plan, move |_, context, _| {
        if context.get_node_id() == NodeId::Backend && !script_has_run.replace(true) {
            function(context);
        }
    });
    assert!(has_run.get());
}

fn create_file(context: &mut Context<'_>, path: &str) -> FileHandle {
    (context.open_path(path, Access::ReadWrite, OpenMode::Create)).unwrap()
}

fn sync_directory(context: &mut Context<'_>, path: &str) {
    let handle = context.open_path(path, Access::Read, OpenMode::Existing);
    context.sync_handle_blocking(handle.unwrap()).unwrap();
}

/// Calls `before` at an edit of the author, crashes it, and calls `after` at its next start.
fn run_around_crash<T: 'static>(
    unsynced_writes: UnsyncedWrites,
    before: impl Fn(&mut Context<'_>) -> T + 'static,
    after: impl Fn(&mut Context<'_>, T) + 'static,
) {
    run_around_crash_at(2_000, unsynced_writes, before, after);
}

fn run_around_crash_at<T: 'static>(
    crash_millis: u64,
    unsynced_writes: UnsyncedWrites,
    before: impl Fn(&mut Context<'_>) -> T + 'static,
    after: impl Fn(&mut Context<'_>, T) + 'static,
) {
    let plan = create_plan([
        (1_000, create_edit(AUTHOR)),
        (
            crash_millis,
            create_crash(AUTHOR_NODE, None, unsynced_writes),
        ),
    ]);
    let value = RefCell::new(None);
    let has_run = Rc::new(Cell::new(false));
    let script_has_run = has_run.clone();
    execute_unobserved(&plan, move |_, context, call| match call {
        Call::Edit(EditId(0)) => _ = value.replace(Some(before(context))),
        Call::Start if value.borrow().is_some() => {
            after(context, value.take().unwrap());
            script_has_run.set(true);
        }
        _ => {}
    });
    assert!(has_run.get());
}

#[test]
fn end_of_a_process_closes_its_handles_and_releases_its_locks() {
    for unsynced_writes in [UnsyncedWrites::Keep, UnsyncedWrites::Lose] {
        let lock_file = |context: &mut Context<'_>| {
            let handle = create_file(context, "lock");
            let result = context.try_lock_range(handle, 0..u64::MAX, LockMode::Exclusive);
            result.map(|()| handle)
        };
        let before = move |context: &mut Context<'_>| {
            let handle = lock_file(context).unwrap();
            context.sync_handle_blocking(handle).unwrap();
            assert_eq!(lock_file(context), Err(StorageError::Locked));
            handle
        };
        run_around_crash(unsynced_writes, before, move |context, old_handle| {
            assert!(lock_file(context).is_ok());
            assert_eq!(
                context.close_handle(old_handle),
                Err(StorageError::BadHandle)
            );
        });
    }
}

#[test]
fn power_loss_keeps_the_entries_before_a_sync_and_only_the_synced_content() {
    let before = |context: &mut Context<'_>| {
        context.create_directory("data").unwrap();
        for path in ["data/synced", "data/unsynced"] {
            let handle = create_file(context, path);
            context.write_handle(handle, 0, b"content").unwrap();
        }
        let handle = create_file(context, "data/synced");
        context.sync_handle_blocking(handle).unwrap();
        sync_directory(context, "data");
        context.rename_path("data", "moved").unwrap();
        context.remove_file("moved/synced").unwrap();
    };
    run_around_crash(UnsyncedWrites::Lose, before, |context, ()| {
        assert_eq!(context.list_files(), ["data/synced", "data/unsynced"]);
        let get_length = |path| context.get_path_metadata(path).unwrap().length;
        assert_eq!(["data/synced", "data/unsynced"].map(get_length), [7, 0]);
    });
}

#[test]
fn rename_is_durable_only_after_a_sync_of_its_own_directory() {
    for (synced_path, expected) in [
        ("other", "data/next"),
        ("other/log", "data/next"),
        ("/", "data/next"),
        ("data/current", "data/next"),
        ("data", "data/current"),
    ] {
        let before = move |context: &mut Context<'_>| {
            context.create_directory("data").unwrap();
            context.create_directory("other").unwrap();
            for path in ["other/log", "data/next"] {
                let handle = create_file(context, path);
                context.sync_handle_blocking(handle).unwrap();
            }
            context.rename_path("data/next", "data/current").unwrap();
            sync_directory(context, synced_path);
        };
        run_around_crash(UnsyncedWrites::Lose, before, move |context, ()| {
            assert_eq!(
                context.list_files(),
                [expected, "other/log"],
                "after a sync of {synced_path}"
            );
        });
    }
}

#[test]
fn rename_is_durable_without_a_sync_after_the_writeback() {
    for (crash_millis, expected) in [(35_000, "next"), (38_000, "current")] {
        let before = |context: &mut Context<'_>| {
            let handle = create_file(context, "next");
            context.sync_handle_blocking(handle).unwrap();
            context.rename_path("next", "current").unwrap();
        };
        run_around_crash_at(
            crash_millis,
            UnsyncedWrites::Lose,
            before,
            move |context, ()| {
                assert_eq!(context.list_files(), [expected]);
            },
        );
    }
}

#[test]
fn writeback_treats_named_files_keys_and_handles_alike() {
    for (crash_millis, is_kept) in [(35_000, false), (38_000, true)] {
        let writers: [fn(&mut Context<'_>); 3] = [
            |context| context.put_value(b"key", b"value"),
            |context| _ = context.open_file("file"),
            |context| _ = create_file(context, "file"),
        ];
        for write in writers {
            run_around_crash_at(
                crash_millis,
                UnsyncedWrites::Lose,
                write,
                move |context, ()| {
                    let has_data =
                        context.get_value(b"key").is_some() || context.find_file("file").is_some();
                    assert_eq!(has_data, is_kept);
                },
            );
        }
    }
}

#[test]
fn any_sync_makes_the_creation_and_the_rename_of_a_named_file_durable() {
    let before = |context: &mut Context<'_>| {
        context.open_file("next");
        context.rename_file("next", "current");
        create_file(context, "unsynced");
        context.sync_blocking(SyncScope::KeyValueStore);
    };
    run_around_crash(UnsyncedWrites::Lose, before, |context, ()| {
        assert_eq!(context.list_files(), ["current"]);
    });
}

#[test]
fn names_reach_into_directories_and_are_otherwise_any_text() {
    run_on_backend(|context| {
        context.create_directory("data").unwrap();
        let names = ["", "/a", "a", "a/b", "data/a"];
        let files = names.map(|name| context.open_file(name));
        assert_eq!(BTreeSet::from(files).len(), names.len());
        assert_eq!(context.list_files(), names);
        assert_eq!(context.list_directory("data").unwrap(), ["a"]);
        assert_eq!(context.get_path_metadata("/data/a").unwrap().file, files[4]);
        assert_eq!(context.find_file("data"), None);
    });
}

#[test]
fn calls_beyond_a_limit_fail_and_change_nothing() {
    run_on_backend(|context| {
        let handle = create_file(context, "file");
        let too_large = Err(StorageError::FileTooLarge);
        assert_eq!(context.write_handle(handle, u64::MAX, b"x"), too_large);
        assert_eq!(context.set_handle_length(handle, (1 << 30) + 1), too_large);
        assert_eq!(
            context.read_handle(handle, u64::MAX, usize::MAX),
            Ok(&[][..])
        );
        assert_eq!(context.get_handle_metadata(handle).unwrap().length, 0);
        assert_eq!(
            context.unlock_range(handle, 1..1),
            Err(StorageError::InvalidArgument)
        );
        assert_eq!(
            context.create_directory("a\0"),
            Err(StorageError::InvalidArgument)
        );
        assert_eq!(context.create_directory(""), Err(StorageError::NotFound));
        assert_eq!(
            context.create_directory(&"./".repeat(2_048)),
            Err(StorageError::NameTooLong)
        );
        assert_eq!(context.remove_directory("/"), Err(StorageError::Busy));
    });
}

#[test]
fn only_syncs_of_different_handles_overtake_each_other() {
    let orders = Rc::new(RefCell::new(BTreeSet::new()));
    for seed in 0..100 {
        let latency = Distribution::Uniform(to_duration(1), to_duration(900));
        let mut plan = create_plan([
            (0, Action::SyncLatency(action::SyncLatency { latency })),
            (1_000, create_edit(AUTHOR)),
        ]);
        plan.seed = Seed(seed);
        let order = Rc::new(RefCell::new(Vec::new()));
        let script_order = order.clone();
        execute_unobserved(&plan, move |_, context, call| match call {
            Call::Edit(_) => {
                context.start_sync(SyncScope::KeyValueStore);
                for path in ["first", "second", "first"] {
                    let handle = create_file(context, path);
                    context.start_handle_sync(handle).unwrap();
                }
                context.start_sync(SyncScope::Directory);
            }
            Call::Event(Event::SyncCompleted { sync }) => script_order.borrow_mut().push(sync.0),
            _ => {}
        });
        let order = order.take();
        let find_index = |sync| order.iter().position(|&other| other == sync).unwrap();
        assert!(find_index(1) < find_index(5), "{order:?}");
        assert!(find_index(2) < find_index(4), "{order:?}");
        orders.borrow_mut().insert(find_index(2) < find_index(3));
    }
    assert_eq!(orders.borrow().len(), 2);
}
