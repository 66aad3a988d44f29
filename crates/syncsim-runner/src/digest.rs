//! The identity of a build.

use std::fmt;
use std::str::FromStr;

/// The BLAKE3 digest of a build file. It is hexadecimal in JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BuildDigest(pub [u8; 32]);

impl fmt::Display for BuildDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0
            .iter()
            .try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// A text that is no [`BuildDigest`].
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("invalid build digest {text:?}: expected 64 hexadecimal digits")]
pub struct ParseDigestError {
    text: String,
}

impl FromStr for BuildDigest {
    type Err = ParseDigestError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits: Option<Vec<u32>> = text.chars().map(|digit| digit.to_digit(16)).collect();
        let digits =
            digits
                .filter(|digits| digits.len() == 64)
                .ok_or_else(|| ParseDigestError {
                    text: text.to_owned(),
                })?;
        Ok(Self(std::array::from_fn(|index| {
            (digits[2 * index] * 16 + digits[2 * index + 1]) as u8
        })))
    }
}

syncsim_core::implement_text_serde!(BuildDigest, describes_errors);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digest_is_hexadecimal_in_json_and_binary_in_postcard() {
        let digest = BuildDigest([0x1f; 32]);
        let json = serde_json::to_string(&digest).unwrap();
        assert_eq!(json, format!("\"{}\"", "1f".repeat(32)));
        assert_eq!(serde_json::from_str::<BuildDigest>(&json).unwrap(), digest);
        assert_eq!(postcard::to_stdvec(&digest).unwrap(), digest.0);
        assert_eq!(postcard::from_bytes(&digest.0), Ok(digest));
    }

    #[test]
    fn malformed_digests_are_rejected() {
        for text in ["", "1f", &"+1".repeat(32), &"é".repeat(32), &"0".repeat(65)] {
            assert!(text.parse::<BuildDigest>().is_err(), "{text}");
        }
    }
}
