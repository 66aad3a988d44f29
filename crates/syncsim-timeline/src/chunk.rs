//! The stored form of a campaign's events: a sequence of frames, each with one chunk.
//!
//! A store node appends frames without a sync, and misses those that are sent while it is down. So a
//! chunk needs no other one to be decoded, and the decoder skips damaged bytes.
//!
//! A frame is [`FRAME_MARKER`], the payload's length and checksum, and the payload: a [`ChunkHeader`]
//! and then events, in postcard. A change of that encoding needs a new marker, and a decoder for both.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::event::{Event, SlotState};

const FRAME_MARKER: [u8; 4] = *b"STL1";
const FRAME_HEADER_BYTES: usize = FRAME_MARKER.len() + 2 * size_of::<u32>();
/// A greater length is damage, and must not make the decoder buffer the rest of a file.
const MAX_PAYLOAD_BYTES: usize = 2 * EventBuffer::MAX_BYTES;

/// Identifies a chunk, and has the state of the fleet at the time when the leader wrote it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkHeader {
    /// The Raft term of the leader.
    pub term: u64,
    /// When it began to record the campaign. That is the origin of the times of the chunk and its events.
    pub origin_unix_millis: u64,
    /// Counts the chunks of one term and origin from 0.
    pub sequence: u64,
    pub time_micros: i64,
    /// The time of all job slots in each [`SlotState`] since the origin. It is cumulative, so a
    /// missing chunk costs only resolution.
    pub slot_micros: [u64; SlotState::COUNT],
    /// The job slots of the workers that the leader has taken over from its predecessor since the origin.
    pub inherited_slot_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub header: ChunkHeader,
    pub events: Vec<Event>,
}

/// The encoded events of the next chunk.
#[derive(Clone, Debug, Default)]
pub struct EventBuffer(Vec<u8>);

impl EventBuffer {
    /// The caller adds no event once the buffer has this size.
    pub const MAX_BYTES: usize = 4 << 20;

    pub fn add_event(&mut self, event: &Event) {
        let bytes = postcard::to_extend(event, std::mem::take(&mut self.0));
        self.0 = bytes.expect("a vector accepts any event");
    }

    pub fn count_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn encode_frame(&self, header: &ChunkHeader) -> Vec<u8> {
        let mut payload = postcard::to_stdvec(header).expect("a vector accepts any header");
        payload.extend_from_slice(&self.0);
        let length = (payload.len() as u32).to_le_bytes();
        let checksum = compute_checksum(&payload).to_le_bytes();
        [&FRAME_MARKER[..], &length, &checksum, &payload].concat()
    }
}

fn compute_checksum(payload: &[u8]) -> u32 {
    xxh3_64(payload) as u32
}

/// Decodes one node's file, which arrives in pages of any size.
#[derive(Default)]
pub struct ChunkDecoder {
    /// The beginning of a frame whose end is in a later page.
    pending_bytes: Vec<u8>,
}

enum Frame<'a> {
    Valid { payload: &'a [u8] },
    Incomplete,
    Damaged,
}

impl ChunkDecoder {
    /// Returns the chunks that end in `page`.
    pub fn decode_page(&mut self, page: &[u8], is_last_page: bool) -> Vec<Chunk> {
        self.pending_bytes.extend_from_slice(page);
        let mut chunks = Vec::new();
        let mut offset = 0;
        while offset < self.pending_bytes.len() {
            match parse_frame(&self.pending_bytes[offset..]) {
                Frame::Valid { payload } => {
                    chunks.extend(decode_payload(payload));
                    offset += FRAME_HEADER_BYTES + payload.len();
                }
                Frame::Incomplete if !is_last_page => break,
                // A power loss may cut a frame short, and later frames then follow it.
                Frame::Incomplete | Frame::Damaged => offset += 1,
            }
        }
        self.pending_bytes.drain(..offset);
        chunks
    }
}

fn parse_frame(bytes: &[u8]) -> Frame<'_> {
    let Some((header, rest)) = bytes.split_first_chunk::<FRAME_HEADER_BYTES>() else {
        return Frame::Incomplete;
    };
    let (words, _) = header.as_chunks::<4>();
    let length = u32::from_le_bytes(words[1]) as usize;
    if words[0] != FRAME_MARKER || length > MAX_PAYLOAD_BYTES {
        return Frame::Damaged;
    }
    match rest.get(..length) {
        None => Frame::Incomplete,
        Some(payload) if compute_checksum(payload) == u32::from_le_bytes(words[2]) => {
            Frame::Valid { payload }
        }
        Some(_) => Frame::Damaged,
    }
}

fn decode_payload(payload: &[u8]) -> Option<Chunk> {
    let (header, mut rest) = postcard::take_from_bytes(payload).ok()?;
    let mut events = Vec::new();
    while !rest.is_empty() {
        let (event, remainder) = postcard::take_from_bytes(rest).ok()?;
        events.push(event);
        rest = remainder;
    }
    Some(Chunk { header, events })
}
