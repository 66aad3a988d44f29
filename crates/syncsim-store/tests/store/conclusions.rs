//! The requests with which a client of version 4 caches the conclusions of its own gate.

use syncsim_core::id::Seed;
use syncsim_farm::document::Document;
use syncsim_farm::id::Digest;
use syncsim_farm::message::{ConclusionEntry, Page, Request, Response};

use crate::farm::TestFarm;
use crate::verdicts::create_failure;

#[tokio::test]
async fn the_store_confirms_a_conclusion_of_a_client_and_returns_none() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    farm.save_results(campaign, [1, 2].map(|id| create_failure(0, id)))
        .await;
    let entries = vec![ConclusionEntry {
        seed: Seed(0),
        key: Digest::default(),
        conclusion: Document::from_value(&()),
    }];
    let empty_page = Page {
        revision: 0,
        entries: Vec::new(),
        next: None,
    };
    for (request, expected) in [
        (
            Request::SaveConclusions { campaign, entries },
            Response::Done,
        ),
        (
            Request::ListConclusions {
                campaign,
                first: Seed(0),
            },
            Response::Conclusions(empty_page),
        ),
    ] {
        assert_eq!(farm.client.call_leader(&request).await.unwrap(), expected);
    }
}
