//! Carries a child's own JSON values to its checks without changing them.
//!
//! A [`Value`] rounds an integer beyond 64 bits to a float. So such an integer is parsed as an object
//! whose only member is [`INTEGER_KEY`] with its digits, and is serialized as a number again.

use std::borrow::Cow;
use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Deserializer, Value};

const INTEGER_KEY: &str = "$syncsim:integer";
/// Parsing, comparing and dropping a [`Value`] are recursive.
const MAX_DEPTH: usize = 1000;

#[derive(Debug, thiserror::Error)]
pub enum ExactJsonError {
    #[error("a JSON value has more than {MAX_DEPTH} nested arrays and objects")]
    TooDeep,
    #[error(transparent)]
    Malformed(#[from] serde_json::Error),
}

/// Parses `text`, with an object in place of each integer beyond 64 bits.
pub fn parse_exact_json<T: DeserializeOwned>(text: &[u8]) -> Result<T, ExactJsonError> {
    let text = wrap_large_integers(text)?;
    let mut deserializer = Deserializer::from_slice(&text);
    deserializer.disable_recursion_limit();
    let value = T::deserialize(&mut deserializer)?;
    deserializer.end()?;
    Ok(value)
}

/// Also checks the depth. It leaves malformed text to the parser.
fn wrap_large_integers(text: &[u8]) -> Result<Cow<'_, [u8]>, ExactJsonError> {
    let mut output = Vec::new();
    let mut copied_length = 0;
    let mut depth = 0_usize;
    let mut index = 0;
    while let Some(&byte) = text.get(index) {
        let start = index;
        index += 1;
        match byte {
            b'[' | b'{' if depth == MAX_DEPTH => return Err(ExactJsonError::TooDeep),
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            b'"' => {
                while let Some(&byte) = text.get(index).filter(|&&byte| byte != b'"') {
                    index += 1 + usize::from(byte == b'\\');
                }
                index += 1;
            }
            b'-' | b'0'..=b'9' => {
                let is_in_number = |byte: &&u8| byte.is_ascii_digit() || b"+-.eE".contains(byte);
                index += text[index..].iter().take_while(is_in_number).count();
                let number = String::from_utf8_lossy(&text[start..index]);
                if is_large_integer(&number) {
                    output.extend(&text[copied_length..start]);
                    output.extend(format!(r#"{{"{INTEGER_KEY}":"{number}"}}"#).bytes());
                    copied_length = index;
                }
            }
            _ => {}
        }
    }
    if output.is_empty() {
        return Ok(text.into());
    }
    output.extend(&text[copied_length..]);
    Ok(output.into())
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

/// Formats a result of [`parse_exact_json`] with its original integers.
pub struct ExactJson<'a>(pub &'a Value);

impl Serialize for ExactJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Some(number) = find_large_integer(self.0) {
            let number = RawValue::from_string(number.into()).map_err(serde::ser::Error::custom)?;
            return number.serialize(serializer);
        }
        match self.0 {
            Value::Array(elements) => serializer.collect_seq(elements.iter().map(ExactJson)),
            Value::Object(members) => {
                serializer.collect_map(members.iter().map(|(key, value)| (key, ExactJson(value))))
            }
            value => value.serialize(serializer),
        }
    }
}

impl fmt::Display for ExactJson<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

impl ExactJson<'_> {
    /// Returns the text for a request.
    pub fn to_raw_value(&self) -> Box<RawValue> {
        serde_json::value::to_raw_value(self).expect("the keys of a `Value` are strings")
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
        ] {
            assert_eq!(ExactJson(&parse_value(text).unwrap()).to_string(), text);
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
