//! Identifiers of the farm, and ranges of seeds.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use syncsim_core::id::Seed;
use syncsim_core::implement_text_serde;

macro_rules! define_random_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                u64::from_str_radix(text, 16).map(Self)
            }
        }

        implement_text_serde!($name, to_raw = u64::to_le_bytes, from_raw = u64::from_le_bytes);
    };
}

define_random_id!(
    /// A farm. It is drawn when the farm's configuration is generated.
    ClusterId
);
define_random_id!(
    /// One execution or failed attempt. A record with a known ID is a resend and counts once.
    ExecutionId
);
define_random_id!(
    /// One start of a worker process.
    WorkerId
);
define_random_id!(
    /// The hash of a worker's machine name.
    MachineId
);
define_random_id!(
    /// A lease. IDs start at a random value for each leader, so they survive a leader change.
    LeaseId
);

impl MachineId {
    pub fn from_name(machine_name: &str) -> Self {
        let digest = Digest::from_content(machine_name.as_bytes());
        let (prefix, _) = digest.0.split_first_chunk().expect("a digest has 32 bytes");
        Self(u64::from_le_bytes(*prefix))
    }
}

/// Returns the host of a machine that has a name of the default form `HOST/BOOT_ID`.
pub fn find_host_name(machine_name: &str) -> Option<&str> {
    machine_name.rsplit_once('/').map(|(host, _)| host)
}

/// Returns 64 bits of the operating system's entropy.
pub fn generate_random_u64() -> u64 {
    getrandom::u64().expect("the operating system provides entropy")
}

/// A store node. A farm of `n` nodes has the IDs 1 to `n`.
pub type StoreId = u64;

/// A campaign. The store assigns ascending IDs: a sequence number, then a random key of nine digits.
///
/// A restored or new farm repeats sequence numbers. Because of the key, an ID that a script, an
/// output directory or a worker still holds then names no campaign instead of another one. A farm
/// of protocol version 1 assigns the sequence number alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CampaignId(pub u64);

impl CampaignId {
    /// The IDs of nine million campaigns stay below 2^53, so they are exact as JSON numbers.
    const KEY_COUNT: u64 = 1_000_000_000;

    const QUEUE_BIT: u64 = 1 << 63;
    const SPECULATIVE_BIT: u64 = 1 << 62;

    /// The IDs of speculative queues follow all others.
    pub const FIRST_SPECULATIVE_QUEUE: Self = Self(Self::QUEUE_BIT | Self::SPECULATIVE_BIT);

    /// Returns the ID under which the scheduler and the workers know a task queue.
    pub fn from_queue_digest(digest: Digest) -> Self {
        let (prefix, _) = digest.0.split_first_chunk().expect("a digest has 32 bytes");
        Self(u64::from_le_bytes(*prefix) & !Self::SPECULATIVE_BIT | Self::QUEUE_BIT)
    }

    /// Like [`Self::from_queue_digest`], for the queue of a worker's search.
    pub fn from_speculative_queue_digest(digest: Digest) -> Self {
        Self(Self::from_queue_digest(digest).0 | Self::SPECULATIVE_BIT)
    }

    /// The owner of such a queue waits for none of its tasks, so they get only idle job slots.
    pub fn is_speculative_queue(self) -> bool {
        self >= Self::FIRST_SPECULATIVE_QUEUE
    }

    pub fn is_queue(self) -> bool {
        self.0 & Self::QUEUE_BIT != 0
    }

    /// Returns the ID of the next campaign, with a key that derives from `random_number`.
    pub fn create_successor(self, random_number: u64) -> Self {
        Self((self.0 / Self::KEY_COUNT + 1) * Self::KEY_COUNT + random_number % Self::KEY_COUNT)
    }
}

impl fmt::Display for CampaignId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for CampaignId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// The position of a gate among those of its campaign, in the order of their addition.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct GateIndex(pub u8);

impl fmt::Display for GateIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The position of a committed entry in the replicated log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

impl fmt::Display for LogId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "term {}, index {}", self.term, self.index)
    }
}

/// A BLAKE3 digest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    pub fn from_content(content: &[u8]) -> Self {
        Self(blake3::hash(content).into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from_bytes(self.0).fmt(formatter)
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Digest {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        blake3::Hash::from_hex(text).map(|hash| Self(hash.into()))
    }
}

implement_text_serde!(Digest);

/// The `count` consecutive seeds that start at `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeedRange {
    pub first: Seed,
    pub count: u64,
}

impl SeedRange {
    pub fn from_seed(seed: Seed) -> Self {
        Self {
            first: seed,
            count: 1,
        }
    }

    /// Returns `None` if the range is empty or extends past 2^64-1.
    /// Returns the longest range from the same first seed that a campaign can have.
    pub fn extend_to_limit(self) -> Self {
        let count = (u64::MAX - self.first.0).saturating_add(1);
        Self {
            count: count.min(crate::limits::MAX_SEED_COUNT),
            ..self
        }
    }

    pub fn get_last(self) -> Option<Seed> {
        self.first
            .0
            .checked_add(self.count.checked_sub(1)?)
            .map(Seed)
    }

    /// Returns the index of `seed` in the range, or `None` if it is outside.
    pub fn get_index(self, seed: Seed) -> Option<u64> {
        seed.0
            .checked_sub(self.first.0)
            .filter(|&index| index < self.count)
    }

    pub fn iter(self) -> impl DoubleEndedIterator<Item = Seed> {
        (0..self.count).map(move |index| Seed(self.first.0.wrapping_add(index)))
    }
}
