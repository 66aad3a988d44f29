//! `syncsim farm discard-results`.

use std::path::Path;
use std::time::Duration;

use syncsim_farm::authority::Authority;
use syncsim_farm::config::FarmDirectory;
use syncsim_farm::id::generate_random_u64;

use crate::error::CliResult;
use crate::terminal::print_line;

const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn discard_results(directory: &Path, machine: &str) -> CliResult<()> {
    let mut authority = Authority::open(&FarmDirectory::new(directory))?;
    authority.query_stores().await?;
    let client = (authority.create_operator_client()?).with_retry_timeout(RETRY_TIMEOUT);
    // Other commands of the operator need not wait for a long scan.
    drop(authority);
    let idempotency_key = generate_random_u64().to_string();
    for discard in client.discard_results(&idempotency_key, machine).await? {
        print_line(format!(
            "Discarded {} results of machine {:?}, and revised {} seeds.",
            discard.result_count, discard.machine, discard.seed_count
        ))?;
    }
    print_line(
        "Seeds without a verdict now run on other machines. `syncsim campaign wait` and \
         `syncsim campaign export` give the new results. Expired campaigns are not counted above: `syncsim campaign list` \
         shows those with its results as `expired and revised`.",
    )
}
