//! The relay workload on turmoil's UDP sockets, with a tick of 10 ms.

use std::cell::Cell;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;

use tokio::time::{Instant, sleep_until};
use turmoil::net::UdpSocket;

use crate::{MAX_LATENCY, MIN_LATENCY, PAYLOAD, Workload};

const PORT: u16 = 9_000;

pub fn count_deliveries(workload: Workload, seed: u64) -> u64 {
    let mut simulation = turmoil::Builder::new()
        .rng_seed(seed)
        .tick_duration(MIN_LATENCY)
        .min_message_latency(MIN_LATENCY)
        .max_message_latency(MAX_LATENCY)
        .udp_capacity(1 << 16)
        .simulation_duration(workload.get_end_time() * 2)
        .build();
    let delivery_count = Rc::new(Cell::new(0));
    let names: Vec<_> = (0..=workload.client_count)
        .map(|node| format!("host{node}"))
        .collect();
    let addresses: Rc<[_]> = names
        .iter()
        .map(|name| SocketAddr::new(simulation.lookup(name.as_str()), PORT))
        .collect();
    for (name, node) in names.iter().zip(0_u32..) {
        let delivery_count = delivery_count.clone();
        let addresses = addresses.clone();
        simulation.client(name.as_str(), async move {
            let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, PORT)).await?;
            let start = Instant::now();
            let send_edits = async {
                for time in node
                    .checked_sub(1)
                    .map(|client| workload.list_edit_times(client))
                    .unwrap_or_default()
                {
                    sleep_until(start + time).await;
                    socket.send_to(&PAYLOAD, addresses[0]).await.unwrap();
                }
                sleep_until(start + workload.get_end_time()).await;
            };
            let receive_messages = async {
                let mut buffer = PAYLOAD;
                loop {
                    socket.recv_from(&mut buffer).await.unwrap();
                    delivery_count.set(delivery_count.get() + 1);
                    for &address in addresses[1..].iter().take_while(|_| node == 0) {
                        socket.send_to(&buffer, address).await.unwrap();
                    }
                }
            };
            tokio::select! {
                () = send_edits => Ok(()),
                () = receive_messages => Ok(()),
            }
        });
    }
    simulation.run().unwrap();
    delivery_count.get()
}
