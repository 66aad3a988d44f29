//! The relay workload on madsim's `Endpoint`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use madsim::net::Endpoint;
use madsim::runtime::Runtime;
use madsim::time::{Instant, sleep, sleep_until};

use crate::{MAX_LATENCY, MIN_LATENCY, PAYLOAD, Workload};

/// Node 0 is the backend. The addresses exist only inside the simulation.
fn get_address(node: u32) -> SocketAddr {
    SocketAddr::new(IpAddr::V4(Ipv4Addr::from(0xc612_0001 + node)), 1)
}

pub fn count_deliveries(workload: Workload, seed: u64) -> u64 {
    let mut config = madsim::Config::default();
    config.net.send_latency = MIN_LATENCY..MAX_LATENCY;
    let runtime = Runtime::with_seed_and_config(seed, config);
    let delivery_count = Arc::new(AtomicU64::new(0));
    for node in 0..=workload.client_count {
        let delivery_count = delivery_count.clone();
        runtime
            .create_node()
            .ip(get_address(node).ip())
            .build()
            .spawn(async move {
                let endpoint = Endpoint::bind(get_address(node)).await.unwrap();
                if let Some(client) = node.checked_sub(1) {
                    let endpoint = endpoint.clone();
                    let start = Instant::now();
                    madsim::task::spawn(async move {
                        for time in workload.list_edit_times(client) {
                            sleep_until(start + time).await;
                            endpoint.send_to(get_address(0), 0, &PAYLOAD).await.unwrap();
                        }
                    });
                }
                let mut buffer = PAYLOAD;
                loop {
                    endpoint.recv_from(0, &mut buffer).await.unwrap();
                    delivery_count.fetch_add(1, Ordering::Relaxed);
                    for client_node in (1..=workload.client_count).take_while(|_| node == 0) {
                        endpoint
                            .send_to(get_address(client_node), 0, &buffer)
                            .await
                            .unwrap();
                    }
                }
            });
    }
    runtime.block_on(async move { sleep(workload.get_end_time()).await });
    delivery_count.load(Ordering::Relaxed)
}
