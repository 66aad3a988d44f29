//! The simulated proxy must find the end of a message where a JavaScript engine does, so the JavaScript
//! host's parser is tested with `cases.json` too.

use serde::Deserialize;
use syncsim_core::http::{MessageParser, Part};

/// A response with `headers`, which `content` follows.
#[derive(Deserialize)]
struct Case {
    name: String,
    headers: String,
    content: String,
    body: String,
    end: String,
}

/// Returns the body and the end of `response`.
fn parse_response(response: &str, segment_length: usize) -> (String, &'static str) {
    let mut parser = MessageParser::default();
    let mut body = Vec::new();
    for mut segment in response.as_bytes().chunks(segment_length) {
        while let Some(part) = parser.parse_part(&mut segment) {
            if let Part::Body(bytes) = part {
                body.extend(bytes);
            }
        }
    }
    let end = if parser.is_between_messages() {
        "complete"
    } else if parser.has_last_message() && parser.parse_part(&mut &b"more"[..]).is_none() {
        "invalid"
    } else {
        "incomplete"
    };
    (String::from_utf8(body).unwrap(), end)
}

#[test]
fn each_response_has_its_body_and_its_end_however_it_is_segmented() {
    let cases: Vec<Case> = serde_json::from_str(include_str!("cases.json")).unwrap();
    for case in cases {
        let response = format!(
            "HTTP/1.1 200 OK\r\n{}\r\n\r\n{}",
            case.headers, case.content
        );
        for segment_length in 1..=response.len() {
            let (body, end) = parse_response(&response, segment_length);
            assert_eq!(
                (&body, end),
                (&case.body, &*case.end),
                "{}, in segments of {segment_length} bytes",
                case.name
            );
        }
    }
}
