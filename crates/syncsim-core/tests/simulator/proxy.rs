//! Error responses to real HTTP on byte streams.

use std::cell::RefCell;
use std::rc::Rc;

use syncsim_core::engine::ErrorStatus;
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::id::{NodeId, Seed};
use syncsim_core::plan::action::FailRequests;

use crate::plans::*;
use crate::scripted_engine::*;

const PORT: u16 = 80;
const POST: &str = "POST /sync HTTP/1.1\r\nHost: backend\r\nContent-Length: 4\r\n\r\nbody";
const UPGRADE: &str = "GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n";
const OK: &str = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
const SWITCH: &str = "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n";
const UNAVAILABLE: &str = "HTTP/1.1 503 Service Unavailable\r\nContent-Type: text/html\r\n\
    Content-Length: 59\r\nConnection: close\r\nRetry-After: 5\r\n\r\n\
    <html><body><h1>503 Service Unavailable</h1></body></html>\n";
/// It stands for the end of the peer's data.
const END: &str = "<end>";

#[derive(Default)]
struct Received {
    by_client: String,
    by_backend: String,
}

/// The author sends `request` at 1 s and at 10 s on one stream, and the backend answers each complete
/// one with `response`. Requests fail from `fault_millis` on.
fn exchange_requests(
    (request, response): (&'static str, &'static str),
    fault_millis: u64,
    is_handled: bool,
    seed: u64,
) -> Received {
    let fault = FailRequests {
        client: AUTHOR,
        status: ErrorStatus::ServiceUnavailable,
        is_handled,
        duration: to_duration(60_000),
    };
    let mut plan = create_plan([(fault_millis, fault.into())]);
    plan.seed = Seed(seed);
    let received = Rc::new(RefCell::new(Received::default()));
    let script_received = received.clone();
    let client_stream = RefCell::new(None);
    execute_unobserved(&plan, move |_, context, call| {
        let node = context.get_node_id();
        match call {
            _ if node == READER_NODE || context.get_monotonic_time().as_secs() >= 100 => {}
            Call::Start if node == NodeId::Backend => context.listen(PORT).unwrap(),
            Call::Start => {
                client_stream.replace(Some(context.connect_stream(NodeId::Backend, PORT)));
                for seconds in [1, 10] {
                    context.set_timer("request", 0, std::time::Duration::from_secs(seconds));
                }
            }
            Call::Event(_) => {
                let stream = client_stream.borrow().unwrap();
                context.write_stream(stream, request.as_bytes()).unwrap();
            }
            Call::Stream(StreamEvent::Readable { stream }) => {
                let received = &mut *script_received.borrow_mut();
                let text = match node {
                    NodeId::Backend => &mut received.by_backend,
                    NodeId::Client(_) => &mut received.by_client,
                };
                let mut buffer = [0; 1_000];
                while let Ok(length) = context.read_stream(stream, &mut buffer) {
                    if length == 0 {
                        return text.push_str(END);
                    }
                    text.push_str(str::from_utf8(&buffer[..length]).unwrap());
                    if node == NodeId::Backend && text.ends_with(request) {
                        context.write_stream(stream, response.as_bytes()).unwrap();
                    }
                }
            }
            _ => {}
        }
    });
    received.take()
}

#[test]
fn error_replaces_the_response_to_a_later_request_of_a_stream() {
    for seed in 0..30 {
        for is_handled in [false, true] {
            let received = exchange_requests((POST, OK), 5_000, is_handled, seed);
            assert_eq!(received.by_client, [OK, UNAVAILABLE, END].concat());
            let second_request = received.by_backend.strip_prefix(POST).unwrap();
            let second_request = second_request.strip_suffix(END).unwrap();
            if is_handled {
                assert_eq!(second_request, POST);
            } else {
                assert!(POST.starts_with(second_request) && !second_request.contains("\r\n\r\n"));
            }
        }
    }
}

#[test]
fn websocket_handshake_gets_an_error_but_its_frames_do_not() {
    for seed in 0..30 {
        let refused = exchange_requests((UPGRADE, SWITCH), 0, true, seed);
        assert_eq!(refused.by_client, [UNAVAILABLE, END].concat());
        let upgraded = exchange_requests((UPGRADE, SWITCH), 5_000, false, seed);
        assert_eq!(upgraded.by_client, SWITCH.repeat(2));
    }
}

#[test]
fn another_protocol_gets_no_error() {
    let received = exchange_requests(("GET key\r\n", "+OK\r\n"), 0, false, 0);
    assert_eq!(received.by_client, "+OK\r\n+OK\r\n");
}
