//! Messages between store nodes. A real node starts on an empty disk in memory, under virtual time.
//! The input supplies the responses to its requests, and the requests of its peers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use syncsim_farm::client::TransportError;
use syncsim_store::{PeerChannel, PeerTransport};
use tokio::time::{sleep, timeout};

use crate::store_node::{Frame, Origin, decode_frames, open_node, run_in_virtual_time};

const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough to apply the entries and to write a checkpoint.
const FINAL_DELAY: Duration = Duration::from_millis(600);

/// Answers each peer's requests with that peer's responses in the input, and then never.
struct ScriptedPeers(Mutex<BTreeMap<Origin, VecDeque<Bytes>>>);

impl PeerTransport for ScriptedPeers {
    fn send_request(
        &self,
        target: u64,
        channel: PeerChannel,
        _: Bytes,
    ) -> BoxFuture<'_, Result<Bytes, TransportError>> {
        let mut queues = self.0.lock().unwrap();
        let queue = queues.get_mut(&Origin::Response(target, channel));
        match queue.and_then(VecDeque::pop_front) {
            Some(response) => Box::pin(async { Ok(response) }),
            None => Box::pin(std::future::pending()),
        }
    }
}

/// The node may reject a message or stop with an error.
pub fn check_input(input: &[u8]) {
    let mut requests = Vec::new();
    let mut responses = BTreeMap::<_, VecDeque<_>>::new();
    for Frame { origin, message } in decode_frames(input) {
        match origin {
            Origin::Request(sender) => requests.push((sender, message)),
            Origin::Response(..) => responses.entry(origin).or_default().push_back(message),
        }
    }
    run_in_virtual_time(async {
        let transport = Arc::new(ScriptedPeers(Mutex::new(responses)));
        // The boot ID of a recorded run must not supersede that of this one.
        let node = open_node(1, 1 << 40, false, transport).await;
        let send_requests = async {
            for (sender, request) in requests {
                sleep(REQUEST_INTERVAL).await;
                _ = timeout(REQUEST_TIMEOUT, node.handle_peer_request(sender, &request)).await;
            }
            sleep(FINAL_DELAY).await;
        };
        _ = node.run(send_requests).await;
    });
}
