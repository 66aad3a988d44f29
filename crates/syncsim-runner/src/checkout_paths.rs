//! Removes the name of a checkout's directory from the kind of a crash.
//!
//! [`shorten_path`](crate::source_path::shorten_path) keeps the directory above `src`, which names a package. If that
//! directory contains the project, it may be the checkout, whose name is arbitrary.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use syncsim_core::result::{Oracle, Outcome};

/// The replacements for the prefixes of shortened paths. `None` leaves only the file name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckoutPaths(pub BTreeMap<String, Option<String>>);

impl CheckoutPaths {
    /// Replaces the longest matching prefix of the path in `kind`, if it is `CAUSE at [FUNCTION in] FILE:LINE`.
    pub fn rewrite_kind(&self, oracle: Oracle, kind: &mut String) {
        let location = kind.rsplit_once(" at ").map(|(_, location)| location);
        let Some(location) = location.filter(|_| oracle == Oracle::EngineError) else {
            return;
        };
        let path = (location.split_once(" in ")).map_or(location, |(_, path)| path);
        let new_path = self.0.iter().rev().find_map(|(prefix, replacement)| {
            let rest = path.strip_prefix(prefix)?;
            Some(match replacement {
                Some(replacement) => format!("{replacement}{rest}"),
                None => rest.rsplit('/').next()?.to_owned(),
            })
        });
        if let Some(new_path) = new_path {
            kind.replace_range(kind.len() - path.len().., &new_path);
        }
    }

    pub fn rewrite_outcome(&self, outcome: &mut Outcome) {
        if let Outcome::Fail(violation) = outcome {
            self.rewrite_kind(violation.oracle, &mut violation.kind);
        }
    }
}
