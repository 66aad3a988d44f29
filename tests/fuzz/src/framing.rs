//! An input that holds several messages.

use std::borrow::Borrow;

/// Unlike a length prefix, a separator survives the insertion or deletion of bytes.
const FRAME_SEPARATOR: &[u8] = b"\n-frame-";

pub fn join_frames(frames: &[impl Borrow<[u8]>]) -> Vec<u8> {
    frames.join(FRAME_SEPARATOR)
}

pub fn split_frames(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = memchr::memmem::find_iter(input, FRAME_SEPARATOR).chain([input.len()]);
    let mut start = 0;
    ends.map(move |end| &input[std::mem::replace(&mut start, end + FRAME_SEPARATOR.len())..end])
}
