//! Declaring the keys of a scenario file. A key cannot be declared without its limit.

use std::ops::RangeInclusive;

use syncsim_core::distribution::{Distribution, Quantity};

pub const MAX_EDIT_COUNT: u32 = 1_000_000;
/// The limit of each count of faults.
pub const MAX_FAULT_COUNT: u32 = 100_000;
/// The limit of the notebooks of one tier.
pub const MAX_NOTEBOOK_COUNT: u32 = 10_000;
/// The limit of `[[notebooks]]` entries, of `[[phases]]` entries and of sessions.
pub const MAX_ENTRY_COUNT: u32 = 1_000;
pub const MAX_WEIGHT: u32 = 1_000_000;

/// A value beyond its limit.
pub(super) struct InvalidValue {
    /// The dotted key, such as `phases.0.start`.
    pub path: String,
    pub problem: String,
}

pub(super) type Validation = Result<(), InvalidValue>;

pub(super) fn check_range<T: Quantity>(
    path: &str,
    value: &Distribution<T>,
    min: T,
    max: T,
) -> Validation {
    value
        .validate_range(min, max)
        .map_err(|problem| InvalidValue {
            path: path.to_owned(),
            problem: problem.to_string(),
        })
}

/// A table of a scenario file.
pub(super) trait Section {
    /// Checks each key against its own limit.
    fn check_keys(&self) -> Validation;
}

/// What a key of the type `T` may hold.
pub(super) trait Limit<T> {
    fn check_value(&self, key: &str, value: &T) -> Validation;
}

/// The key's type limits it, or `limits` checks it together with other keys.
pub(super) struct NoRange;

/// The key is a table with limits of its own.
pub(super) struct Table;

impl<T> Limit<T> for NoRange {
    fn check_value(&self, _: &str, _: &T) -> Validation {
        Ok(())
    }
}

impl<T: Section> Limit<T> for Table {
    fn check_value(&self, key: &str, table: &T) -> Validation {
        table.check_keys().map_err(|error| InvalidValue {
            path: format!("{key}.{}", error.path),
            ..error
        })
    }
}

impl<T: Quantity> Limit<Distribution<T>> for RangeInclusive<T> {
    fn check_value(&self, key: &str, value: &Distribution<T>) -> Validation {
        check_range(key, value, *self.start(), *self.end())
    }
}

impl<T: Quantity> Limit<Option<Distribution<T>>> for RangeInclusive<T> {
    fn check_value(&self, key: &str, value: &Option<Distribution<T>>) -> Validation {
        value
            .iter()
            .try_for_each(|value| self.check_value(key, value))
    }
}

/// Defines a table in which every key is optional: `key: Type = default => limit`.
macro_rules! define_section {
    (
        $(#[$documentation:meta])* $name:ident {
            $($(#[$attribute:meta])* $key:ident: $type:ty = $default:expr => $limit:expr,)*
        }
    ) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            $($(#[$attribute])* pub $key: $type,)*
        }

        impl Default for $name {
            fn default() -> Self {
                Self { $($key: $default,)* }
            }
        }

        impl $crate::scenario::keys::Section for $name {
            fn check_keys(&self) -> $crate::scenario::keys::Validation {
                use $crate::scenario::keys::Limit;
                $(($limit).check_value(stringify!($key), &self.$key)?;)*
                Ok(())
            }
        }
    };
}

pub(super) use define_section;
