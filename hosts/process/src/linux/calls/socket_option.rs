//! `setsockopt` and `getsockopt`.

use libc::{EINVAL, ENOPROTOOPT, IPPROTO_IP, IPPROTO_TCP, SOL_SOCKET};

use super::call::{Call, decode_time};
use super::option_rule::{Layout, MAX_SEGMENT_BYTES, OptionRule, find_option_rule};
use crate::linux::kernel::description::{DescriptionId, Object, Socket, SocketState};
use crate::linux::kernel::error::{CallError, CallResult, fail_with, require};
use crate::linux::kernel::process::USER_ID;

/// The size of the name of an interface or of a congestion control algorithm.
const MAX_NAME_BYTES: u32 = 16;
/// The size of `tcp_info` in Linux 6.1, in words of 32 bits.
const TCP_INFO_WORD_COUNT: usize = 58;
/// Linux's `MAX_TCP_KEEPIDLE` and `MAX_TCP_KEEPINTVL`.
const MAX_KEEPALIVE_SECONDS: i64 = 32_767;
/// Linux's `MAX_TCP_KEEPCNT`.
const MAX_KEEPALIVE_COUNT: i64 = 127;
/// Linux's default `wmem_max` and `rmem_max`. It doubles a requested size after it has applied these.
const MAX_BUFFER_BYTES: i64 = 212_992;
/// Linux's `SOCK_MIN_SNDBUF` and `SOCK_MIN_RCVBUF`.
const MIN_BUFFER_BYTES: [(i32, i64); 2] = [(libc::SO_SNDBUF, 4_608), (libc::SO_RCVBUF, 2_304)];

fn reject_option(level: i32, name: i32) -> CallResult {
    let text = format!("with the option {name} of the level {level}");
    Err(CallError::Unsupported(text))
}

/// Returns a `tcp_info` with the socket's state, and the estimates of a new connection.
fn describe_connection(socket: &Socket) -> Vec<i32> {
    let [
        established,
        syn_sent,
        fin_wait,
        closed,
        close_wait,
        listening,
    ] = [1, 2, 5, 7, 8, 10];
    let channel = &socket.channel;
    let state = match (
        socket.state,
        channel.has_input_ended,
        channel.has_output_ended,
    ) {
        (SocketState::Listening, ..) => listening,
        (SocketState::Connecting, ..) => syn_sent,
        (SocketState::Unconnected, ..) | (_, true, true) => closed,
        (_, true, false) => close_wait,
        (_, false, true) => fin_wait,
        (_, false, false) => established,
    };
    let mut words = vec![0; TCP_INFO_WORD_COUNT];
    // The state, `rto`, `ato`, `snd_mss`, `rcv_mss`, and `unacked`, which for a listener is its queue.
    let segment_bytes = MAX_SEGMENT_BYTES as i32;
    let queue_length = socket.backlog.len() as i32;
    words[..7].copy_from_slice(&[
        state,
        0,
        250_000,
        40_000,
        segment_bytes,
        segment_bytes,
        queue_length,
    ]);
    // `pmtu`, `rcv_ssthresh`, `rtt`, `rttvar`, `snd_ssthresh` and `snd_cwnd`.
    words[15..21].copy_from_slice(&[1_500, 65_535, 50_000, 25_000, i32::MAX, 10]);
    words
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
        let layout = match find_option_rule(level, name) {
            OptionRule::Stored(layout, _) => layout,
            OptionRule::Fixed(default) => {
                require(length >= 4, EINVAL)?;
                let value = self.memory.read_value::<i32>(input)?;
                return match value == default || value == 0 && default > 0 {
                    true => Ok(0),
                    false => reject_option(level, name),
                };
            }
            OptionRule::Name(own_name) => {
                let bytes = self
                    .memory
                    .read_bytes(input, length.min(MAX_NAME_BYTES).into())?;
                let name = bytes.split(|&byte| byte == 0).next().unwrap_or_default();
                let errno = if level == SOL_SOCKET {
                    libc::ENODEV
                } else {
                    libc::ENOENT
                };
                return require(name == own_name.as_bytes(), errno).map(|()| 0);
            }
            OptionRule::Ignored => return Ok(0),
            OptionRule::Privileged => return fail_with(libc::EPERM),
            OptionRule::Unsupported => return reject_option(level, name),
            OptionRule::ReadOnly(_) | OptionRule::Absent => return fail_with(ENOPROTOOPT),
        };
        let mut value = match layout {
            Layout::Flag if length >= 4 => [(self.memory.read_value::<i32>(input)? != 0).into(), 0],
            // ip(7) also takes a single byte.
            Layout::Flag | Layout::Integer if level == IPPROTO_IP && (1..4).contains(&length) => {
                [self.memory.read_value::<u8>(input)?.into(), 0]
            }
            Layout::Integer if length >= 4 => [self.memory.read_value::<i32>(input)?.into(), 0],
            Layout::Linger if length >= 8 => {
                self.memory.read_value::<[i32; 2]>(input)?.map(i64::from)
            }
            Layout::Time if length >= 16 => self.memory.read_value(input)?,
            _ => return fail_with(EINVAL),
        };
        let valid_values = match (level, name) {
            (IPPROTO_TCP, libc::TCP_KEEPIDLE | libc::TCP_KEEPINTVL) => 1..=MAX_KEEPALIVE_SECONDS,
            (IPPROTO_TCP, libc::TCP_KEEPCNT) => 1..=MAX_KEEPALIVE_COUNT,
            (IPPROTO_TCP, _) if name != libc::TCP_LINGER2 => 0..=i64::MAX,
            _ => i64::MIN..=i64::MAX,
        };
        require(valid_values.contains(&value[0]), EINVAL)?;
        if let Some(&(_, min_bytes)) = MIN_BUFFER_BYTES
            .iter()
            .find(|entry| (SOL_SOCKET, entry.0) == (level, name))
        {
            value[0] = (2 * i64::from(value[0] as u32).min(MAX_BUFFER_BYTES)).max(min_bytes);
        }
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
                vec![
                    socket.peer_process_id as i32,
                    USER_ID as i32,
                    USER_ID as i32,
                ]
            }
            (IPPROTO_TCP, libc::TCP_INFO) => describe_connection(socket),
            _ => match find_option_rule(level, name) {
                OptionRule::Stored(layout, default) => {
                    let value = socket.find_option(level, name).unwrap_or([default, 0]);
                    match layout {
                        Layout::Flag | Layout::Integer => vec![value[0] as i32],
                        Layout::Linger => value.map(|field| field as i32).into(),
                        Layout::Time => bytemuck::cast_slice(&value).to_vec(),
                    }
                }
                OptionRule::Fixed(value) | OptionRule::ReadOnly(value) => vec![value],
                OptionRule::Name("") | OptionRule::Ignored => Vec::new(),
                OptionRule::Name(name) => {
                    let mut words = vec![0; MAX_NAME_BYTES as usize / 4];
                    bytemuck::cast_slice_mut(&mut words)[..name.len()]
                        .copy_from_slice(name.as_bytes());
                    words
                }
                OptionRule::Privileged => vec![0],
                OptionRule::Unsupported => return reject_option(level, name),
                OptionRule::Absent => return fail_with(ENOPROTOOPT),
            },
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
