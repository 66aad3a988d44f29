//! The requests of clients, workers and the operator, which the leader of three real nodes answers under virtual
//! time. Each frame of an input is one request.

use std::time::Duration;

use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::message::{Reply, Request, Response};
use syncsim_runner::protocol::{decode_value, encode_value};
use tokio::time::{sleep, timeout};

use super::farm::{list_request_sequences, list_requests};
use crate::framing::{join_frames, split_frames};
use crate::peer_recording::{Farm, remove_documents, replace_campaign_ids};
use crate::store_node::{NODE_COUNT, run_in_virtual_time};

const MAX_REQUEST_COUNT: usize = 48;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);

/// A request may be refused, but no node may stop.
pub fn check_input(input: &[u8]) {
    let requests = split_frames(input).flat_map(decode_value);
    send_requests(requests.take(MAX_REQUEST_COUNT));
}

/// Returns the replies that arrive within `REQUEST_TIMEOUT`.
fn send_requests(requests: impl Iterator<Item = Request>) -> Vec<Reply> {
    run_in_virtual_time(async {
        let farm = Farm::default();
        let mut nodes = Vec::new();
        for node_id in 1..=NODE_COUNT {
            nodes.push(farm.start_node(node_id, 1).await);
        }
        let (_, leader) = farm.wait_for_leader(1).await;
        sleep(REQUEST_TIMEOUT).await;
        let mut campaigns = Vec::new();
        let mut replies = Vec::new();
        for mut request in requests {
            replace_campaign_ids(&mut request, &campaigns);
            let team = TeamName::default();
            let identities = [
                Identity::Client { team },
                Identity::Worker,
                Identity::Operator,
            ];
            let identity = (identities
                .into_iter()
                .find(|identity| request.is_permitted(identity)))
            .expect("some role may send each request");
            let reply = timeout(REQUEST_TIMEOUT, leader.handle_request(identity, request)).await;
            match reply.as_ref().map(|reply| &reply.result) {
                Ok(Ok(Response::Campaign(status))) if campaigns.is_empty() => {
                    campaigns.push(status.overview.id)
                }
                Ok(Ok(Response::Exchange(response))) => {
                    let ids = response.leases.iter().map(|lease| lease.campaign);
                    campaigns.extend(ids.filter(|id| id.is_queue()));
                }
                _ => {}
            }
            replies.extend(reply);
        }
        sleep(REQUEST_TIMEOUT).await;
        assert!(
            !nodes.iter().any(|node| node.is_finished()),
            "a request has stopped a node"
        );
        farm.remove_nodes();
        replies
    })
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    let create_input = |suffix: Vec<Request>| {
        let mut requests = [list_requests(), suffix].concat();
        requests.iter_mut().for_each(remove_documents);
        for reply in send_requests(requests.iter().cloned()) {
            reply.result.expect("the sample requests are valid");
        }
        join_frames(&Vec::from_iter(requests.iter().map(encode_value)))
    };
    // The scheduler parses the scenario, so one input keeps its documents.
    let whole_input = join_frames(&Vec::from_iter(list_requests().iter().map(encode_value)));
    let inputs = list_request_sequences().into_iter().map(create_input);
    inputs.chain([whole_input]).collect()
}
