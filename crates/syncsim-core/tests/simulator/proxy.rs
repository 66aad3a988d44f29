//! The proxy's responses to real HTTP on byte streams.

use std::cell::RefCell;
use std::rc::Rc;

use syncsim_core::engine::ErrorStatus;
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::id::{NodeId, Seed};
use syncsim_core::plan::Plan;
use syncsim_core::plan::action::{AlterResponses, FailRequests, RefuseRequest, RepeatResponses};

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
    execute_exchanges(&plan, &[request, request], response)
}

/// The author sends `requests` on one stream, at 1 s, 10 s, 19 s and so on. The backend answers each
/// complete one with `response`.
fn execute_exchanges(plan: &Plan, requests: &[&str], response: &str) -> Received {
    let requests: Vec<_> = requests.iter().map(|&request| request.to_owned()).collect();
    let response = response.to_owned();
    let received = Rc::new(RefCell::new(Received::default()));
    let script_received = received.clone();
    let client_stream = RefCell::new(None);
    execute_unobserved(plan, move |_, context, call| {
        let node = context.get_node_id();
        let index = context.get_simulator_time().as_secs() as usize / 9;
        let request = requests[index.min(requests.len() - 1)].as_str();
        match call {
            _ if node == READER_NODE || context.get_simulator_time().as_secs() >= 100 => {}
            Call::Start if node == NodeId::Backend => context.listen(PORT).unwrap(),
            Call::Start => {
                client_stream.replace(Some(context.connect_stream(NodeId::Backend, PORT)));
                for seconds in (1..).step_by(9).take(requests.len()) {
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

#[test]
fn permanent_error_answers_the_request_after_the_skipped_ones() {
    let fault = RefuseRequest {
        client: AUTHOR,
        status: ErrorStatus::ContentTooLarge,
        skip_count: 1,
    };
    let received = execute_exchanges(&create_plan([(0, fault.into())]), &[POST, POST], OK);
    assert!(
        received
            .by_client
            .starts_with(&format!("{OK}HTTP/1.1 413 Content Too Large\r\n"))
    );
    assert_eq!(received.by_backend.matches("\r\n\r\n").count(), 1);
}

#[test]
fn captive_portal_answers_a_handshake_with_its_page() {
    let fault = AlterResponses {
        client: AUTHOR,
        duration: to_duration(60_000),
    };
    let received = execute_exchanges(&create_plan([(0, fault.into())]), &[UPGRADE], SWITCH);
    let expected = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: 59\r\n\
        Connection: close\r\nCache-Control: no-store\r\n\r\n\
        <html><body><h1>Sign in to this network</h1></body></html>\n";
    assert_eq!(received.by_client, [expected, END].concat());
}

/// Returns what the author receives through a cache.
fn receive_through_cache(requests: &[&str], response: &str, seed: u64) -> String {
    let fault = RepeatResponses {
        client: AUTHOR,
        duration: to_duration(60_000),
    };
    let mut plan = create_plan([(5_000, fault.into())]);
    plan.seed = Seed(seed);
    execute_exchanges(&plan, requests, response).by_client
}

#[test]
fn cache_repeats_a_chunked_response_with_its_age() {
    let request = "GET /notes HTTP/1.1\r\n\r\n";
    let response = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nTransfer-Encoding: chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\n\r\n";
    let copy = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nAge: 9\r\nContent-Length: 2\r\nConnection: close\r\n\r\nok";
    for seed in 0..30 {
        let received = receive_through_cache(&[request, request], response, seed);
        assert_eq!(received, [response, copy, END].concat());
    }
}

#[test]
fn cache_follows_the_header_fields_of_request_and_response() {
    let cases = [
        ("Accept: */*", "Cache-Control: max-age=10", true),
        ("Accept: */*", "Cache-Control: max-age=9", false),
        (
            "Accept: */*",
            "Cache-Control: max-age=60, s-maxage=0",
            false,
        ),
        ("Accept: */*", "Cache-Control: max-age=60\r\nAge: 55", false),
        (
            "Accept: */*",
            "Cache-Control: max-age=60\r\ncache-control: No-Store",
            false,
        ),
        ("Accept: */*", "Cache-Control: no-cache", false),
        ("Accept: */*", "Cache-Control: private, max-age=60", false),
        ("Accept: */*", "Expires: 0", false),
        ("Accept: */*", "Vary: Accept", true),
        ("Accept: */*", "Vary: *", false),
        ("Authorization: a", "Cache-Control: max-age=60", false),
        ("Authorization: a", "Cache-Control: public", true),
        ("Cache-Control: no-cache", "Cache-Control: public", false),
        ("If-None-Match: \"1\"", "Cache-Control: public", false),
    ];
    for (request_field, response_fields, is_repeated) in cases {
        let request = &format!("GET /notes HTTP/1.1\r\n{request_field}\r\n\r\n");
        let response = format!("HTTP/1.1 200 OK\r\n{response_fields}\r\nContent-Length: 0\r\n\r\n");
        let received = receive_through_cache(&[request, request], &response, 0);
        assert_eq!(
            received != response.repeat(2),
            is_repeated,
            "{request}{received}"
        );
    }
}

#[test]
fn cache_answers_only_an_equal_get_that_no_write_has_invalidated() {
    const GET: &str = "GET /notes HTTP/1.1\r\nAccept: a\r\n\r\n";
    let response = "HTTP/1.1 200 OK\r\nVary: accept\r\nContent-Length: 0\r\n\r\n";
    let cases: [(&[&str], bool); 5] = [
        (&[GET, POST, GET], true),
        (&[GET, "DELETE /notes HTTP/1.1\r\n\r\n", GET], false),
        (&[POST, POST], false),
        (
            &[GET, "GET /notes?after=1 HTTP/1.1\r\nAccept: a\r\n\r\n"],
            false,
        ),
        (&[GET, "GET /notes HTTP/1.1\r\nAccept: b\r\n\r\n"], false),
    ];
    for (requests, is_repeated) in cases {
        let received = receive_through_cache(requests, response, 0);
        assert_eq!(
            received != response.repeat(requests.len()),
            is_repeated,
            "{requests:?}"
        );
    }
    let error = "HTTP/1.1 500 Internal Server Error\r\nContent-Length: 0\r\n\r\n";
    assert_eq!(
        receive_through_cache(&[GET, GET], error, 0),
        error.repeat(2)
    );
}
