//! The encoding of a node's requests and responses for the TypeScript host. It saves base64, and JSON
//! for the frequent messages. A build contains both ends, so the encoding may change in any release.
//!
//! A message is [`MARKER`], its total length as a little-endian `u32`, and records that each start
//! with a tag.

mod field;
mod records;

use serde::Serialize;
use serde_json::Value;

pub use self::field::DecodeError;
use self::field::{Decode, Decoded, Encode, take_bytes, take_slice};
use super::call::{Call, CallAnswer, CallResult};
use super::{Effect, Envelope, Frame, Response};
use crate::exact_json::parse_exact_json;

/// No UTF-8 text has this byte.
pub const MARKER: u8 = 255;
pub const HEADER_BYTES: usize = 5;

/// A whole request, answer or response, as JSON. A response's effects precede it.
pub const JSON_TAG: u8 = 0;
/// The result of a call that has succeeded without a value.
pub const NULL_TAG: u8 = 1;
pub const JSON_EFFECT_TAG: u8 = 2;
/// The request's ID follows it, or the record of a call, and ends the response.
pub const END_TAG: u8 = 3;

/// Returns the length of the message that `output` starts with, once its header is complete.
pub fn read_message_length(output: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*output.get(1..)?.first_chunk()?);
    Some(HEADER_BYTES.max(length as usize))
}

/// Replaces the content of `output` with a message. If `append_record` returns false, it has the
/// JSON of `value`.
fn encode_message(
    output: &mut Vec<u8>,
    value: &impl Serialize,
    append_record: impl FnOnce(&mut Vec<u8>) -> bool,
) -> serde_json::Result<()> {
    output.clear();
    output.extend([MARKER; HEADER_BYTES]);
    if !append_record(output) {
        output.push(JSON_TAG);
        serde_json::to_vec(value)?.encode(output);
    }
    let length = output.len() as u32;
    output[1..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// Replaces the content of `output`. `frame` is that of `envelope`.
pub fn encode_request(
    output: &mut Vec<u8>,
    envelope: &Envelope<'_>,
    frame: &Frame<'_>,
) -> serde_json::Result<()> {
    encode_message(output, envelope, |output| {
        records::append_request(output, envelope.id, frame, envelope.request)
    })
}

/// Replaces the content of `output`.
pub fn encode_answer(output: &mut Vec<u8>, answer: &CallAnswer) -> serde_json::Result<()> {
    encode_message(output, answer, |output| match &answer.result {
        CallResult::Json(Value::Null) if answer.errno.is_none() => {
            output.push(NULL_TAG);
            true
        }
        result => records::append_result(output, result),
    })
}

/// `message` includes its header.
pub fn decode_response(mut message: &[u8]) -> Decoded<Response> {
    let input = &mut message;
    take_bytes(input, HEADER_BYTES)?;
    let mut effects = Vec::new();
    let call = loop {
        match u8::decode(input)? {
            JSON_TAG => {
                return Ok(Response {
                    effects,
                    ..serde_json::from_slice(take_slice(input)?)?
                });
            }
            JSON_EFFECT_TAG => effects.push(parse_exact_json(take_slice(input)?)?),
            END_TAG => break None,
            tag => match Effect::decode_record(tag, input)? {
                Some(effect) => effects.push(effect),
                None => {
                    let call = Call::decode_record(tag, input)?;
                    break Some(call.ok_or(DecodeError::UnknownTag(tag))?);
                }
            },
        }
    };
    Ok(Response {
        id: u64::decode(input)?,
        effects,
        call,
        ..Response::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMER_TAG: u8 = 4;
    const SEND_TAG: u8 = 17;

    #[test]
    fn only_a_complete_response_is_decoded() {
        let mut message = Vec::new();
        let append_records = |output: &mut Vec<u8>| {
            output.push(SEND_TAG);
            3.0.encode(output);
            b"\n\xff".encode(output);
            output.push(END_TAG);
            7.0.encode(output);
            true
        };
        encode_message(&mut message, &(), append_records).unwrap();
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
