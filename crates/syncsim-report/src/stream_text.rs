//! Decodes HTTP/1.1, WebSocket and PostgreSQL in the segments of byte streams, for traces and diagrams.
//!
//! A segment may hold part of a message or several, so each direction is followed from its start. One
//! that starts as neither HTTP nor PostgreSQL is left alone.

use std::collections::BTreeMap;

use syncsim_core::engine::ConnectionId;
use syncsim_core::http::{MessageParser, Part};
use syncsim_core::id::NodeId;
use syncsim_core::trace::{TraceEvent, TraceRecord};

use crate::postgres_text::PostgresDecoder;

/// A longer frame is not decoded, and neither is the rest of its direction.
const MAX_BUFFER_BYTES: usize = 16 << 20;
/// The bytes after which a direction without a start line is not HTTP.
const MAX_START_LINE_BYTES: usize = 8 << 10;
/// The bytes that suffice to recognize PostgreSQL's startup message.
const STARTUP_HEADER_BYTES: usize = 8;

/// What the next bytes of a direction are.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    StartLine,
    Messages,
    Frames,
    Unknown,
}

#[derive(Default)]
struct Direction {
    phase: Phase,
    parser: MessageParser,
    /// If it is set, the frames are its messages instead of WebSocket's.
    postgres: Option<PostgresDecoder>,
    /// An incomplete first line or frame.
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
    /// Returns what to show in place of the payload of `record`, if its protocol is known.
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
        if self.phase == Phase::StartLine {
            self.postgres = PostgresDecoder::detect_protocol(&self.buffer);
            if self.postgres.is_some() {
                self.phase = Phase::Frames;
            } else if self.buffer.starts_with(&[0]) && self.buffer.len() < STARTUP_HEADER_BYTES {
                return None;
            }
        }
        let is_known = self.phase != Phase::StartLine || check_start_line(&self.buffer)?;
        if !is_known || self.buffer.len() > MAX_BUFFER_BYTES {
            self.phase = Phase::Unknown;
            self.buffer = Vec::new();
            return None;
        }
        let mut parts = Vec::new();
        let mut bytes = self.buffer.as_slice();
        while self.phase != Phase::Frames
            && let Some(part) = self.parser.parse_part(&mut bytes)
        {
            parts.push(match part {
                Part::Head(head) => {
                    self.phase = if head.is_websocket_upgrade {
                        Phase::Frames
                    } else {
                        Phase::Messages
                    };
                    format!("[{}]", head.start_line.trim_end_matches(" HTTP/1.1")).into()
                }
                Part::Body(content) => content.to_vec(),
                Part::EndOfChunks => b"[last chunk]".into(),
            });
        }
        if self.phase == Phase::Frames {
            while let Some((text, length)) = match &mut self.postgres {
                Some(decoder) => decoder.decode_message(bytes),
                None => decode_frame(bytes),
            } {
                parts.push(text);
                bytes = &bytes[length..];
            }
        } else if bytes.is_empty() {
            self.phase = Phase::Messages;
        } else {
            // The parser has met another protocol.
            self.phase = Phase::Unknown;
        }
        self.buffer.drain(..self.buffer.len() - bytes.len());
        if self.phase == Phase::Unknown && parts.is_empty() {
            return None;
        }
        Some(match (parts.is_empty(), segment.is_empty()) {
            (false, _) => parts.join(&b' '),
            (true, true) => b"(end of data)".into(),
            (true, false) => b"(continued in the next segment)".into(),
        })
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
    fn chunk_that_ends_like_the_last_one_does_not_end_the_body() {
        let texts = decode_segments(&[
            b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\n10\r\n\r\n",
            b"2\r\nab\r\n0\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n",
        ]);
        let expected = [
            "[HTTP/1.1 200 OK] 10\r\n",
            "ab [last chunk] [HTTP/1.1 204 No Content]",
        ];
        assert_eq!(texts, expected.map(|text| Some(text.into())));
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

    fn encode_message(kind: &str, body: &[u8]) -> Vec<u8> {
        [
            kind.as_bytes(),
            &(body.len() as u32 + 4).to_be_bytes(),
            body,
        ]
        .concat()
    }

    #[test]
    fn postgres_messages_are_whole_wherever_they_are_cut() {
        let requests = [
            encode_message("", b"\x04\xd2\x16\x2f"),
            encode_message("", b"\0\x03\0\0user\0notes\0\0"),
            encode_message("p", b"secret\0"),
            encode_message("P", b"s1\0SELECT $1, $2\0\0\0"),
            encode_message("B", b"\0s1\0\0\0\0\x02\0\0\0\x02ab\xff\xff\xff\xff\0\0"),
            encode_message("Q", b"without an end"),
        ];
        let responses = [
            b"N".to_vec(),
            encode_message("R", &[0; 4]),
            encode_message("D", b"\0\x01\0\0\0\x02\0\x07"),
            encode_message("N", b"SWARNING\0Mlate\0\0"),
            encode_message("E", b"SERROR\0C40001\0Mconflict\0L12\0\0"),
            encode_message("Z", b"E"),
        ];
        for (bytes, expected) in [
            (
                requests.concat(),
                "[encryption request] [Startup] user=notes [Password] [Parse] SELECT $1, $2 \
                 [Bind] SELECT $1, $2 with 'ab', NULL [message Q]",
            ),
            (
                responses.concat(),
                "[no encryption] [AuthenticationOk] [DataRow] 0x0007 [Notice] WARNING late \
                 [Error] ERROR 40001 conflict [Ready in a failed transaction]",
            ),
        ] {
            for index in 1..bytes.len() {
                let texts = decode_segments(&[&bytes[..index], &bytes[index..]]);
                let mut texts: Vec<_> = texts.into_iter().flatten().collect();
                texts.retain(|text| !text.starts_with('('));
                assert_eq!(texts.join(" "), expected, "cut at {index}");
            }
        }
    }

    #[test]
    fn other_protocols_are_left_alone() {
        assert_eq!(decode_segments(&[b"{}", UPGRADE]), [None, None]);
        assert_eq!(decode_segments(&[b"GET 1\n", UPGRADE]), [None, None]);
    }
}
