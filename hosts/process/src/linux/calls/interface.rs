//! The `ioctl` requests of socket(7), tcp(7) and netdevice(7). A node has the interfaces `lo` and `eth0`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use libc::{IFF_BROADCAST, IFF_LOOPBACK, IFF_MULTICAST, IFF_RUNNING, IFF_UP, IFNAMSIZ};

use super::call::Call;
use crate::linux::kernel::description::{DescriptionId, Peer, SocketState};
use crate::linux::kernel::error::{CallError, CallResult, fail_with, reject_value, require};

/// The second byte of the requests for sockets.
const SOCKET_REQUEST_TYPE: u64 = 0x89;
const SIOCATMARK: u64 = 0x8905;
const SIOCOUTQNSD: u64 = 0x894b;
/// The size of `ifreq`, which is a name followed by a value.
const REQUEST_BYTES: usize = 40;
/// Both networks have a prefix of 8 bits.
const NETWORK_MASK: Ipv4Addr = Ipv4Addr::new(255, 0, 0, 0);
/// These requests need `CAP_NET_ADMIN`.
const PRIVILEGED_REQUESTS: [u64; 15] = [
    libc::SIOCSIFFLAGS,
    libc::SIOCSIFADDR,
    libc::SIOCDIFADDR,
    libc::SIOCSIFDSTADDR,
    libc::SIOCSIFBRDADDR,
    libc::SIOCSIFNETMASK,
    libc::SIOCSIFMETRIC,
    libc::SIOCSIFMTU,
    libc::SIOCSIFHWADDR,
    libc::SIOCSIFHWBROADCAST,
    libc::SIOCSIFMAP,
    libc::SIOCADDMULTI,
    libc::SIOCDELMULTI,
    libc::SIOCSIFTXQLEN,
    libc::SIOCSIFNAME,
];

#[derive(Clone, Copy)]
pub struct Interface {
    pub index: i32,
    pub name: &'static str,
    address: Ipv4Addr,
}

pub fn is_socket_request(request: u64) -> bool {
    request >> 8 == SOCKET_REQUEST_TYPE || request == libc::TIOCOUTQ
}

/// Returns a `sockaddr_in`.
fn encode_address(address: Ipv4Addr) -> Vec<u8> {
    [
        [libc::AF_INET as u8, 0, 0, 0],
        address.octets(),
        [0; 4],
        [0; 4],
    ]
    .concat()
}

impl Interface {
    pub fn get_flags(&self) -> i32 {
        match self.address.is_loopback() {
            true => IFF_UP | IFF_RUNNING | IFF_LOOPBACK,
            false => IFF_UP | IFF_RUNNING | IFF_BROADCAST | IFF_MULTICAST,
        }
    }

    pub fn get_mtu(&self) -> i32 {
        if self.address.is_loopback() {
            65_536
        } else {
            1_500
        }
    }

    /// Returns the type of the hardware, and its address.
    pub fn get_hardware_address(&self) -> (u16, Vec<u8>) {
        match self.address.is_loopback() {
            true => (libc::ARPHRD_LOOPBACK, vec![0; 6]),
            // As Docker does, derive a locally administered address from the IP address.
            false => (
                libc::ARPHRD_ETHER,
                [&[2, 0x42][..], &self.address.octets()].concat(),
            ),
        }
    }

    pub fn list_addresses(&self) -> [IpAddr; 2] {
        let link_address = match self.address.is_loopback() {
            true => Ipv6Addr::LOCALHOST,
            false => Ipv6Addr::from_bits(0xfe80 << 112 | u128::from(self.address.to_bits())),
        };
        [self.address.into(), link_address.into()]
    }

    /// Returns the `ifreq` that answers `request`.
    fn create_answer(&self, request: u64) -> CallResult<Vec<u8>> {
        let is_loopback = self.address.is_loopback();
        let encode_integer = |value: i32| value.to_le_bytes().to_vec();
        let value = match request {
            libc::SIOCGIFNAME | libc::SIOCGIFINDEX => encode_integer(self.index),
            libc::SIOCGIFFLAGS => encode_integer(self.get_flags()),
            libc::SIOCGIFADDR | libc::SIOCGIFDSTADDR => encode_address(self.address),
            libc::SIOCGIFBRDADDR if is_loopback => encode_address(Ipv4Addr::UNSPECIFIED),
            libc::SIOCGIFBRDADDR => encode_address(self.address | !NETWORK_MASK),
            libc::SIOCGIFNETMASK => encode_address(NETWORK_MASK),
            libc::SIOCGIFMTU => encode_integer(self.get_mtu()),
            libc::SIOCGIFTXQLEN => encode_integer(1_000),
            libc::SIOCGIFMETRIC | libc::SIOCGIFMAP => Vec::new(),
            libc::SIOCGIFHWADDR => {
                let (hardware_type, address) = self.get_hardware_address();
                [&hardware_type.to_le_bytes()[..], &address].concat()
            }
            libc::SIOCETHTOOL => return fail_with(libc::EOPNOTSUPP),
            _ => return reject_value("request", request),
        };
        let mut bytes = vec![0; REQUEST_BYTES];
        bytes[..self.name.len()].copy_from_slice(self.name.as_bytes());
        bytes[IFNAMSIZ..][..value.len()].copy_from_slice(&value);
        Ok(bytes)
    }
}

impl Call<'_, '_> {
    pub fn control_socket(&mut self, id: DescriptionId, request: u64, argument: u64) -> CallResult {
        match request {
            // No urgent data is ever sent.
            SIOCATMARK => self.memory.write_value(argument, 0_i32)?,
            libc::TIOCOUTQ => {
                let byte_count = self.count_unacknowledged_bytes(id)?;
                self.memory.write_value(argument, byte_count as i32)?;
            }
            // A write never takes more than the peer's window, so each byte is sent at once.
            SIOCOUTQNSD => {
                let is_tcp = self.kernel.get_description(id).object.is_tcp_socket();
                require(is_tcp, libc::ENOTTY)?;
                self.count_unacknowledged_bytes(id)?;
                self.memory.write_value(argument, 0_i32)?;
            }
            libc::SIOCGIFCONF => self.report_interfaces(argument)?,
            _ if PRIVILEGED_REQUESTS.contains(&request) => return fail_with(libc::EPERM),
            _ if request < libc::SIOCGIFNAME => return reject_value("request", request),
            _ => {
                let name = self.memory.read_value::<[u8; IFNAMSIZ]>(argument)?;
                let name = name.split(|&byte| byte == 0).next();
                let index = self.memory.read_value::<i32>(argument + IFNAMSIZ as u64)?;
                let interface =
                    self.list_interfaces()
                        .into_iter()
                        .find(|interface| match request {
                            libc::SIOCGIFNAME => interface.index == index,
                            _ => Some(interface.name.as_bytes()) == name,
                        });
                let interface = interface.ok_or(CallError::Errno(libc::ENODEV))?;
                (self.memory).write_bytes(argument, &interface.create_answer(request)?)?;
            }
        }
        Ok(0)
    }

    fn count_unacknowledged_bytes(&mut self, id: DescriptionId) -> CallResult<usize> {
        let is_tcp = self.kernel.get_description(id).object.is_tcp_socket();
        if is_tcp && matches!(self.kernel.get_socket(id).state, SocketState::Listening) {
            return fail_with(libc::EINVAL);
        }
        match self.kernel.get_channel(id).peer {
            Peer::Remote(stream) => Ok(self.context.count_undelivered_bytes(stream) as usize),
            Peer::Local(peer) if !is_tcp => Ok(self.kernel.get_channel(peer).received.len()),
            _ => Ok(0),
        }
    }

    /// `argument` is the address of an `ifconf`.
    fn report_interfaces(&mut self, argument: u64) -> CallResult<()> {
        let [max_length, output] = self.memory.read_value::<[u64; 2]>(argument)?;
        let mut bytes = Vec::new();
        for interface in self.list_interfaces() {
            if output == 0 || bytes.len() + REQUEST_BYTES <= max_length as u32 as usize {
                bytes.extend(interface.create_answer(libc::SIOCGIFADDR)?);
            }
        }
        if output != 0 {
            self.memory.write_bytes(output, &bytes)?;
        }
        Ok(self.memory.write_value(argument, bytes.len() as u32)?)
    }

    pub fn list_interfaces(&self) -> [Interface; 2] {
        let IpAddr::V4(address) = self.kernel.settings.address else {
            unreachable!("a node has an IPv4 address");
        };
        [(1, "lo", Ipv4Addr::LOCALHOST), (2, "eth0", address)].map(|(index, name, address)| {
            Interface {
                index,
                name,
                address,
            }
        })
    }
}
