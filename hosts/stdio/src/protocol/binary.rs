//! The encoding of a node's requests and responses for the TypeScript host, whose `binary-messages.ts`
//! is the other end. It saves base64, and JSON for the frequent messages. A build contains both ends,
//! so the encoding may change in any release.
//!
//! A message is [`MARKER`], its total length as a `u32`, and records that each start with a tag. A
//! number is an `f64`, and bytes and text follow their length as a `u32`. All are little-endian.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use syncsim_core::boundary::ClientRequest;
use syncsim_core::id::NodeId;

use super::call::{Call, CallAnswer, CallResult, StreamData};
use super::{Bytes, Effect, Envelope, Frame, NodeName, Request, Response};

/// No UTF-8 text has this byte.
pub const MARKER: u8 = 255;
pub const HEADER_BYTES: usize = 5;

// A whole request, answer or response, as JSON. A response's effects precede it.
pub const JSON_TAG: u8 = 0;
// Requests.
pub const TIMER_TAG: u8 = 1;
pub const SYNC_COMPLETED_TAG: u8 = 2;
pub const MESSAGE_TAG: u8 = 3;
pub const STREAM_DATA_TAG: u8 = 4;
pub const STREAM_FAILED_TAG: u8 = 5;
pub const NOTIFICATION_TAG: u8 = 6;
pub const READ_ITEM_TAG: u8 = 7;
// Results of calls.
pub const NULL_TAG: u8 = 8;
pub const BYTES_TAG: u8 = 9;
pub const ENTRIES_TAG: u8 = 10;
pub const RECEIVED_TAG: u8 = 11;
// Effects.
pub const JSON_EFFECT_TAG: u8 = 12;
pub const SET_TIMER_TAG: u8 = 13;
pub const CANCEL_TIMER_TAG: u8 = 14;
pub const SEND_TAG: u8 = 15;
pub const WRITE_STREAM_TAG: u8 = 16;
pub const WRITE_BATCH_TAG: u8 = 17;
pub const WRITE_FILE_TAG: u8 = 18;
pub const NOTIFY_PROCESSES_TAG: u8 = 19;
// The ID that ends a response, alone or with a call.
pub const END_TAG: u8 = 20;
pub const BATCH_CALL_TAG: u8 = 21;
pub const HANDLE_CALL_TAG: u8 = 22;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("a field needs {expected_bytes} bytes, but {remaining_bytes} remain")]
    Truncated {
        expected_bytes: usize,
        remaining_bytes: usize,
    },
    #[error("unknown tag {0}")]
    UnknownTag(u8),
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error(transparent)]
    Utf8(#[from] std::str::Utf8Error),
}

/// Returns the length of the message that `output` starts with, once its header is complete.
pub fn read_message_length(output: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*output.get(1..)?.first_chunk()?);
    Some(HEADER_BYTES.max(length as usize))
}

struct Writer<'a>(&'a mut Vec<u8>);

impl<'a> Writer<'a> {
    fn start_message(output: &'a mut Vec<u8>) -> Self {
        output.clear();
        output.extend([MARKER; HEADER_BYTES]);
        Self(output)
    }

    fn finish_message(&mut self) {
        let length = self.0.len() as u32;
        self.0[1..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    fn write_byte(&mut self, byte: impl Into<u8>) -> &mut Self {
        self.0.push(byte.into());
        self
    }

    fn write_number(&mut self, number: f64) -> &mut Self {
        self.0.extend(number.to_le_bytes());
        self
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.extend((bytes.len() as u32).to_le_bytes());
        self.0.extend_from_slice(bytes);
        self
    }

    fn write_node(&mut self, node: NodeName) -> &mut Self {
        self.write_number(match node.0 {
            NodeId::Backend => -1.0,
            NodeId::Client(client) => client.0.into(),
        })
    }

    fn write_received(&mut self, received: &StreamData) -> &mut Self {
        self.write_byte(received.is_ended)
            .write_bytes(&received.data.0)
    }

    fn write_json(&mut self, value: &impl Serialize) -> serde_json::Result<&mut Self> {
        Ok(self
            .write_byte(JSON_TAG)
            .write_bytes(&serde_json::to_vec(value)?))
    }

    fn write_request(&mut self, tag: u8, id: u64, frame: &Frame<'_>) -> &mut Self {
        self.write_byte(tag)
            .write_number(id as f64)
            .write_node(frame.node)
            .write_bytes(frame.process.as_bytes())
            .write_number(frame.monotonic_micros as u64 as f64)
            .write_number(frame.wall_clock_micros as u64 as f64)
            .write_byte(frame.is_online)
            .write_number(frame.random as f64)
    }
}

/// Replaces the content of `output`. `frame` is that of `envelope`.
pub fn encode_request(
    output: &mut Vec<u8>,
    envelope: &Envelope<'_>,
    frame: &Frame<'_>,
) -> serde_json::Result<()> {
    let id = envelope.id;
    let mut writer = Writer::start_message(output);
    match envelope.request {
        Request::Timer { timer } => writer
            .write_request(TIMER_TAG, id, frame)
            .write_number(*timer as f64),
        Request::SyncCompleted { sync } => writer
            .write_request(SYNC_COMPLETED_TAG, id, frame)
            .write_number(*sync as f64),
        Request::Message {
            connection,
            peer,
            payload,
        } => writer
            .write_request(MESSAGE_TAG, id, frame)
            .write_number(*connection as f64)
            .write_node(*peer)
            .write_bytes(&payload.0),
        Request::StreamData { stream, received } => writer
            .write_request(STREAM_DATA_TAG, id, frame)
            .write_number(*stream as f64)
            .write_received(received),
        Request::StreamFailed {
            stream,
            received,
            errno,
        } => writer
            .write_request(STREAM_FAILED_TAG, id, frame)
            .write_number(*stream as f64)
            .write_received(received)
            .write_number((*errno).into()),
        Request::Notification { payload } => writer
            .write_request(NOTIFICATION_TAG, id, frame)
            .write_bytes(&payload.0),
        Request::Client(ClientRequest::ReadItem { notebook, item }) => writer
            .write_request(READ_ITEM_TAG, id, frame)
            .write_number(item.0.into())
            .write_number(notebook.0.into()),
        _ => writer.write_json(envelope)?,
    }
    .finish_message();
    Ok(())
}

/// Replaces the content of `output`.
pub fn encode_answer(output: &mut Vec<u8>, answer: &CallAnswer) -> serde_json::Result<()> {
    let mut writer = Writer::start_message(output);
    match &answer.result {
        CallResult::Json(Value::Null) if answer.errno.is_none() => writer.write_byte(NULL_TAG),
        CallResult::Json(_) => writer.write_json(answer)?,
        CallResult::Bytes(bytes) => writer.write_byte(BYTES_TAG).write_bytes(&bytes.0),
        CallResult::Entries(entries) => entries.iter().fold(
            writer
                .write_byte(ENTRIES_TAG)
                .write_number(entries.len() as f64),
            |writer, (key, value)| writer.write_bytes(key.as_bytes()).write_bytes(&value.0),
        ),
        CallResult::Received(received) => writer.write_byte(RECEIVED_TAG).write_received(received),
    }
    .finish_message();
    Ok(())
}

type Decoded<T> = Result<T, DecodeError>;

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take_bytes(&mut self, expected_bytes: usize) -> Decoded<&'a [u8]> {
        let remaining_bytes = self.0.len();
        let bytes = self.0.split_off(..expected_bytes);
        bytes.ok_or(DecodeError::Truncated {
            expected_bytes,
            remaining_bytes,
        })
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Decoded<[u8; LENGTH]> {
        Ok((self.take_bytes(LENGTH)?.try_into()).expect("the slice has LENGTH bytes"))
    }

    fn read_byte(&mut self) -> Decoded<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    fn read_number(&mut self) -> Decoded<u64> {
        Ok(f64::from_le_bytes(self.read_array()?) as u64)
    }

    fn read_slice(&mut self) -> Decoded<&'a [u8]> {
        let length = u32::from_le_bytes(self.read_array()?);
        self.take_bytes(length as usize)
    }

    fn read_bytes(&mut self) -> Decoded<Bytes<'static>> {
        Ok(Bytes(self.read_slice()?.to_vec().into()))
    }

    fn read_text(&mut self) -> Decoded<String> {
        Ok(str::from_utf8(self.read_slice()?)?.into())
    }

    fn read_json<T: DeserializeOwned>(&mut self) -> Decoded<T> {
        Ok(serde_json::from_slice(self.read_slice()?)?)
    }

    fn read_option<T>(&mut self, read_value: fn(&mut Self) -> Decoded<T>) -> Decoded<Option<T>> {
        (self.read_byte()? != 0)
            .then(|| read_value(self))
            .transpose()
    }

    fn read_batch(&mut self) -> Decoded<Vec<(String, Option<Bytes<'static>>)>> {
        (0..self.read_number()?)
            .map(|_| Ok((self.read_text()?, self.read_option(Self::read_bytes)?)))
            .collect()
    }

    fn read_effect(&mut self, tag: u8) -> Decoded<Effect> {
        Ok(match tag {
            JSON_EFFECT_TAG => self.read_json()?,
            SET_TIMER_TAG => Effect::SetTimer {
                timer: self.read_number()?,
                name: self.read_text()?,
                delay_micros: self.read_number()?,
            },
            CANCEL_TIMER_TAG => Effect::CancelTimer {
                timer: self.read_number()?,
            },
            SEND_TAG => Effect::Send {
                connection: self.read_number()?,
                payload: self.read_bytes()?,
            },
            WRITE_STREAM_TAG => Effect::WriteStream {
                stream: self.read_number()?,
                data: self.read_bytes()?,
            },
            WRITE_BATCH_TAG => Effect::WriteBatch {
                entries: self.read_batch()?,
            },
            WRITE_FILE_TAG => Effect::WriteFile {
                name: self.read_text()?,
                offset: self.read_option(Self::read_number)?,
                data: self.read_bytes()?,
            },
            NOTIFY_PROCESSES_TAG => Effect::NotifyProcesses {
                payload: self.read_bytes()?,
            },
            _ => return Err(DecodeError::UnknownTag(tag)),
        })
    }
}

/// `message` includes its header.
pub fn decode_response(message: &[u8]) -> Decoded<Response> {
    let mut reader = Reader(message);
    reader.take_bytes(HEADER_BYTES)?;
    let mut effects = Vec::new();
    let call = loop {
        match reader.read_byte()? {
            JSON_TAG => {
                return Ok(Response {
                    effects,
                    ..reader.read_json()?
                });
            }
            END_TAG => break None,
            BATCH_CALL_TAG => {
                break Some(Call::WriteBatch {
                    entries: reader.read_batch()?,
                });
            }
            HANDLE_CALL_TAG => {
                break Some(Call::WriteHandle {
                    handle: reader.read_number()?,
                    offset: reader.read_option(Reader::read_number)?,
                    data: reader.read_bytes()?,
                });
            }
            tag => effects.push(reader.read_effect(tag)?),
        }
    };
    Ok(Response {
        id: reader.read_number()?,
        effects,
        call,
        ..Response::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_complete_response_is_decoded() {
        let mut message = Vec::new();
        (Writer::start_message(&mut message).write_byte(SEND_TAG))
            .write_number(3.0)
            .write_bytes(b"\n\xff")
            .write_byte(END_TAG)
            .write_number(7.0)
            .finish_message();
        assert_eq!(read_message_length(&message), Some(message.len()));
        let response = decode_response(&message).unwrap();
        assert_eq!(response.id, 7);
        assert!(matches!(
            &response.effects[..],
            [Effect::Send { connection: 3, payload }] if *payload.0 == *b"\n\xff"
        ));
        for length in 0..message.len() {
            let result = decode_response(&message[..length]);
            assert!(
                matches!(result, Err(DecodeError::Truncated { .. })),
                "{length}"
            );
        }
        message[HEADER_BYTES] = TIMER_TAG;
        assert!(matches!(
            decode_response(&message),
            Err(DecodeError::UnknownTag(TIMER_TAG))
        ));
    }
}
