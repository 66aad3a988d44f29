//! Decodes HTTP/1.1 and WebSocket in the segments of byte streams, for traces and diagrams.
//!
//! A segment may hold part of a message or several, so each direction is followed from its start. One
//! that does not start as HTTP is left alone.

use std::collections::BTreeMap;

use syncsim_core::engine::ConnectionId;
use syncsim_core::id::NodeId;
use syncsim_core::trace::{TraceEvent, TraceRecord};

/// A longer head or frame is not decoded, and neither is the rest of its direction.
const MAX_BUFFER_BYTES: usize = 16 << 20;
/// The bytes after which a direction without a start line is not HTTP.
const MAX_START_LINE_BYTES: usize = 8 << 10;
const LAST_CHUNK: &[u8] = b"0\r\n\r\n";

/// What the next bytes of a direction are.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    FirstHead,
    Head,
    Body {
        remaining_bytes: usize,
    },
    ChunkedBody,
    /// A body that ends with the stream.
    FinalBody,
    Frames,
    Unknown,
}

#[derive(Default)]
struct Direction {
    phase: Phase,
    buffer: Vec<u8>,
}

/// One end's sent or received bytes: its connection, node and process, and whether they are sent.
type DirectionKey = (ConnectionId, Option<NodeId>, Option<String>, bool);

/// Follows the streams of one trace. It must see all records, in order.
#[derive(Default)]
pub struct StreamDecoder {
    directions: BTreeMap<DirectionKey, Direction>,
}

impl StreamDecoder {
    /// Returns what to show in place of the payload of `record`, if that is HTTP or WebSocket.
    pub fn decode_record(&mut self, record: &TraceRecord<'_>) -> Option<Vec<u8>> {
        let create_key = |connection, is_sent| {
            let process = record.process.as_deref().map(String::from);
            (connection, record.node, process, is_sent)
        };
        let (connection, payload, is_sent) = match &record.event {
            TraceEvent::MessageSent {
                connection,
                payload,
                ..
            } => (connection, payload, true),
            TraceEvent::MessageDelivered {
                connection,
                payload,
                ..
            } => (connection, payload, false),
            TraceEvent::ConnectionClosed { connection, .. } => {
                self.directions.remove(&create_key(*connection, true));
                self.directions.remove(&create_key(*connection, false));
                return None;
            }
            _ => return None,
        };
        let direction = self.directions.entry(create_key(*connection, is_sent));
        direction.or_default().decode_segment(payload)
    }
}

impl Direction {
    fn decode_segment(&mut self, segment: &[u8]) -> Option<Vec<u8>> {
        if self.phase == Phase::Unknown {
            return None;
        }
        self.buffer.extend(segment);
        let is_http = self.phase != Phase::FirstHead || check_start_line(&self.buffer)?;
        if !is_http || self.buffer.len() > MAX_BUFFER_BYTES {
            self.phase = Phase::Unknown;
            self.buffer = Vec::new();
            return None;
        }
        let mut parts = Vec::new();
        while let Some((part, length)) = self.decode_part() {
            parts.push(part);
            self.buffer.drain(..length);
        }
        Some(match (parts.is_empty(), segment.is_empty()) {
            (false, _) => parts.join(&b' '),
            (true, true) => b"(end of data)".into(),
            (true, false) => b"(continued in the next segment)".into(),
        })
    }

    /// Returns the text of the buffer's first head, frame or piece of a body, and its length.
    fn decode_part(&mut self) -> Option<(Vec<u8>, usize)> {
        let buffer = self.buffer.as_slice();
        let length = match self.phase {
            _ if buffer.is_empty() => return None,
            Phase::Unknown => return None,
            Phase::Frames => return decode_frame(buffer),
            Phase::FirstHead | Phase::Head => {
                let length = buffer.windows(4).position(|bytes| bytes == b"\r\n\r\n")? + 4;
                let head = String::from_utf8_lossy(&buffer[..length]);
                self.phase = find_phase_after(&head.to_ascii_lowercase());
                let start_line = head.lines().next()?.trim_end_matches(" HTTP/1.1");
                return Some((format!("[{start_line}]").into(), length));
            }
            Phase::Body { remaining_bytes } if buffer.len() < remaining_bytes => {
                let remaining_bytes = remaining_bytes - buffer.len();
                self.phase = Phase::Body { remaining_bytes };
                buffer.len()
            }
            Phase::Body { remaining_bytes } => {
                self.phase = Phase::Head;
                remaining_bytes
            }
            Phase::ChunkedBody if buffer.ends_with(LAST_CHUNK) => {
                self.phase = Phase::Head;
                buffer.len()
            }
            Phase::ChunkedBody | Phase::FinalBody => buffer.len(),
        };
        Some((buffer[..length].into(), length))
    }
}

/// Returns whether `bytes` start with a request or status line, or `None` if more bytes must decide.
fn check_start_line(bytes: &[u8]) -> Option<bool> {
    let Some(length) = bytes.iter().position(|&byte| byte == b'\n') else {
        let may_continue =
            bytes.len() < MAX_START_LINE_BYTES && bytes.first().is_some_and(u8::is_ascii_uppercase);
        return (!may_continue).then_some(false);
    };
    let line = &bytes[..length];
    Some(line.starts_with(b"HTTP/1.") || line.ends_with(b" HTTP/1.1\r"))
}

/// `head` is in lower case.
fn find_phase_after(head: &str) -> Phase {
    let find_header = |name: &str| {
        let mut fields = head.lines().filter_map(|line| line.split_once(':'));
        fields.find_map(|(key, value)| (key == name).then_some(value.trim()))
    };
    let content_length = find_header("content-length").and_then(|text| text.parse().ok());
    match content_length {
        _ if find_header("upgrade") == Some("websocket") => Phase::Frames,
        _ if find_header("transfer-encoding").is_some() => Phase::ChunkedBody,
        Some(remaining_bytes @ 1..) => Phase::Body { remaining_bytes },
        None if head.starts_with("http/") && find_header("connection") == Some("close") => {
            Phase::FinalBody
        }
        _ => Phase::Head,
    }
}

/// Returns the type and the unmasked payload of the first WebSocket frame, and its length.
fn decode_frame(bytes: &[u8]) -> Option<(Vec<u8>, usize)> {
    let (&[first, second], rest) = bytes.split_first_chunk()?;
    let (length_bytes, rest) = rest.split_at_checked(match second & 0x7f {
        126 => 2,
        127 => 8,
        _ => 0,
    })?;
    let payload_length = match length_bytes {
        [] => usize::from(second & 0x7f),
        _ => (length_bytes.iter()).fold(0, |length, &byte| length << 8 | usize::from(byte)),
    };
    let (mask, rest) = rest.split_at_checked(if second & 0x80 == 0 { 0 } else { 4 })?;
    let (payload, rest) = rest.split_at_checked(payload_length)?;
    let masks = mask.iter().cycle().chain(std::iter::repeat(&0));
    let payload: Vec<u8> = payload
        .iter()
        .zip(masks)
        .map(|(byte, mask)| byte ^ mask)
        .collect();
    let (label, content) = match (first & 0x0f, payload.split_first_chunk()) {
        _ if first & 0x40 != 0 => ("compressed".into(), &payload[..]),
        (8, Some((code, reason))) => (format!("close {}", u16::from_be_bytes(*code)), reason),
        (opcode, _) => (get_opcode_name(opcode).into(), &payload[..]),
    };
    let separator = if content.is_empty() { "" } else { " " };
    let text = [format!("[{label}]{separator}").as_bytes(), content].concat();
    Some((text, bytes.len() - rest.len()))
}

fn get_opcode_name(opcode: u8) -> &'static str {
    match opcode {
        0 => "continuation",
        1 => "text",
        2 => "binary",
        8 => "close",
        9 => "ping",
        10 => "pong",
        _ => "reserved",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPGRADE: &[u8] = b"GET /a HTTP/1.1\r\nUpgrade: websocket\r\n\r\n";

    fn decode_segments(segments: &[&[u8]]) -> Vec<Option<String>> {
        let mut direction = Direction::default();
        let texts = segments.iter().map(|bytes| direction.decode_segment(bytes));
        texts.map(|text| String::from_utf8(text?).ok()).collect()
    }

    #[test]
    fn requests_are_decoded_across_segments() {
        let texts = decode_segments(&[
            b"PO",
            b"ST /a HTTP/1.1\r\nContent-Le",
            b"ngth: 4\r\n\r\n{",
            b"  }GET /b HTTP/1.1\r\n\r\n",
            b"",
        ]);
        let expected = [
            None,
            Some("(continued in the next segment)"),
            Some("[POST /a] {"),
            Some("  } [GET /b]"),
            Some("(end of data)"),
        ];
        assert_eq!(texts, expected.map(|text| text.map(String::from)));
    }

    #[test]
    fn frames_are_unmasked_wherever_they_are_cut() {
        let frames = b"\x81\x82\x01\x02\x03\x04ik\x89\x00\x88\x04\x03\xe8ok";
        for index in 1..frames.len() {
            let texts = decode_segments(&[UPGRADE, &frames[..index], &frames[index..]]);
            let mut texts: Vec<_> = texts.into_iter().flatten().collect();
            texts.retain(|text| !text.starts_with('('));
            assert_eq!(texts.join(" "), "[GET /a] [text] hi [ping] [close 1000] ok");
        }
    }

    #[test]
    fn other_protocols_are_left_alone() {
        assert_eq!(decode_segments(&[b"{}", UPGRADE]), [None, None]);
        assert_eq!(decode_segments(&[b"GET 1\n", UPGRADE]), [None, None]);
    }
}
