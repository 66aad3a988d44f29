//! The bugs and sources of nondeterminism that engine options inject.
//!
//! A bug depends on the engine's inputs only, never on the seed. Most client bugs live in
//! `client::injection`; each of the others is one `has_bug` condition in the code that it breaks.

mod bug;
mod leak;
mod protocol_change;

use std::str::FromStr;

use strum::VariantNames;
use syncsim::{EngineError, EngineOptions, EngineResult};

pub use self::bug::Bug;
pub use self::leak::Leak;
pub use self::protocol_change::ProtocolChange;

/// The enabled bugs, leaks and protocol changes, as bit sets.
#[derive(Clone, Copy, Debug, Default)]
pub struct Defects {
    bugs: u64,
    leaks: u64,
    protocol_changes: u64,
    /// Whether the engine declares the fault `subscription`. It is off by default, so that each seed keeps its
    /// plan, and the measurements of different releases stay comparable (journal/subscriptions.md).
    pub has_subscriptions: bool,
    /// Whether the engine declares the fault `bandwidth_limit`, and adapts its timeouts to slow links. It is off
    /// by default for the same reason (journal/bandwidth.md).
    pub has_bandwidth_limits: bool,
    /// Whether the engine declares the fault `device_clone`. It is off by default for the same reason
    /// (journal/device-clones.md).
    pub has_clones: bool,
}

impl Defects {
    pub fn parse_options(options: &EngineOptions) -> EngineResult<Self> {
        let mut defects = Self::default();
        for (key, names) in options {
            match key.as_str() {
                "bug" => defects.bugs = parse_names(key, names, |bug: Bug| bug as u32)?,
                "leak" => defects.leaks = parse_names(key, names, |leak: Leak| leak as u32)?,
                "protocol_change" => {
                    defects.protocol_changes =
                        parse_names(key, names, |change: ProtocolChange| change as u32)?
                }
                "subscriptions" => defects.has_subscriptions = parse_bool(key, names)?,
                "bandwidth" => defects.has_bandwidth_limits = parse_bool(key, names)?,
                "clones" => defects.has_clones = parse_bool(key, names)?,
                _ => {
                    return Err(EngineError::new(format!(
                        "unknown engine option {key:?}; the reference engine takes `bug`, `leak`, `protocol_change`, `clones`, `subscriptions` and `bandwidth`"
                    )));
                }
            }
        }
        let needs_subscriptions = |&bug: &Bug| defects.has_bug(bug) && bug.needs_subscriptions();
        defects.has_subscriptions |= Bug::ALL.iter().any(needs_subscriptions);
        let needs_limits = |&bug: &Bug| defects.has_bug(bug) && bug.needs_bandwidth_limits();
        defects.has_bandwidth_limits |= Bug::ALL.iter().any(needs_limits);
        defects.has_clones |= defects.has_bug(Bug::CloneIgnoresSource);
        Ok(defects)
    }

    #[inline]
    pub fn has_bug(self, bug: Bug) -> bool {
        self.bugs & (1 << bug as u32) != 0
    }

    #[inline]
    pub fn has_any_bug(self) -> bool {
        self.bugs != 0
    }

    pub fn has_protocol_change(self, change: ProtocolChange) -> bool {
        self.protocol_changes & (1 << change as u32) != 0
    }

    fn has_leak(self, leak: Leak) -> bool {
        self.leaks & (1 << leak as u32) != 0
    }
}

fn parse_bool(key: &str, value: &str) -> EngineResult<bool> {
    value
        .parse()
        .map_err(|_| EngineError::new(format!("{key} is {value:?}; use true or false")))
}

/// Parses the comma-separated `names` of the option `key` into a bit set.
fn parse_names<T: FromStr + VariantNames>(
    key: &str,
    names: &str,
    get_bit_index: fn(T) -> u32,
) -> EngineResult<u64> {
    // `--fix-option bug=` replaces the campaign's bugs with none.
    names.split_terminator(',').try_fold(0, |bits, name| {
        let variant = name.trim().parse().map_err(|_| {
            let known_names = T::VARIANTS.join(", ");
            EngineError::new(format!("unknown {key} {name:?}; use one of {known_names}"))
        })?;
        Ok(bits | 1 << get_bit_index(variant))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_option(key: &str, value: &str) -> EngineResult<Defects> {
        Defects::parse_options(&[(key.into(), value.into())].into())
    }

    #[test]
    fn enables_exactly_the_named_bugs() {
        let defects = parse_option("bug", "utf16_index, retry_loop").unwrap();
        let enabled: Vec<_> = Bug::ALL
            .iter()
            .filter(|&&bug| defects.has_bug(bug))
            .collect();
        assert_eq!(enabled, [&Bug::RetryLoop, &Bug::Utf16Index]);
    }

    #[test]
    fn rejects_unknown_names_and_options() {
        let message = parse_option("leak", "clock").unwrap_err().to_string();
        assert!(message.contains("\"clock\"") && message.contains("wall_clock"));
        let message = parse_option("bugs", "retry_loop").unwrap_err().to_string();
        assert!(message.contains("\"bugs\""));
    }
}
