//! `setsockopt` and `getsockopt`.

use libc::{EINVAL, IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP, SOL_SOCKET};

use super::call::{Call, decode_time};
use crate::linux::kernel::channel::CHANNEL_CAPACITY_BYTES;
use crate::linux::kernel::description::{DescriptionId, Object, SocketState};
use crate::linux::kernel::error::{CallError, CallResult, fail_with, require};
use crate::linux::kernel::network::KEEPALIVE_DEFAULTS;
use crate::linux::kernel::process::USER_ID;

/// How the value of an option is laid out.
#[derive(Clone, Copy)]
enum Layout {
    Integer,
    /// Two 32-bit integers.
    Linger,
    /// A `timeval`.
    Time,
}

/// Returns the layout and the default of an option that can be set. The options that only tune
/// latency or buffers are kept without an effect, because the simulated network varies both anyway.
fn find_settable_option(level: i32, name: i32) -> CallResult<(Layout, i64)> {
    let mut keepalive_options = KEEPALIVE_DEFAULTS.iter().filter(|_| level == IPPROTO_TCP);
    if let Some(&(_, default)) = keepalive_options.find(|it| it.0 == name) {
        return Ok((Layout::Integer, default));
    }
    Ok(match (level, name) {
        (SOL_SOCKET, libc::SO_LINGER) => (Layout::Linger, 0),
        (SOL_SOCKET, libc::SO_RCVTIMEO | libc::SO_SNDTIMEO) => (Layout::Time, 0),
        (SOL_SOCKET, libc::SO_RCVBUF | libc::SO_SNDBUF) => {
            (Layout::Integer, CHANNEL_CAPACITY_BYTES as i64)
        }
        (
            SOL_SOCKET,
            libc::SO_REUSEADDR | libc::SO_REUSEPORT | libc::SO_KEEPALIVE | libc::SO_BROADCAST,
        )
        | (
            SOL_SOCKET,
            libc::SO_PRIORITY
            | libc::SO_INCOMING_CPU
            | libc::SO_INCOMING_NAPI_ID
            | libc::SO_BUSY_POLL
            | libc::SO_DONTROUTE,
        )
        | (
            IPPROTO_TCP,
            libc::TCP_NODELAY | libc::TCP_CORK | libc::TCP_QUICKACK | libc::TCP_USER_TIMEOUT,
        )
        | (IPPROTO_TCP, libc::TCP_DEFER_ACCEPT | libc::TCP_FASTOPEN | libc::TCP_NOTSENT_LOWAT)
        | (
            IPPROTO_IP,
            libc::IP_TOS | libc::IP_TTL | libc::IP_RECVERR | libc::IP_BIND_ADDRESS_NO_PORT,
        )
        | (IPPROTO_IPV6, libc::IPV6_V6ONLY | libc::IPV6_TCLASS | libc::IPV6_RECVERR) => {
            (Layout::Integer, 0)
        }
        _ => {
            return Err(CallError::Unsupported(format!(
                "with the option {name} of the level {level}"
            )));
        }
    })
}

impl Call<'_, '_> {
    pub fn set_socket_option(
        &mut self,
        number: i32,
        level: i32,
        name: i32,
        input: u64,
        length: u32,
    ) -> CallResult {
        let id = self.find_option_socket(number, level)?;
        let (layout, _) = find_settable_option(level, name)?;
        let value = match layout {
            Layout::Integer if length >= 4 => [self.memory.read_value::<i32>(input)?.into(), 0],
            Layout::Linger if length >= 8 => {
                self.memory.read_value::<[i32; 2]>(input)?.map(i64::from)
            }
            Layout::Time if length >= 16 => self.memory.read_value(input)?,
            _ => return fail_with(EINVAL),
        };
        require(level != IPPROTO_TCP || value[0] >= 0, EINVAL)?;
        let socket = self.kernel.get_socket(id);
        socket.options.insert((level, name), value);
        self.kernel.apply_socket_options(self.context, id);
        Ok(0)
    }

    pub fn get_socket_option(
        &mut self,
        number: i32,
        level: i32,
        name: i32,
        output: u64,
        length_address: u64,
    ) -> CallResult {
        let id = self.find_option_socket(number, level)?;
        let socket = self.kernel.get_socket(id);
        let integers = match (level, name) {
            (SOL_SOCKET, libc::SO_ERROR) => vec![std::mem::take(&mut socket.channel.errno)],
            (SOL_SOCKET, libc::SO_TYPE) => vec![socket.kind],
            (SOL_SOCKET, libc::SO_DOMAIN) => vec![socket.family],
            (SOL_SOCKET, libc::SO_ACCEPTCONN) => {
                vec![(socket.state == SocketState::Listening).into()]
            }
            (SOL_SOCKET, libc::SO_PROTOCOL) => vec![match (socket.family, socket.kind) {
                (libc::AF_UNIX, _) => 0,
                (_, libc::SOCK_DGRAM) => libc::IPPROTO_UDP,
                _ => IPPROTO_TCP,
            }],
            (SOL_SOCKET, libc::SO_PEERCRED) => {
                vec![self.process_id as i32, USER_ID as i32, USER_ID as i32]
            }
            _ => {
                let (layout, default) = find_settable_option(level, name)?;
                let value = socket.find_option(level, name).unwrap_or([default, 0]);
                match layout {
                    Layout::Integer => vec![value[0] as i32],
                    Layout::Linger => value.map(|field| field as i32).into(),
                    Layout::Time => bytemuck::cast_slice(&value).to_vec(),
                }
            }
        };
        let bytes: &[u8] = bytemuck::cast_slice(&integers);
        let length = bytes
            .len()
            .min(self.memory.read_value::<u32>(length_address)? as usize);
        self.memory.write_bytes(output, &bytes[..length])?;
        self.memory.write_value(length_address, length as u32)?;
        Ok(0)
    }

    /// Applies `SO_RCVTIMEO` or `SO_SNDTIMEO` to the call, if the description is a socket with it.
    pub fn apply_socket_timeout(&mut self, id: DescriptionId, name: i32) {
        if let Object::Socket(socket) = &self.kernel.get_description(id).object
            && let Some(time) = socket.find_option(SOL_SOCKET, name)
        {
            self.set_timeout(decode_time(time, 1_000).ok().filter(|&nanos| nanos > 0));
        }
    }

    fn find_option_socket(&mut self, number: i32, level: i32) -> CallResult<DescriptionId> {
        let id = self.find_socket(number)?;
        let is_unix = self.kernel.get_socket(id).family == libc::AF_UNIX;
        require(level == SOL_SOCKET || !is_unix, libc::EOPNOTSUPP)?;
        Ok(id)
    }
}
