//! The gate's conclusions.

use syncsim_core::id::Seed;
use syncsim_farm::document::Document;
use syncsim_farm::id::Digest;
use syncsim_farm::message::{ConclusionEntry, FarmError};

use crate::farm::{TestFarm, get_farm_error};
use crate::verdicts::create_failure;

pub fn create_conclusion(seed: u64) -> ConclusionEntry {
    ConclusionEntry {
        seed: Seed(seed),
        key: Digest::default(),
        conclusion: Document::from_value(&seed),
    }
}

#[tokio::test]
async fn only_a_failing_seed_of_the_campaign_gets_a_conclusion() {
    let mut farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 64, 2).await;
    farm.save_passes(campaign, 64..65).await;
    (farm.save_results(campaign, [1, 2].map(|id| create_failure(65, id)))).await;
    let entries = Vec::from([0, 64, 65, 66, 129, u64::MAX].map(create_conclusion));
    (farm
        .client
        .save_conclusions(campaign, entries.clone())
        .await)
        .unwrap();
    let saved = farm.client.list_conclusions(campaign).await.unwrap();
    assert_eq!(saved, [create_conclusion(65)]);

    farm.stop_node(1).await;
    farm.configs[0].admission.min_free_disk_bytes = u64::MAX;
    farm.start_node(1);
    let error = get_farm_error(farm.client.save_conclusions(campaign, entries).await);
    assert!(matches!(error, FarmError::Refused(_)), "{error}");
}
