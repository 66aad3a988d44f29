//! Warnings of certificates that expire soon.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::identity::Identity;

/// Commands and nodes warn for this long before a certificate expires.
pub const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(60 * 86_400);

/// When the certificate of `identity` expires. It is displayed as a warning.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expiry {
    pub identity: Identity,
    pub time: SystemTime,
}

impl Expiry {
    /// Returns whether the certificate has expired or does so within [`EXPIRY_WARNING_PERIOD`].
    pub fn is_near(&self) -> bool {
        self.time < SystemTime::now() + EXPIRY_WARNING_PERIOD
    }

    pub fn has_passed(&self) -> bool {
        self.time < SystemTime::now()
    }

    pub fn get_unix_seconds(&self) -> u64 {
        let duration = self.time.duration_since(UNIX_EPOCH);
        duration.unwrap_or_default().as_secs()
    }

    /// Returns the time in RFC 3339 format.
    pub fn format_time(&self) -> String {
        humantime::format_rfc3339_seconds(self.time).to_string()
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the certificate of {} {} at {}; the farm's operator renews it with `syncsim farm renew`",
            self.identity,
            if self.has_passed() {
                "expired"
            } else {
                "expires"
            },
            self.format_time()
        )
    }
}
