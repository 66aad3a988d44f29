//! Limits the chunks in flight to what a link has lately delivered.
//!
//! Concurrent requests share a connection, so with a fixed number of them on a slow link all would
//! time out together. The limit doubles with each round trip until the link is full.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

use crate::limits::BUILD_CHUNK_BYTES;

/// As many bytes may be in flight as this period has delivered, so a request takes about as long.
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct TransferWindow {
    /// Held by the transfer that starts next, so that they start in order.
    admission: tokio::sync::Mutex<()>,
    transfer_ended: Notify,
    state: Mutex<WindowState>,
}

#[derive(Default)]
struct WindowState {
    in_flight_bytes: usize,
    /// The end time and size of each recent transfer, and the sum of the sizes.
    deliveries: VecDeque<(Instant, usize)>,
    delivered_bytes: usize,
}

/// One transfer in flight. Dropping it counts as a failure.
pub struct TransferPermit<'a> {
    window: &'a TransferWindow,
    max_bytes: usize,
}

impl TransferWindow {
    /// Waits until a transfer of up to `max_bytes` may start.
    pub async fn acquire_permit(&self, max_bytes: usize) -> TransferPermit<'_> {
        let _admission = self.admission.lock().await;
        while !self.state.lock().unwrap().try_reserve(max_bytes) {
            self.transfer_ended.notified().await;
        }
        TransferPermit {
            window: self,
            max_bytes,
        }
    }
}

impl WindowState {
    fn try_reserve(&mut self, bytes: usize) -> bool {
        let is_old = |(time, _): &mut (Instant, usize)| time.elapsed() > MEASUREMENT_PERIOD;
        while let Some((_, old_bytes)) = self.deliveries.pop_front_if(is_old) {
            self.delivered_bytes -= old_bytes;
        }
        let limit_bytes = BUILD_CHUNK_BYTES + self.delivered_bytes;
        let fits = self.in_flight_bytes == 0 || self.in_flight_bytes + bytes <= limit_bytes;
        if fits {
            self.in_flight_bytes += bytes;
        }
        fits
    }
}

impl TransferPermit<'_> {
    /// Ends a transfer that has delivered `bytes`.
    pub fn record_delivery(self, bytes: usize) {
        let mut state = self.window.state.lock().unwrap();
        state.deliveries.push_back((Instant::now(), bytes));
        state.delivered_bytes += bytes;
    }
}

impl Drop for TransferPermit<'_> {
    fn drop(&mut self) {
        self.window.state.lock().unwrap().in_flight_bytes -= self.max_bytes;
        self.window.transfer_ended.notify_one();
    }
}
