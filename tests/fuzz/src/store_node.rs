//! A store node on a disk in memory, and the input format of the messages that it receives.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use syncsim_farm::id::{ClusterId, StoreId};
use syncsim_store::{
    Node, NodeIdentity, NodeOptions, PeerChannel, PeerTransport, Settings, initialize_disk,
};

use crate::disk::MemoryDisk;
use crate::framing::{join_frames, split_frames};
use crate::process::Process;
use crate::random::Random;

pub const NODE_COUNT: u64 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    Request(StoreId),
    Response(StoreId, PeerChannel),
}

/// The first byte of a frame is an index into this list.
const ORIGINS: [Origin; 8] = [
    Origin::Request(2),
    Origin::Request(3),
    Origin::Response(2, PeerChannel::Control),
    Origin::Response(3, PeerChannel::Control),
    Origin::Response(2, PeerChannel::Replication),
    Origin::Response(3, PeerChannel::Replication),
    Origin::Response(2, PeerChannel::Bulk),
    Origin::Response(3, PeerChannel::Bulk),
];

/// A message that node 1 receives.
#[derive(PartialEq)]
pub struct Frame {
    pub origin: Origin,
    pub message: Bytes,
}

pub fn encode_frames(frames: &[Frame]) -> Vec<u8> {
    let encode_frame = |frame: &Frame| {
        let origin_index = ORIGINS.iter().position(|origin| *origin == frame.origin);
        [
            &[origin_index.expect("it is a peer of node 1") as u8],
            &frame.message[..],
        ]
        .concat()
    };
    join_frames(&Vec::from_iter(frames.iter().map(encode_frame)))
}

pub fn decode_frames(input: &[u8]) -> Vec<Frame> {
    split_frames(input)
        .filter_map(|frame| {
            let (&origin_index, message) = frame.split_first()?;
            Some(Frame {
                origin: ORIGINS[usize::from(origin_index) % ORIGINS.len()],
                message: Bytes::copy_from_slice(message),
            })
        })
        .collect()
}

pub fn run_in_virtual_time<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build();
    runtime.expect("it needs no I/O").block_on(future)
}

/// Opens a node on an empty disk. Its boot ID starts from `unix_millis`.
pub async fn open_node(
    node_id: StoreId,
    unix_millis: u64,
    is_bootstrap: bool,
    transport: Arc<dyn PeerTransport>,
) -> Arc<Node> {
    let identity = NodeIdentity {
        cluster_id: ClusterId(1),
        node_id,
        node_count: NODE_COUNT,
    };
    let disk = MemoryDisk {
        state: Arc::default(),
        process: Process::new(node_id),
        random: Random::new(node_id),
    };
    if is_bootstrap {
        initialize_disk(&disk, identity).expect("the disk is empty");
    }
    let options = NodeOptions {
        identity,
        generation: 1,
        admission: Default::default(),
        scheduler: Default::default(),
        retention: None,
        settings: Settings {
            checkpoint_interval: Duration::ZERO,
            retained_log_bytes: 0,
            ..Settings::default()
        },
        disk: Arc::new(disk),
        transport,
        wall_clock: Arc::new(move || unix_millis),
        random_seed: node_id,
        raft_runtime: tokio::runtime::Handle::current(),
    };
    Node::open(options).await.expect("the disk is empty")
}
