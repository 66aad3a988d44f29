//! What each role and team may do.

use bytes::Bytes;
use syncsim_core::id::Seed;
use syncsim_farm::http::{Connection, TlsContext};
use syncsim_farm::identity::Identity;
use syncsim_farm::message::{CampaignState, FarmError, Request};

use crate::farm::{TestFarm, create_client, create_exchange, get_farm_error};

#[tokio::test]
async fn roles_and_teams_are_enforced() {
    let farm = TestFarm::start(1);
    let campaign = farm.submit_campaign("key", 0, 1).await;
    let other_client = create_client(&farm.get_team_access("second"));
    let submission = Request::SubmitCampaign {
        gate: None,
        idempotency_key: "other".into(),
        spec: Box::new(farm.create_spec(0, 1).await),
    };
    let first = Seed(0);
    let max_count = 1;
    for (client, request) in [
        (&farm.worker, submission),
        (&farm.worker, Request::CancelCampaign { campaign }),
        (&farm.client, create_exchange(Vec::new())),
        (&other_client, Request::CancelCampaign { campaign }),
        (&other_client, Request::DeleteCampaign { campaign }),
        (
            &other_client,
            Request::ReadTimeline {
                campaign,
                offset: 0,
            },
        ),
        (
            &farm.worker,
            Request::ReadTimeline {
                campaign,
                offset: 0,
            },
        ),
        (
            &farm.worker,
            Request::ListWorkers {
                first: Default::default(),
            },
        ),
        (
            &other_client,
            Request::GetCampaign {
                campaign,
                wait_millis: 0,
            },
        ),
        (
            &other_client,
            Request::ListVerdicts {
                campaign,
                first,
                max_count,
            },
        ),
        (
            &other_client,
            Request::ListFailures {
                campaign,
                first,
                max_count,
            },
        ),
    ] {
        let error = get_farm_error(client.call_leader(&request).await);
        assert!(
            matches!(error, FarmError::PermissionDenied(_)),
            "{request:?}: {error}"
        );
    }
    assert_eq!(other_client.list_campaigns().await.unwrap(), []);
    let overview = farm.client.get_campaign(campaign).await.unwrap().overview;
    assert_eq!(overview.state, CampaignState::Queued);
}

#[tokio::test]
async fn only_store_nodes_may_send_peer_requests() {
    let farm = TestFarm::start(1);
    farm.wait_for_recovery(1).await;
    for access in [farm.get_worker_access(), farm.get_team_access("first")] {
        let tls = TlsContext::load(&access).unwrap();
        let connection = Connection::new(&tls, &access.store_addresses[0], Identity::Store(1));
        let (status, _) = connection.post("/v1/peer", Bytes::new()).await.unwrap();
        assert_eq!(status, 403);
    }
}
