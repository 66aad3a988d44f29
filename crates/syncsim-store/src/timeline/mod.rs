//! Records where each campaign's time goes, outside Raft and outside the scheduler.
//!
//! The leader turns the workers' requests into chunks of timed events, appends them to one file for
//! each campaign, and sends them to the other nodes, which do the same. Nothing waits for a write, and
//! nothing is synced or repaired: a client merges the copies that it finds, and says what they lack.
//!
//! | Module | Job |
//! | --- | --- |
//! | `recorder` | The leader's view of the workers, and the chunks that follow from it. It does no I/O. |
//! | `files` | A node's copies, within a share of its disk |
//! | this one | Moves chunks from the recorder to every node's files |

pub(crate) mod files;
mod recorder;
mod slot_time;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{CampaignId, StoreId, WorkerId};
use syncsim_farm::message::{ExchangeRequest, ExchangeResponse};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::files::TimelineFiles;
pub(crate) use self::recorder::Recorder;
use crate::peer::message::PeerRequest;
use crate::peer::{PeerChannel, Peers};

/// The resolution of the fleet's state, and how long only the leader and the worker have an event.
const FLUSH_INTERVAL: Duration = Duration::from_millis(500);
/// Each attempt encodes the whole backlog, which is large for a node that has been down for a while.
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// What the leader keeps for a node that does not answer. It fits into one message.
const MAX_BACKLOG_BYTES: usize = 8 << 20;

/// One encoded chunk.
pub(crate) type Frame = (CampaignId, Bytes);

/// The frames that one other node has yet to get.
#[derive(Default)]
struct Backlog {
    frames: VecDeque<Frame>,
    total_bytes: usize,
}

impl Backlog {
    /// Drops what does not fit. The leader's own file has it.
    fn add_frames(&mut self, frames: &[Frame]) {
        for frame in frames {
            let frame_bytes = size_of::<Frame>() + frame.1.len();
            if self.total_bytes + frame_bytes <= MAX_BACKLOG_BYTES {
                self.total_bytes += frame_bytes;
                self.frames.push_back(frame.clone());
            }
        }
    }

    fn remove_frames(&mut self, frame_count: usize) {
        for frame in self.frames.drain(..frame_count) {
            self.total_bytes -= size_of::<Frame>() + frame.1.len();
        }
    }
}

/// The part of a leadership that records timelines.
pub(crate) struct TimelineWriter {
    recorder: Mutex<Recorder>,
    /// Held from taking frames until they are in the files, so that a read after a flush misses none.
    flush_lock: tokio::sync::Mutex<()>,
    frames_sealed: Notify,
    forwarders: Vec<Forwarder>,
}

impl TimelineWriter {
    pub fn new(recorder: Recorder, peers: &Peers) -> Self {
        let peer_ids = peers.get_peer_ids().iter();
        Self {
            recorder: Mutex::new(recorder),
            flush_lock: tokio::sync::Mutex::default(),
            frames_sealed: Notify::new(),
            forwarders: peer_ids.copied().map(Forwarder::new).collect(),
        }
    }

    pub fn lock_recorder(&self) -> MutexGuard<'_, Recorder> {
        self.recorder.lock().unwrap()
    }

    /// Call it before the request's records are saved, because they may end their campaign.
    pub fn record_request(&self, request: &ExchangeRequest) {
        self.lock_recorder().record_request(request, Instant::now());
    }

    pub fn record_response(&self, worker: WorkerId, sequence: u64, response: &ExchangeResponse) {
        self.lock_recorder()
            .record_response(worker, sequence, response, Instant::now());
    }

    /// Writes the campaign's last chunk at once, because a script may stop the farm when it has ended.
    pub fn remove_campaign(&self, campaign: CampaignId) {
        self.lock_recorder()
            .remove_campaign(campaign, Instant::now());
        self.frames_sealed.notify_one();
    }

    /// Never returns. A slow disk or peer delays neither the other one nor the timeouts of workers.
    pub async fn run_flushes(&self, files: &TimelineFiles, peers: &Peers) {
        let seal_chunks = async {
            loop {
                sleep(FLUSH_INTERVAL).await;
                self.lock_recorder().advance_time(Instant::now());
                self.frames_sealed.notify_one();
            }
        };
        let write_frames = async {
            loop {
                self.frames_sealed.notified().await;
                self.flush_frames(files).await;
            }
        };
        let forwarders = self
            .forwarders
            .iter()
            .map(|forwarder| forwarder.forward_frames(peers));
        futures_util::join!(seal_chunks, write_frames, join_all(forwarders));
    }

    /// Returns when this node's files have every sealed chunk.
    pub async fn flush_frames(&self, files: &TimelineFiles) {
        let _guard = self.flush_lock.lock().await;
        let frames = self.lock_recorder().take_frames();
        for forwarder in &self.forwarders {
            forwarder.backlog.lock().unwrap().add_frames(&frames);
            forwarder.frames_added.notify_one();
        }
        files.append_frames(frames).await;
    }
}

/// Sends the leader's frames to one other node.
struct Forwarder {
    peer: StoreId,
    backlog: Mutex<Backlog>,
    /// Each flush notifies it, so a failed request is repeated after the next one.
    frames_added: Notify,
}

impl Forwarder {
    fn new(peer: StoreId) -> Self {
        Self {
            peer,
            backlog: Mutex::default(),
            frames_added: Notify::new(),
        }
    }

    async fn forward_frames(&self, peers: &Peers) {
        loop {
            self.frames_added.notified().await;
            if peers.get_version(self.peer) < Some(ProtocolVersion(5)) {
                continue;
            }
            let frames = Vec::from_iter(self.backlog.lock().unwrap().frames.iter().cloned());
            let frame_count = frames.len();
            if frame_count == 0 {
                continue;
            }
            // If only the reply is lost, the node gets the frames twice, and the client ignores the copies.
            let request = PeerRequest::AppendTimelines { frames };
            match peers.call(self.peer, PeerChannel::Bulk, request).await {
                Ok(_) => self.backlog.lock().unwrap().remove_frames(frame_count),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }
}
