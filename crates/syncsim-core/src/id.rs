//! Identifiers. They are stable: shrinking a plan never changes what one refers to.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident, $label:literal) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub u32);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, concat!($label, " {}"), self.0)
            }
        }
    };
}
pub(crate) use define_id;

define_id!(
    /// A step of a plan. IDs are unique in a plan, but neither dense nor ordered by time.
    StepId,
    "step"
);
define_id!(
    /// An edit. It has the number of the step that made it.
    EditId,
    "edit"
);
define_id!(
    /// A client device. It keeps its ID across restarts and wipes.
    ClientId,
    "client"
);
define_id!(
    /// A notebook: the unit of sharing and of convergence.
    NotebookId,
    "notebook"
);
define_id!(
    /// A note or row of a notebook. It has the number of the edit that created it.
    ItemId,
    "item"
);

/// A client or the backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeId {
    /// The backend.
    Backend,
    /// One client.
    Client(ClientId),
}

impl NodeId {
    /// Returns the client's ID, or `None` for the backend.
    pub fn get_client_mut(&mut self) -> Option<&mut ClientId> {
        match self {
            Self::Backend => None,
            Self::Client(client) => Some(client),
        }
    }

    /// Returns 0 for the backend and the client's ID plus 1 otherwise.
    #[inline]
    pub fn to_number(self) -> u32 {
        match self {
            Self::Backend => 0,
            Self::Client(client) => client.0 + 1,
        }
    }

    /// The inverse of [`NodeId::to_number`].
    #[inline]
    pub fn from_number(number: u32) -> Self {
        match number.checked_sub(1) {
            None => Self::Backend,
            Some(client) => Self::Client(ClientId(client)),
        }
    }
}

impl From<ClientId> for NodeId {
    fn from(client: ClientId) -> Self {
        Self::Client(client)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Backend => formatter.write_str("backend"),
            Self::Client(client) => client.fmt(formatter),
        }
    }
}

/// Defines an integer that is a string in JSON, because JSON numbers hold only 53 bits.
macro_rules! define_wide_integer {
    ($(#[$documentation:meta])* $name:ident, $integer:ty, $format:literal, $radix:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                const RADIX: u32 = $radix;
                <$integer>::from_str_radix(text, RADIX).map(Self)
            }
        }

        crate::implement_text_serde!($name);
    };
}

define_wide_integer!(
    /// The number that drives every choice of one plan and its execution.
    Seed,
    u64,
    "{}",
    10
);
define_wide_integer!(
    /// The streaming hash of everything that happened in an execution.
    TraceHash,
    u128,
    "{:032x}",
    16
);
define_wide_integer!(
    /// The hash of a message's causal path. It does not depend on unrelated steps.
    MessageKey,
    u64,
    "{:016x}",
    16
);
