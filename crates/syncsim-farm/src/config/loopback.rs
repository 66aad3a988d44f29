//! Addresses for a farm whose store nodes all run on one machine.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use crate::id::generate_random_u64;

/// Below the ephemeral ports of Linux and macOS, so that no outgoing connection takes a stopped node's port.
const PORTS: Range<u16> = 10_000..32_000;

/// Returns `count` free addresses of the form `host:port`.
///
/// Nothing reserves the port of a node that is stopped or not yet started, so another farm could choose it too. Each farm
/// therefore gets a random host of 127.0.0.0/8, where the system routes all of them to loopback, as Linux does.
pub fn find_free_loopback_addresses(count: usize) -> io::Result<Vec<String>> {
    let [second, third, fourth, port_low, port_high, ..] = generate_random_u64().to_le_bytes();
    let random_host = Ipv4Addr::new(127, second.max(1), third, fourth.clamp(1, 254));
    let host = match TcpListener::bind((random_host, 0)) {
        Ok(_) => random_host,
        Err(_) => Ipv4Addr::LOCALHOST,
    };
    let first_port =
        PORTS.start + u16::from_le_bytes([port_low, port_high]) % (PORTS.end - PORTS.start);
    let addresses: Vec<String> = (first_port..PORTS.end)
        .chain(PORTS.start..first_port)
        .filter(|&port| TcpListener::bind((host, port)).is_ok())
        .take(count)
        .map(|port| format!("{host}:{port}"))
        .collect();
    if addresses.len() < count {
        let message = format!("{host} has fewer than {count} free ports in {PORTS:?}");
        return Err(io::Error::new(io::ErrorKind::AddrInUse, message));
    }
    Ok(addresses)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::config::is_loopback;

    #[test]
    fn farms_that_have_not_started_share_no_address() {
        // With one host for all farms, dozens of these 1,500 addresses would be shared.
        let addresses: BTreeSet<String> = (0..500)
            .flat_map(|_| find_free_loopback_addresses(3).unwrap())
            .collect();
        assert_eq!(addresses.len(), 1_500);
        assert!(addresses.iter().all(|address| is_loopback(address)));
    }
}
