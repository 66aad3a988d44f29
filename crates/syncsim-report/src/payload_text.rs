//! The bytes of a message as text.

use std::fmt::{self, Display, Formatter};

use crate::text::{escape_control_characters, format_quantity};

pub(crate) struct PayloadPreview<'a> {
    pub payload: &'a [u8],
    pub decoded_payload: Option<&'a [u8]>,
    pub max_size_bytes: usize,
}

impl Display for PayloadPreview<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            payload,
            decoded_payload,
            max_size_bytes,
        } = *self;
        write!(
            formatter,
            "{}: ",
            format_quantity(payload.len() as u64, "byte")
        )?;
        let payload = decoded_payload.unwrap_or(payload);
        match decode_text_payload(payload, max_size_bytes) {
            Some(text) => formatter.write_str(&escape_control_characters(text))?,
            None => payload[..payload.len().min(max_size_bytes)]
                .escape_ascii()
                .fmt(formatter)?,
        }
        if payload.len() > max_size_bytes {
            formatter.write_str("…")?;
        }
        Ok(())
    }
}

/// Returns the first `max_size_bytes` of `payload`, if those are text. Line breaks and tabs are
/// its only control characters.
pub(crate) fn decode_text_payload(payload: &[u8], max_size_bytes: usize) -> Option<&str> {
    let prefix = &payload[..payload.len().min(max_size_bytes)];
    let text = prefix.utf8_chunks().next()?.valid();
    let max_cut_bytes = if prefix.len() < payload.len() {
        char::MAX_LEN_UTF8 - 1
    } else {
        0
    };
    let is_binary = |character: char| character.is_control() && !"\t\n\r".contains(character);
    (prefix.len() - text.len() <= max_cut_bytes && !text.contains(is_binary)).then_some(text)
}
