//! The async API, on the real simulator.

mod declared_faults;
mod device;
mod invariants;
mod script;
mod slow_start;
mod waiting;

use std::time::Duration;

use syncsim::runtime::{self, sleep, spawn, storage, timeout};
use syncsim::{ClientId, EditKind, EngineError, EngineResult, NodeId, NotebookId, VirtualDuration};
use syncsim_core::plan::*;

use self::script::{CLIENT, do_nothing, record_line, run_script};

const SECOND: Duration = Duration::from_secs(1);

#[track_caller]
fn assert_log(actual: Vec<(u64, String)>, expected: &[(u64, &str)]) {
    let actual: Vec<_> = actual.iter().map(|(at, line)| (*at, &**line)).collect();
    assert_eq!(actual, expected);
}

fn create_message_fault(from: NodeId, to: NodeId, fault: MessageFault) -> (u64, Action) {
    let message = MessageSelector::Next { skip_count: 0 };
    (
        0,
        Action::MessageFault(MessageFaultPlan {
            from,
            to,
            message,
            fault,
        }),
    )
}

fn create_crash(node: NodeId) -> Action {
    Action::Crash(action::Crash {
        node,
        trigger: None,
        unsynced_writes: UnsyncedWrites::Lose,
        downtime: SECOND.into(),
    })
}

async fn request_once() -> EngineResult<()> {
    let response = runtime::send_request(NodeId::Backend, &[1], 5 * SECOND).await;
    record_line(format!("{response:?}"));
    Ok(())
}

async fn serve_increments() -> EngineResult<()> {
    runtime::serve_requests(async |_, request| {
        record_line("handled");
        Ok(vec![request[0] + 1])
    })
    .await
}

fn list_lines(log: Vec<(u64, String)>) -> Vec<String> {
    log.into_iter().map(|(_, line)| line).collect()
}

#[test]
fn tasks_sleep_time_out_and_abort_in_virtual_time() {
    let client = async || {
        let aborted = spawn(async { sleep(2 * SECOND).await });
        let joined = spawn(async { timeout(9 * SECOND, sleep(3 * SECOND)).await });
        record_line(timeout(SECOND, sleep(2 * SECOND)).await.unwrap_err());
        aborted.abort();
        record_line(format!("{:?}", aborted.await));
        record_line(format!("{:?}", joined.await));
        Ok(())
    };
    let expected = [
        (1_000, "timed out after 1s"),
        (1_000, "None"),
        (3_000, "Some(Ok(()))"),
    ];
    assert_log(run_script(vec![], client, do_nothing).unwrap(), &expected);
}

#[test]
fn connection_delivers_messages_and_then_its_close() {
    let client = async || {
        let connection = runtime::connect(NodeId::Backend).await.unwrap();
        connection.send(&[7]);
        sleep(SECOND).await;
        Ok(())
    };
    let backend = async || {
        let connection = runtime::accept().await;
        sleep(2 * SECOND).await;
        for _ in 0..2 {
            record_line(format!("{:?}", connection.receive().await));
        }
        Ok(())
    };
    let log = run_script(vec![], client, backend).unwrap();
    assert_eq!(list_lines(log), ["Ok([7])", "Err(ClosedByPeer)"]);
}

#[test]
fn request_distinguishes_not_sent_from_lost_response() {
    let offline = Action::Offline(action::Offline {
        client: ClientId(0),
        duration: (10 * SECOND).into(),
        silent: false,
    });
    let duplicate = MessageFault::Duplicate(VirtualDuration::from_millis(11));
    let cases: [(_, &[&str]); 4] = [
        (
            create_message_fault(CLIENT, NodeId::Backend, duplicate),
            &["handled", "Ok([2])"],
        ),
        (
            create_message_fault(CLIENT, NodeId::Backend, MessageFault::Drop),
            &["Err(NoResponse)"],
        ),
        (
            create_message_fault(NodeId::Backend, CLIENT, MessageFault::Drop),
            &["handled", "Err(NoResponse)"],
        ),
        ((0, offline), &["Err(NotSent)"]),
    ];
    for (step, expected) in cases {
        let log = run_script(vec![step], request_once, serve_increments).unwrap();
        assert_eq!(list_lines(log), expected);
    }
}

#[test]
fn only_synced_writes_survive_a_crash() {
    let client = async || {
        let value = storage::get_value(b"key").await;
        record_line(format!("{:?} {value:?}", storage::read_file("file").await));
        storage::append_file("file", &[1]).await;
        storage::sync_file("file").await;
        record_line("synced");
        storage::append_file("file", &[2]).await;
        storage::put_value(b"key", &[3]).await;
        Ok(())
    };
    let log = run_script(vec![(1_000, create_crash(CLIENT))], client, do_nothing).unwrap();
    let expected = [
        (0, "None None"),
        (5, "synced"),
        (2_000, "Some([1]) None"),
        (2_005, "synced"),
    ];
    assert_log(log, &expected);
}

#[test]
fn edit_waits_for_the_start_of_its_client() {
    let edit = Action::Edit(EditIntent {
        client: ClientId(0),
        notebook: NotebookId(0),
        kind: EditKind::InsertRow,
        target: None,
        selector: 0,
        size_bytes: 1,
        non_ascii: false,
    });
    let client = async || {
        sleep(2 * SECOND).await;
        Ok(())
    };
    assert_log(
        run_script(vec![(1_000, edit)], client, do_nothing).unwrap(),
        &[(2_000, "edit 0")],
    );
}

#[test]
fn task_error_and_busy_loop_are_engine_errors() {
    let failing = async || {
        runtime::spawn_checked(async { Err(EngineError::with_kind("background", "failed")) });
        Ok(())
    };
    assert_eq!(
        run_script(vec![], failing, do_nothing).unwrap_err().kind,
        "background"
    );
    let busy = async || loop {
        runtime::yield_now().await;
    };
    assert_eq!(
        run_script(vec![], busy, do_nothing).unwrap_err().kind,
        "executor_never_stalls"
    );
}

#[test]
fn tokio_channels_and_select_work() {
    let client = async || {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        spawn(async move {
            sleep(SECOND).await;
            sender.send("message").await
        });
        tokio::select! {
            message = receiver.recv() => record_line(message.unwrap()),
            () = sleep(2 * SECOND) => record_line("timeout"),
        }
        Ok(())
    };
    assert_log(
        run_script(vec![], client, do_nothing).unwrap(),
        &[(1_000, "message")],
    );
}

#[test]
fn tokio_runtime_calls_panic() {
    let calls: [fn(); 2] = [
        || drop(tokio::spawn(async {})),
        || drop(tokio::time::sleep(SECOND)),
    ];
    for call in calls {
        let client = async move || {
            call();
            Ok(())
        };
        let panic =
            std::panic::catch_unwind(|| run_script(vec![], client, do_nothing)).unwrap_err();
        let message = panic.downcast_ref::<String>().unwrap();
        assert!(message.contains("there is no reactor running"), "{message}");
    }
}

#[test]
fn futures_of_the_api_are_send() {
    let client = async || {
        let future: std::pin::Pin<Box<dyn Future<Output = ()> + Send>> = Box::pin(async {
            _ = spawn(storage::sync_all()).await;
            _ = runtime::send_request(NodeId::Backend, &[1], SECOND).await;
        });
        future.await;
        Ok(())
    };
    assert_eq!(
        list_lines(run_script(vec![], client, serve_increments).unwrap()),
        ["handled"]
    );
}

#[test]
fn sleep_never_ends_before_its_deadline() {
    let client = async || {
        let get_time = || runtime::with_context(|context| context.get_simulator_time());
        for duration in [Duration::from_nanos(1), SECOND * 2 / 3] {
            let start = get_time();
            sleep(duration).await;
            record_line(get_time() - start >= duration);
        }
        Ok(())
    };
    let log = run_script(Vec::new(), client, do_nothing).unwrap();
    assert_eq!(list_lines(log), ["true", "true"]);
}

#[test]
fn destructors_have_no_effect_in_a_crash() {
    struct Guard(fn(&runtime::Connection), runtime::Connection);

    impl Drop for Guard {
        fn drop(&mut self) {
            self.0(&self.1);
        }
    }

    let client = async || {
        record_line("started");
        let call_runtime = |connection: &runtime::Connection| {
            spawn(async { record_line("spawned") });
            connection.send(b"goodbye");
            runtime::reject_edit(syncsim::EditId(7));
        };
        let task_guards: [[fn(&runtime::Connection); 2]; 3] = [
            [call_runtime, call_runtime],
            [call_runtime, |_| record_line("logged")],
            [call_runtime, |_| panic!("the transaction is still open")],
        ];
        for functions in task_guards {
            let mut guards = Vec::new();
            for function in functions {
                guards.push(Guard(
                    function,
                    runtime::connect(NodeId::Backend).await.unwrap(),
                ));
            }
            spawn(async move {
                let _guards = guards;
                std::future::pending::<()>().await
            });
        }
        Ok(())
    };
    let log = run_script(vec![(1_000, create_crash(CLIENT))], client, do_nothing).unwrap();
    assert_log(log, &[(0, "started"), (2_000, "started")]);
}

#[test]
fn connection_that_is_dropped_inside_with_context_closes() {
    let client = async || {
        let connection = runtime::connect(NodeId::Backend).await.unwrap();
        runtime::with_context(|_| drop(connection));
        Ok(())
    };
    let backend = async || {
        record_line(runtime::accept().await.receive().await.is_err());
        Ok(())
    };
    let log = run_script(Vec::new(), client, backend).unwrap();
    assert_eq!(list_lines(log), ["true"]);
}
