//! Selects the mutants that one run tests.

use std::fs;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use clap::Args;

use crate::engine::Engine;
use crate::mutant::Mutant;

const SAMPLE_DIRECTORY: &str = "tests/mutation/samples";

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
    /// Select the mutants that are listed in tests/mutation/samples
    #[arg(long)]
    sample: bool,
    /// Select every COUNT-th mutant; INDEX counts from 0
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    shard: Shard,
}

impl Selection {
    /// Returns the selected ones of `mutants`, which must be all mutants of `engine`.
    pub fn select_mutants(
        &self,
        engine: Engine,
        mut mutants: Vec<Mutant>,
        repository: &Path,
    ) -> Result<Vec<Mutant>> {
        if self.sample {
            let path = (repository.join(SAMPLE_DIRECTORY)).join(format!("{engine}.txt"));
            let text = fs::read_to_string(&path);
            let text = text.with_context(|| format!("cannot read {}", path.display()))?;
            let keys: Vec<_> = text.lines().collect();
            let stale_keys: Vec<_> = (keys.iter())
                .filter(|&&key| !mutants.iter().any(|mutant| mutant.key == key))
                .collect();
            ensure!(
                stale_keys.is_empty(),
                "samples/{engine}.txt lists mutants that do not exist; replace {stale_keys:#?}"
            );
            mutants.retain(|mutant| keys.contains(&mutant.key.as_str()));
        }
        if !self.filters.is_empty() {
            mutants.retain(|mutant| self.filters.iter().any(|text| mutant.key.contains(text)));
        }
        let Shard { index, count } = self.shard;
        Ok(mutants.into_iter().skip(index).step_by(count).collect())
    }
}
