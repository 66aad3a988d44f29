//! Limits the chunks that a store node has on their way to all receivers together.
//!
//! TCP fills the queue of the slowest link. With hundreds of downloads, Raft's heartbeats would wait
//! in it for longer than the election timeout.

use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

/// A link of 1 Gbit/s carries this in 67 ms.
const MAX_IN_FLIGHT_BYTES: u32 = 8 << 20;
/// A chunk counts for at most this long, so slow or dead receivers leave a node 32 MiB/s.
const MAX_DELIVERY_TIME: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// An extension of a response that has a chunk of this many bytes.
#[derive(Clone, Copy)]
pub(super) struct ChunkBytes(pub usize);

#[derive(Clone)]
pub(super) struct ChunkLimiter(Arc<Semaphore>);

impl ChunkLimiter {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(MAX_IN_FLIGHT_BYTES as usize)))
    }

    /// Returns when the chunk may be sent. It then counts until `is_delivered` returns true.
    pub async fn admit_chunk(
        &self,
        ChunkBytes(bytes): ChunkBytes,
        is_delivered: impl Fn() -> bool + Send + 'static,
    ) {
        let bytes = bytes.min(MAX_IN_FLIGHT_BYTES as usize) as u32;
        let permit = self.0.clone().acquire_many_owned(bytes).await;
        let permit = permit.expect("the semaphore is never closed");
        tokio::spawn(hold_until_delivered(permit, is_delivered));
    }
}

async fn hold_until_delivered(_permit: OwnedSemaphorePermit, is_delivered: impl Fn() -> bool) {
    let deadline = Instant::now() + MAX_DELIVERY_TIME;
    loop {
        // The first interval lets the connection write the chunk.
        sleep(POLL_INTERVAL).await;
        if is_delivered() || Instant::now() >= deadline {
            return;
        }
    }
}

/// Returns whether the peer has acknowledged all that was written to `socket`. If that has been
/// closed, the answer may be about another file, which costs at most [`MAX_DELIVERY_TIME`].
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(super) fn is_send_queue_empty(socket: RawFd) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: For any descriptor, this request changes nothing and writes at most one integer.
    unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &mut bytes) };
    bytes == 0
}

#[cfg(target_vendor = "apple")]
#[allow(unsafe_code)]
pub(super) fn is_send_queue_empty(socket: RawFd) -> bool {
    let mut bytes: libc::c_int = 0;
    let mut length = size_of_val(&bytes) as libc::socklen_t;
    let value = (&raw mut bytes).cast();
    // SAFETY: For any descriptor, this call changes nothing and writes at most `length` bytes.
    unsafe {
        libc::getsockopt(
            socket,
            libc::SOL_SOCKET,
            libc::SO_NWRITE,
            value,
            &mut length,
        )
    };
    bytes == 0
}

#[cfg(not(any(target_os = "linux", target_vendor = "apple")))]
pub(super) fn is_send_queue_empty(_: RawFd) -> bool {
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_chunk_beyond_the_limit_waits_for_a_delivery_or_its_deadline() {
        let chunk = ChunkBytes(MAX_IN_FLIGHT_BYTES as usize / 2);
        for delivery_time in [POLL_INTERVAL * 4, Duration::MAX] {
            let limiter = ChunkLimiter::new();
            let start = Instant::now();
            let is_delivered = move || start.elapsed() >= delivery_time;
            limiter.admit_chunk(chunk, is_delivered).await;
            limiter.admit_chunk(chunk, is_delivered).await;
            assert_eq!(start.elapsed(), Duration::ZERO);
            limiter.admit_chunk(chunk, is_delivered).await;
            assert_eq!(start.elapsed(), delivery_time.min(MAX_DELIVERY_TIME));
        }
    }

    #[cfg(any(target_os = "linux", target_vendor = "apple"))]
    #[test]
    fn the_send_queue_has_the_bytes_that_the_peer_has_no_room_for() {
        use std::io::Write;
        use std::net::{TcpListener, TcpStream};
        use std::os::fd::AsRawFd;

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert!(is_send_queue_empty(stream.as_raw_fd()));
        stream.set_nonblocking(true).unwrap();
        while stream.write(&[0; 1 << 16]).is_ok() {}
        assert!(!is_send_queue_empty(stream.as_raw_fd()));
    }
}
