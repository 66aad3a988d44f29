//! The bytes of an engine's streams, as the simulated proxy, the traces and the `isolation` oracle decode them.
//! Each frame of an input is a segment, whose first byte selects its direction.

use syncsim_core::engine::ConnectionId;
use syncsim_core::id::{MessageKey, NodeId};
use syncsim_core::time::VirtualTime;
use syncsim_core::trace::{TraceEvent, TraceRecord};
use syncsim_report::stream_text::StreamDecoder;

use crate::framing::{join_frames, split_frames};
use crate::http::{Head, MessageParser, Part};
use crate::http_cache::HttpCache;
use crate::http_framing::HttpExchange;
use crate::leak_decoding::visit_decodings;

const CONNECTION: ConnectionId = ConnectionId(0);
const REQUEST_PREFIX: u8 = b'>';

pub fn check_input(input: &[u8]) {
    let segments = Vec::from_iter(split_frames(input).filter_map(|frame| {
        let (&prefix, bytes) = frame.split_first()?;
        Some((prefix == REQUEST_PREFIX, bytes))
    }));
    let parts = Vec::from_iter(segments.iter().map(|&(_, bytes)| bytes));
    assert_eq!(parse_messages(&parts), parse_messages(&[&parts.concat()]));
    check_proxy(&segments);
    let mut decoders = <[StreamDecoder; 2]>::default();
    for (is_request, bytes) in segments {
        decoders[usize::from(is_request)].decode_record(&create_record(bytes));
        visit_decodings(bytes, &mut |part| assert!(part.len() <= bytes.len() + 1));
    }
}

/// Returns each head with its body.
fn parse_messages(segments: &[&[u8]]) -> Vec<(Head, Vec<u8>)> {
    let mut parser = MessageParser::default();
    let mut messages: Vec<(Head, Vec<u8>)> = Vec::new();
    for &(mut bytes) in segments {
        while let Some(part) = parser.parse_part(&mut bytes) {
            match part {
                Part::Head(head) => messages.push((head, Vec::new())),
                Part::Body(body) => messages.last_mut().expect("a head is first").1.extend(body),
                Part::EndOfChunks => {}
            }
        }
    }
    messages
}

/// Each response that the cache would repeat must be one complete message.
fn check_proxy(segments: &[(bool, &[u8])]) {
    let mut exchange = HttpExchange::default();
    let mut cache = HttpCache::default();
    for &(is_request, bytes) in segments {
        if !is_request {
            exchange.consume_response_bytes(bytes, |request, part, is_last| {
                cache.record_response_part(CONNECTION, request, part, is_last);
            });
        } else if exchange.consume_request_bytes(bytes).has_completed_head {
            let request = exchange.get_request().expect("the head is complete");
            if let Some(response) = cache.find_response(request, VirtualTime(0)) {
                let encoded = response.encode();
                let messages = parse_messages(&[&encoded, &encoded]);
                assert!(matches!(&messages[..], [first, second] if first == second));
            }
            cache.record_request(CONNECTION, request, VirtualTime(0));
        }
    }
}

fn create_record(payload: &[u8]) -> TraceRecord<'_> {
    TraceRecord {
        event_index: 0,
        time: VirtualTime(0),
        node: None,
        event: TraceEvent::MessageSent {
            message: MessageKey(0),
            connection: CONNECTION,
            to: NodeId::Backend,
            payload: payload.into(),
        },
        process: None,
    }
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    const GET: &[u8] = b">GET /a HTTP/1.1\r\nHost: a\r\nAuthorization: bm90ZS0xMjM0NQ==\r\n\r\n";
    let exchanges: [&[&[u8]]; 4] = [
        &[
            GET,
            b"<HTTP/1.1 200 OK\r\nCache-Control: public, max-age=9\r\nAge: 1\r\nVary: host\r\n",
            b"<Transfer-Encoding: chunked\r\n\r\n2;a\r\n{}\r\n0\r\nA: b\r\n\r\n",
            GET,
        ],
        &[
            b">POST / HTTP/1.1\r\nContent-Length: 26\r\n\r\n[110,111,116,101,45,49,50]",
            b"<HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n",
            b">HEAD / HTTP/1.1\r\n\r\n",
            b"<HTTP/1.1 404 Not Found\r\nContent-Length: 4\r\n\r\n",
        ],
        &[
            b">GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n",
            b"<HTTP/1.1 101 Switching\r\nUpgrade: websocket\r\n\r\n\x82\x7e\0\x04-\x001\0",
            b">\x88\x82mask\x03\xe8",
        ],
        &[
            b">\0\0\0\x08\x04\xd2\x16\x2f\0\0\0\x0d\0\x03\0\0a\0b\0\0",
            b"<NR\0\0\0\x08\0\0\0\0D\0\0\0\x0b\0\x01\0\0\0\x01aE\0\0\0\x08Ma\0\0",
            b">P\0\0\0\x0aa\0b\0\0\0B\0\0\0\x10\0a\0\0\0\0\x01\0\0\0\x01a",
        ],
    ];
    exchanges.map(join_frames).into()
}
