//! Storage errors, evictions and locks in tasks.

use syncsim::file_system::{Access, LockMode, OpenMode};
use syncsim::runtime::{device, with_context};
use syncsim::{AppState, SyncScope, VirtualDuration};

use super::*;

fn create_sync_error() -> (u64, Action) {
    let condition = StorageCondition {
        failure: StorageFailure::SyncWithDataLoss,
        skip_count: 0,
        is_transient: true,
    };
    let error = action::StorageError {
        node: CLIENT,
        condition,
        duration: SECOND.into(),
    };
    (2, error.into())
}

#[test]
fn failed_sync_is_the_result_of_its_future() {
    let start_client = async || {
        for _ in 0..2 {
            storage::try_write_batch(&[(b"key", Some(b"1"))]).await?;
            let result = storage::try_sync(SyncScope::All).await;
            record_line(format!(
                "{result:?} {:?}",
                storage::try_get_value(b"key").await?
            ));
        }
        Ok(())
    };
    let log = run_script(vec![create_sync_error()], start_client, do_nothing);
    assert_log(
        log.unwrap(),
        &[(5, "Err(Io) None"), (10, "Ok(()) Some([49])")],
    );
}

#[test]
fn failed_sync_without_a_result_is_an_engine_error() {
    let start_client = async || {
        storage::sync_all().await;
        Ok(())
    };
    let violation = run_script(vec![create_sync_error()], start_client, do_nothing).unwrap_err();
    assert_eq!(violation.kind, "unhandled_storage_error");
}

#[test]
fn task_follows_the_app_through_a_suspension_a_kill_and_two_launches() {
    let start_client = async || {
        record_line("start");
        spawn(async {
            loop {
                record_line(match device::receive_app_state().await {
                    AppState::Foreground => "foreground".to_owned(),
                    AppState::Background { remaining_time } => format!("{remaining_time:?}"),
                });
            }
        });
        Ok(())
    };
    let client = ClientId(0);
    let create_time = |millis, is_killed| action::BackgroundTime {
        limit: VirtualDuration::from_millis(millis),
        is_killed,
    };
    let create_launch = |time| action::LaunchInBackground { client, time }.into();
    let background = action::Background {
        client,
        duration: VirtualDuration::from_millis(90),
        time: create_time(10, false),
    };
    let steps = vec![
        (10, background.into()),
        // The app still runs, so this one has no effect.
        (15, create_launch(create_time(70, false))),
        (30, create_launch(create_time(5, true))),
        (50, create_launch(create_time(7, false))),
    ];
    let expected = [
        (0, "start"),
        (10, "10ms"),
        (30, "5ms"),
        (50, "start"),
        (50, "7ms"),
        (100, "foreground"),
    ];
    assert_log(
        run_script(steps, start_client, do_nothing).unwrap(),
        &expected,
    );
}

#[test]
fn task_finds_the_query_at_its_start_and_after_each_change() {
    let record_query = |notebook| {
        let query = with_context(|context| context.find_query(notebook));
        record_line(format!("{:?}", query.map(|query| query.prefixes)));
    };
    let start_client = async move || {
        record_query(NotebookId(0));
        spawn(async move {
            loop {
                record_query(device::receive_query_change().await);
            }
        });
        Ok(())
    };
    let create_query = |prefix: &str| {
        let action = action::Subscribe {
            client: ClientId(0),
            notebook: NotebookId(0),
            prefixes: Some(vec![prefix.into()]),
        };
        action.into()
    };
    // The second query is no change.
    let steps = vec![
        (0, create_query("a-")),
        (5, create_query("a-")),
        (10, create_query("b-")),
    ];
    let expected = [(0, r#"Some(["a-"])"#), (10, r#"Some(["b-"])"#)];
    assert_log(
        run_script(steps, start_client, do_nothing).unwrap(),
        &expected,
    );
}

#[test]
fn task_learns_of_an_eviction() {
    let start_client = async || {
        storage::put_value(b"key", b"1").await;
        spawn(async {
            device::wait_for_eviction().await;
            record_line(storage::get_value(b"key").await.is_some());
        });
        Ok(())
    };
    let evict = action::Evict {
        client: ClientId(0),
    };
    let log = run_script(vec![(7, evict.into())], start_client, do_nothing);
    assert_log(log.unwrap(), &[(7, "false")]);
}

#[test]
fn task_waits_for_a_lock_until_its_holder_closes_the_handle() {
    let start_client = async || {
        for name in ["first", "second"] {
            runtime::spawn_checked(async move {
                let handle = with_context(|context| {
                    context.open_path("lock", Access::Write, OpenMode::Create)
                })?;
                device::lock_range(handle, 0..1, LockMode::Exclusive).await?;
                record_line(name);
                sleep(SECOND).await;
                Ok(with_context(|context| context.close_handle(handle))?)
            });
        }
        Ok(())
    };
    let log = run_script(Vec::new(), start_client, do_nothing);
    assert_log(log.unwrap(), &[(0, "first"), (1_001, "second")]);
}
