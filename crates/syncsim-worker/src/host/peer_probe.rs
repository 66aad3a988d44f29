//! Finds out which ancestors in the chunk tree accept connections, so that a worker behind NAT or a
//! firewall does not wait for a timeout of each.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

/// The peer's kernel answers a TCP handshake however busy its worker is, so this is only a bound
/// on the round trip.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a download waits if the previous one has reached no peer. It covers a local network.
const SHORT_WAIT: Duration = Duration::from_millis(10);

/// What a worker remembers between downloads. The addresses differ for each build, so it keeps none.
#[derive(Default)]
pub(super) struct PeerProber {
    /// Whether none of the latest probes has succeeded.
    is_cut_off: Arc<AtomicBool>,
}

/// A connection attempt that runs in the background.
pub(super) struct PeerProbe {
    task: JoinHandle<bool>,
    deadline: Instant,
}

impl PeerProber {
    /// Probes all `addresses` at once.
    pub fn start_probes(&self, addresses: &[String]) -> Vec<PeerProbe> {
        if addresses.is_empty() {
            return Vec::new();
        }
        let was_cut_off = self.is_cut_off.swap(true, Ordering::Relaxed);
        let deadline = Instant::now()
            + if was_cut_off {
                SHORT_WAIT
            } else {
                PROBE_TIMEOUT
            };
        let start_probe = |address: &String| {
            let connection = timeout(PROBE_TIMEOUT, TcpStream::connect(address.clone()));
            let is_cut_off = self.is_cut_off.clone();
            // It outlasts a short wait, so that the next download waits for a distant peer again.
            let task = tokio::spawn(async move {
                let is_reachable = matches!(connection.await, Ok(Ok(_)));
                is_cut_off.fetch_and(!is_reachable, Ordering::Relaxed);
                is_reachable
            });
            PeerProbe { task, deadline }
        };
        addresses.iter().map(start_probe).collect()
    }
}

impl PeerProbe {
    /// Returns whether the peer has accepted the connection in time.
    pub async fn wait_for_answer(self) -> bool {
        matches!(timeout_at(self.deadline, self.task).await, Ok(Ok(true)))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// Returns a listener whose queue is full, so that Linux drops further handshakes as a firewall
    /// does, with the connection that fills it.
    async fn create_silent_listener() -> (TcpListener, TcpStream) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await;
        (listener, stream.unwrap())
    }

    #[tokio::test]
    async fn silent_peers_cost_one_timeout_together_and_later_only_the_short_wait() {
        let (listener, _stream) = create_silent_listener().await;
        let addresses = vec![listener.local_addr().unwrap().to_string(); 5];
        let prober = PeerProber::default();
        tokio::time::pause();
        for expected_wait in [PROBE_TIMEOUT, SHORT_WAIT] {
            let started_at = Instant::now();
            for probe in prober.start_probes(&addresses) {
                assert!(!probe.wait_for_answer().await);
            }
            // The timer rounds up to a millisecond.
            assert!(started_at.elapsed().abs_diff(expected_wait) <= Duration::from_millis(1));
        }

        tokio::time::resume();
        let reachable = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let probes = prober.start_probes(&[reachable.local_addr().unwrap().to_string()]);
        assert!(probes.into_iter().next().unwrap().task.await.unwrap());
        assert!(!prober.is_cut_off.load(Ordering::Relaxed));
    }
}
