//! Selects the mutants that one run tests.

use std::str::FromStr;

use anyhow::{Context, Error, ensure};
use clap::Args;
use xxhash_rust::xxh3::xxh3_64;

use crate::classification::Classification;
use crate::engine::Engine;
use crate::mutant::Mutant;

/// Parts of the keys that every sample has, because only well-aimed crashes catch their mutants.
const SYNC_DELETIONS: [&str; 2] = ["«context.sync_blocking(", "storage.sync(); → ;»"];

#[derive(Clone, Copy)]
pub struct Shard {
    index: usize,
    count: usize,
}

impl FromStr for Shard {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
        let index = index.parse()?;
        let count = count.parse()?;
        ensure!(index < count, "index {index} is not below count {count}");
        Ok(Self { index, count })
    }
}

#[derive(Args)]
pub struct Selection {
    #[arg(long, value_delimiter = ',', default_values_t = Engine::ALL)]
    pub engines: Vec<Engine>,
    /// Select the mutants whose key contains one of these texts
    #[arg(long = "filter", value_name = "TEXT")]
    filters: Vec<String>,
    /// Select a fixed sample of each engine's mutants that are not listed as survivors
    #[arg(long, value_name = "COUNT")]
    sample: Option<usize>,
    /// Select every COUNT-th mutant; INDEX counts from 0
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    shard: Shard,
}

impl Selection {
    pub fn select_mutants(
        &self,
        mut mutants: Vec<Mutant>,
        classification: &Classification,
    ) -> Vec<Mutant> {
        if !self.filters.is_empty() {
            mutants.retain(|mutant| self.filters.iter().any(|text| mutant.key.contains(text)));
        }
        if let Some(count) = self.sample {
            // With the lowest hashes, an edit of the engine changes few members of the sample.
            mutants.retain(|mutant| classification.find_class(&mutant.key).is_none());
            mutants.sort_by_key(|mutant| {
                let deletes_sync = SYNC_DELETIONS.iter().any(|text| mutant.key.contains(text));
                (!deletes_sync, xxh3_64(mutant.key.as_bytes()))
            });
            mutants.truncate(count);
        }
        let Shard { index, count } = self.shard;
        mutants.into_iter().skip(index).step_by(count).collect()
    }
}
