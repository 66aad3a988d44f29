//! Open file descriptions: what a descriptor refers to.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use syncsim_core::engine::FileId;
use syncsim_core::engine::file_system::FileHandle;
use syncsim_core::engine::stream::StreamId;

use super::address::SocketAddress;
use super::clock::Clock;
use super::watch_queue::WatchQueue;
use crate::linux::image::ImageFile;

/// IDs are never reused, so a stale one finds nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DescriptionId(pub u32);

impl From<DescriptionId> for u32 {
    fn from(id: DescriptionId) -> Self {
        id.0
    }
}

pub struct Description {
    pub object: Object,
    /// What `F_GETFL` returns.
    pub status_flags: i32,
    /// The position in a file or directory.
    pub offset: u64,
    /// The number of descriptors, messages and blocked calls that refer to it.
    pub reference_count: u32,
    /// The epoll instances that watch it, each with the descriptor by which it was added.
    pub watchers: Vec<(DescriptionId, i32)>,
    /// The process that gets `SIGIO` under `O_ASYNC`, or 0.
    pub owner_id: u32,
    pub unused_reports: UnusedReports,
}

pub enum Object {
    DiskFile(DiskFile),
    ImageFile(Rc<ImageFile>),
    /// A file of `/proc`, `/sys` or `/etc` that the kernel has written.
    SyntheticFile(Vec<u8>),
    Directory(Directory),
    Device(Device),
    /// One end of a pipe.
    Pipe(Channel),
    Socket(Box<Socket>),
    EventCounter {
        value: u64,
        is_semaphore: bool,
    },
    Epoll(Epoll),
    /// A `timerfd`.
    Timer(IntervalTimer),
    /// A `signalfd`, which reads the signals of the process that created it.
    SignalQueue {
        process_id: u32,
        mask: u64,
    },
    /// An `inotify` instance.
    WatchQueue(WatchQueue),
}

#[derive(Clone, Copy)]
pub struct DiskFile {
    pub handle: FileHandle,
    pub file: FileId,
    /// Its `st_dev`.
    pub device_number: u64,
}

pub struct Directory {
    pub path: String,
    /// The names, from the first `getdents64` at offset 0 on.
    pub names: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Device {
    Null,
    Zero,
    Random,
}

/// Where the bytes that are written to a channel go.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Peer {
    /// The other end has been closed, or there never was one.
    #[default]
    None,
    Local(DescriptionId),
    Remote(StreamId),
    /// The trace, as the process's output.
    Output,
    /// The host's end of the driver protocol.
    Driver,
}

/// The descriptions of an `SCM_RIGHTS` message, to each of which it holds a reference.
#[derive(Clone, Default)]
pub struct PassedRights {
    /// The positions of the message's bytes in the stream.
    pub positions: std::ops::Range<usize>,
    pub descriptions: Vec<DescriptionId>,
}

/// One end of a pipe or of a connection.
#[derive(Default)]
pub struct Channel {
    pub peer: Peer,
    pub received: VecDeque<u8>,
    /// The position of `received` in the stream.
    pub consumed_bytes: usize,
    pub passed_rights: VecDeque<PassedRights>,
    pub has_input_ended: bool,
    pub has_output_ended: bool,
    /// Whether the latest write found no room.
    pub is_full: bool,
    /// The pending error, or 0.
    pub errno: i32,
    /// Whether it has ended with an error, which may have been reported.
    pub has_failed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SocketState {
    Unconnected,
    Listening,
    Connecting,
    Connected,
}

pub struct Socket {
    pub family: i32,
    /// `SOCK_STREAM`, `SOCK_SEQPACKET` or `SOCK_DGRAM`.
    pub kind: i32,
    pub state: SocketState,
    pub local_address: Option<SocketAddress>,
    pub peer_address: Option<SocketAddress>,
    /// The file that `bind` has created for a Unix socket, whatever its name is now.
    pub bound_file: Option<FileId>,
    /// Whether a listener has created it.
    pub is_accepted: bool,
    /// Whether `connect` has begun a connection, and has not yet reported its result.
    pub is_connect_pending: bool,
    /// What `SO_PEERCRED` reports: the process that has called the peer's `connect`, or `listen` or `socketpair`.
    pub peer_process_id: u32,
    pub channel: Channel,
    /// The connections that wait for `accept`.
    pub backlog: VecDeque<DescriptionId>,
    /// The argument of `listen`. Only a Unix socket enforces it.
    pub backlog_limit: u32,
    /// Whether `shutdown` has ended its output before the peer ended its own.
    pub has_shut_down_first: bool,
    /// The values that were set, by level and name, as two 64-bit or 32-bit fields.
    pub options: BTreeMap<(i32, i32), [i64; 2]>,
}

#[derive(Default)]
pub struct Epoll {
    pub interests: BTreeMap<(DescriptionId, i32), Interest>,
    /// The interests that may be ready, in the order of their events.
    pub ready_queue: VecDeque<(DescriptionId, i32)>,
}

pub struct Interest {
    pub events: u32,
    pub data: u64,
    pub is_queued: bool,
}

#[derive(Clone, Copy, Default)]
pub struct IntervalTimer {
    pub clock: Clock,
    /// In nanoseconds. It is 0 for a timer that expires once.
    pub interval: u64,
    pub expiration_count: u64,
}

impl Description {
    pub fn is_nonblocking(&self) -> bool {
        self.status_flags & libc::O_NONBLOCK != 0
    }

    pub fn is_readable(&self) -> bool {
        self.status_flags & libc::O_PATH == 0 && self.get_access_mode() != libc::O_WRONLY
    }

    pub fn is_writable(&self) -> bool {
        self.get_access_mode() != libc::O_RDONLY
    }

    fn get_access_mode(&self) -> i32 {
        self.status_flags & (libc::O_WRONLY | libc::O_RDWR)
    }
}

impl Object {
    pub fn get_channel_mut(&mut self) -> Option<&mut Channel> {
        match self {
            Self::Pipe(channel) => Some(channel),
            Self::Socket(socket) => Some(&mut socket.channel),
            _ => None,
        }
    }

    /// Returns true for files, directories and devices, which never make a call wait.
    pub fn is_seekable(&self) -> bool {
        matches!(
            self,
            Self::DiskFile(_)
                | Self::ImageFile(_)
                | Self::SyntheticFile(_)
                | Self::Directory(_)
                | Self::Device(_)
        )
    }

    pub fn is_tcp_socket(&self) -> bool {
        matches!(self, Self::Socket(socket) if socket.family != libc::AF_UNIX)
    }
}

impl Channel {
    pub fn connect_to(peer: Peer) -> Self {
        Self {
            peer,
            ..Self::default()
        }
    }

    /// Ends both directions, with the pending error `errno` unless it is 0.
    pub fn end_connection(&mut self, errno: i32) {
        self.has_input_ended = true;
        self.has_output_ended = true;
        self.errno = errno;
        self.has_failed |= errno != 0;
    }
}

impl Socket {
    pub fn new(family: i32, kind: i32) -> Box<Self> {
        Box::new(Self {
            family,
            kind,
            state: SocketState::Unconnected,
            local_address: None,
            peer_address: None,
            bound_file: None,
            is_accepted: false,
            is_connect_pending: false,
            peer_process_id: 0,
            channel: Channel::default(),
            backlog: VecDeque::new(),
            backlog_limit: 0,
            has_shut_down_first: false,
            options: BTreeMap::new(),
        })
    }

    /// Returns one end of an unnamed pair.
    pub fn create_paired(kind: i32, peer: Peer) -> Box<Self> {
        let mut socket = Self::new(libc::AF_UNIX, kind);
        socket.state = SocketState::Connected;
        socket.peer_address = Some(SocketAddress::Unix(Vec::new()));
        socket.channel.peer = peer;
        socket
    }

    /// Returns the fields of an option that has been set.
    pub fn find_option(&self, level: i32, name: i32) -> Option<[i64; 2]> {
        self.options.get(&(level, name)).copied()
    }

    pub fn is_enabled(&self, level: i32, name: i32) -> bool {
        self.find_option(level, name)
            .is_some_and(|value| value[0] != 0)
    }
}

/// The polls that have reported a description as writable, and as nothing else, since it was last written to or
/// changed. The times are those of `CLOCK_MONOTONIC`.
#[derive(Clone, Copy, Default)]
pub struct UnusedReports {
    pub count: u32,
    pub first_time: u64,
    pub last_time: u64,
}

impl UnusedReports {
    /// Returns true if the program evidently polls the description in a loop.
    pub fn is_busy(self) -> bool {
        self.count >= 8
    }
}
