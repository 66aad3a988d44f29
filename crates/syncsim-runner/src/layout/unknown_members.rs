//! What this release knows and an older runner does not.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use syncsim_generator::scenario::Scenario;

use super::conversion::{UNKNOWN_VARIANT_NAME, convert_message};
use super::{Definition, Layout, Message};
use crate::encoding::encode_value;

/// The enums whose variants are the names of checks.
const CHECK_TYPE_NAMES: [&str; 2] = ["Oracle", "Check"];

/// By type name, the fields and variants that a runner lacks. It is empty for a current runner.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct UnknownMembers(BTreeMap<String, BTreeSet<String>>);

impl UnknownMembers {
    /// Compares `runner_layout` with the layout of this release.
    pub fn from_layout(runner_layout: &Layout) -> Self {
        let current_layout = Layout::get_current();
        let mut members = BTreeMap::<_, BTreeSet<_>>::new();
        for type_name in current_layout.definitions.keys() {
            let known_names = runner_layout.list_members(type_name);
            for name in current_layout.list_members(type_name) {
                if !known_names.contains(&name) && !name.eq_ignore_ascii_case(UNKNOWN_VARIANT_NAME)
                {
                    let names = members.entry(type_name.clone()).or_default();
                    names.insert(name.to_owned());
                }
            }
        }
        Self(members)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns true if the runner lacks the field or variant `name` of the type `type_name`.
    pub fn contains(&self, type_name: &str, name: &str) -> bool {
        (self.0.get(type_name)).is_some_and(|names| names.contains(name))
    }

    /// Returns the oracles and checks that the runner never evaluates.
    pub fn list_missing_checks(&self) -> Vec<&str> {
        (CHECK_TYPE_NAMES.iter())
            .filter_map(|&type_name| self.0.get(type_name))
            .flat_map(|names| names.iter().map(String::as_str))
            .collect()
    }

    /// Returns the dotted keys of `scenario` that the runner cannot honor: those that it lacks,
    /// unless their value is both zero and the default.
    pub fn list_ignored_scenario_keys(&self, scenario: &Scenario) -> BTreeSet<String> {
        let mut runner_layout = Layout::get_current().clone();
        let mut layout_with_zero_defaults = runner_layout.clone();
        for (type_name, definition) in &mut runner_layout.definitions {
            match definition {
                Definition::Struct(fields) => {
                    fields.retain(|field| !self.contains(type_name, &field.name))
                }
                Definition::Enum(variants) => {
                    variants.retain(|variant| !self.contains(type_name, &variant.name))
                }
            }
        }
        for definition in layout_with_zero_defaults.definitions.values_mut() {
            if let Definition::Struct(fields) = definition {
                fields.iter_mut().for_each(|field| field.default = None);
            }
        }
        let bytes = encode_value(scenario);
        [Layout::get_current(), &layout_with_zero_defaults]
            .into_iter()
            // A runner refuses a scenario that has no conversion, so no key of it is ignored.
            .flat_map(|source| convert_message(&bytes, Scenario::TYPE_NAME, source, &runner_layout))
            .flat_map(|(_, omissions)| omissions)
            .map(|omission| omission.path)
            .collect()
    }
}
