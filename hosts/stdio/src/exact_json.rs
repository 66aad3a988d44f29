//! Carries a child's own JSON values to its checks without changing them.
//!
//! A [`Value`] rounds an integer beyond 64 bits to a float. So such an integer is parsed as an object
//! whose only member is [`INTEGER_KEY`] with its digits, and is serialized as a number again. It also
//! cannot hold a lone surrogate or a repeated key, so a marker in the string stands for each of those.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Deserializer, Value};

const INTEGER_KEY: &str = "$syncsim:integer";
/// It replaces the `\u` of a lone surrogate.
const SURROGATE_MARKER: &str = "$syncsim:surrogate:";
/// It is appended to a repeated key, with the number of earlier occurrences.
const REPETITION_MARKER: &str = "$syncsim:repetition:";
/// Parsing, comparing and dropping a [`Value`] are recursive.
const MAX_DEPTH: usize = 1000;

#[derive(Debug, thiserror::Error)]
pub enum ExactJsonError {
    #[error("a JSON value has more than {MAX_DEPTH} nested arrays and objects")]
    TooDeep,
    #[error(transparent)]
    Malformed(#[from] serde_json::Error),
}

/// Parses `text`, with a substitute for each part that a [`Value`] cannot hold.
pub fn parse_exact_json<T: DeserializeOwned>(text: &[u8]) -> Result<T, ExactJsonError> {
    let text = insert_substitutes(text)?;
    let mut deserializer = Deserializer::from_slice(&text);
    deserializer.disable_recursion_limit();
    let value = T::deserialize(&mut deserializer)?;
    deserializer.end()?;
    Ok(value)
}

/// Also checks the depth. It leaves malformed text to the parser.
fn insert_substitutes(text: &[u8]) -> Result<Cow<'_, [u8]>, ExactJsonError> {
    let mut output = Vec::new();
    let mut copied_length = 0;
    // For each open array and object, how often each key has occurred.
    let mut key_counts: Vec<BTreeMap<Cow<'_, [u8]>, u32>> = Vec::new();
    let mut index = 0;
    while let Some(&byte) = text.get(index) {
        let start = index;
        index += 1;
        let mut substitute = None;
        match byte {
            b'[' | b'{' if key_counts.len() == MAX_DEPTH => return Err(ExactJsonError::TooDeep),
            b'[' | b'{' => key_counts.push(BTreeMap::new()),
            b']' | b'}' => _ = key_counts.pop(),
            b'"' => {
                while let Some(&byte) = text.get(index).filter(|&&byte| byte != b'"') {
                    index += 1 + usize::from(byte == b'\\');
                }
                index += 1;
                let Some(literal) = text.get(start..index) else {
                    break;
                };
                let mut literal = mark_lone_surrogates(literal);
                if text[index..].trim_ascii_start().starts_with(b":")
                    && let Some(counts) = key_counts.last_mut()
                {
                    let count = counts.entry(normalize_key(literal.clone())).or_default();
                    if *count > 0 {
                        literal.to_mut().pop();
                        (literal.to_mut())
                            .extend(format!("{REPETITION_MARKER}{count:010}\"").bytes());
                    }
                    *count += 1;
                }
                if let Cow::Owned(literal) = literal {
                    substitute = Some(literal);
                }
            }
            b'-' | b'0'..=b'9' => {
                let is_in_number = |byte: &&u8| byte.is_ascii_digit() || b"+-.eE".contains(byte);
                index += text[index..].iter().take_while(is_in_number).count();
                let number = String::from_utf8_lossy(&text[start..index]);
                if is_large_integer(&number) {
                    substitute = Some(format!(r#"{{"{INTEGER_KEY}":"{number}"}}"#).into());
                }
            }
            _ => {}
        }
        if let Some(substitute) = substitute {
            output.extend(&text[copied_length..start]);
            output.extend(substitute);
            copied_length = index;
        }
    }
    if output.is_empty() {
        return Ok(text.into());
    }
    output.extend(&text[copied_length..]);
    Ok(output.into())
}

/// Returns the code unit of the escape sequence `\uXXXX` at the start of `text`.
fn parse_code_unit(text: &[u8]) -> Option<u16> {
    let digits = str::from_utf8(text.strip_prefix(b"\\u")?.get(..4)?).ok()?;
    u16::from_str_radix(digits, 16).ok()
}

fn mark_lone_surrogates(literal: &[u8]) -> Cow<'_, [u8]> {
    const ESCAPE_BYTES: usize = 6;
    let mut output = Vec::new();
    let mut copied_length = 0;
    let mut index = 0;
    while let Some(&byte) = literal.get(index) {
        let next_unit = || parse_code_unit(&literal[index + ESCAPE_BYTES..]);
        index += match parse_code_unit(&literal[index..]) {
            Some(0xd800..0xdc00) if matches!(next_unit(), Some(0xdc00..0xe000)) => 2 * ESCAPE_BYTES,
            Some(unit @ 0xd800..0xe000) => {
                output.extend(&literal[copied_length..index]);
                output.extend(format!("{SURROGATE_MARKER}{unit:04x}").bytes());
                copied_length = index + ESCAPE_BYTES;
                ESCAPE_BYTES
            }
            _ => 1 + usize::from(byte == b'\\'),
        };
    }
    if output.is_empty() {
        return literal.into();
    }
    output.extend(&literal[copied_length..]);
    output.into()
}

/// Returns the same bytes for all spellings of a key.
fn normalize_key(literal: Cow<'_, [u8]>) -> Cow<'_, [u8]> {
    match literal
        .contains(&b'\\')
        .then(|| serde_json::from_slice::<String>(&literal))
    {
        Some(Ok(key)) => format!("\"{key}\"").into_bytes().into(),
        _ => literal,
    }
}

/// Returns JSON `text` with the original of each marked string.
fn restore_strings(text: &str) -> String {
    let mut parts = text.split(SURROGATE_MARKER);
    let mut output = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let escape = format!("\\u{}", part.get(..4).unwrap_or_default());
        let is_marker = matches!(parse_code_unit(escape.as_bytes()), Some(0xd800..0xe000));
        output.extend([if is_marker { "\\u" } else { SURROGATE_MARKER }, part]);
    }
    output
}

fn is_large_integer(number: &str) -> bool {
    let digits = number.strip_prefix('-').unwrap_or(number);
    matches!(digits.as_bytes(), [b'1'..=b'9', rest @ ..] if rest.iter().all(u8::is_ascii_digit))
        && number.parse::<i64>().is_err()
        && number.parse::<u64>().is_err()
}

/// Returns the text of the integer beyond 64 bits that `value` represents.
pub fn find_large_integer(value: &Value) -> Option<&str> {
    let members = value.as_object().filter(|members| members.len() == 1)?;
    (members.get(INTEGER_KEY)?.as_str()).filter(|number| is_large_integer(number))
}

/// Formats a result of [`parse_exact_json`] without its substitutes.
pub struct ExactJson<'a>(pub &'a Value);

/// Serializes a value with its original integers and repeated keys.
struct RestoredValue<'a>(&'a Value);

impl Serialize for RestoredValue<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Some(number) = find_large_integer(self.0) {
            let number = RawValue::from_string(number.into()).map_err(serde::ser::Error::custom)?;
            return number.serialize(serializer);
        }
        match self.0 {
            Value::Array(elements) => serializer.collect_seq(elements.iter().map(Self)),
            Value::Object(members) => serializer.collect_map(members.iter().map(|(key, value)| {
                let original = key.rsplit_once(REPETITION_MARKER).map(|parts| parts.0);
                (original.unwrap_or(key), Self(value))
            })),
            value => value.serialize(serializer),
        }
    }
}

impl fmt::Display for ExactJson<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = serde_json::to_string(&RestoredValue(self.0)).map_err(|_| fmt::Error)?;
        formatter.pad(&restore_strings(&text))
    }
}

impl ExactJson<'_> {
    /// Returns the text for a request.
    pub fn to_raw_value(&self) -> Box<RawValue> {
        RawValue::from_string(self.to_string()).expect("the text is JSON")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_value(text: &str) -> Result<Value, ExactJsonError> {
        parse_exact_json(text.as_bytes())
    }

    #[test]
    fn numbers_and_strings_keep_their_text() {
        for text in [
            "[103.88999999999999,103.89000000000001,5e-324]",
            "[18446744073709551615,18446744073709551616,-9223372036854775809]",
            r#"{"a\"":100000000000000000000000,"b":"\\","c":"[100000000000000000000000"}"#,
            r#"{"\udc00":"a\ud83d","b":"\\ud83d\ud83d\ud83d\n","c":"$syncsim:surrogate:x"}"#,
            r#"{"x":1,"x":{"x":2,"y":["x","x"]},"x":0,"y":0}"#,
        ] {
            let value = parse_value(text).unwrap();
            assert_eq!(ExactJson(&value).to_raw_value().get(), text);
        }
    }

    #[test]
    fn depth_is_limited() {
        let format_array = |depth| "[".repeat(depth) + &"]".repeat(depth);
        let text = format_array(MAX_DEPTH);
        assert_eq!(ExactJson(&parse_value(&text).unwrap()).to_string(), text);
        let result = parse_value(&format_array(MAX_DEPTH + 1));
        assert!(matches!(result, Err(ExactJsonError::TooDeep)));
    }

    #[test]
    fn malformed_text_is_an_error() {
        for text in ["", "\"\\", "-", "0100000000000000000000000", "1 2", "]"] {
            let result = parse_value(text);
            assert!(
                matches!(result, Err(ExactJsonError::Malformed(_))),
                "{text}"
            );
        }
    }
}
