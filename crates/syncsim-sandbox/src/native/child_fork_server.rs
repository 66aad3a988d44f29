//! Child processes of the runner whose forks each serve one task, so that a runtime starts only once.
//!
//! Such a server runs no engine code, and its forks start no process. It gets a socket, on which a request is three words: a
//! [`RequestKind`], and the core and the data limit of a new fork. The last descriptor of a request is
//! a pipe for the words of a [`Reply`]. The others are the fork's three standard streams, the file of
//! its mailboxes and, optionally, its pipe for stack requests.

use std::io::{self, IoSlice, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{mem, ptr};

use super::polling::{poll_descriptors, retry_interrupted};
use super::shared::get_shared_state;
use super::{check_status, platform};

const DESCRIPTOR_VARIABLE: &str = "SYNCSIM_FORK_DESCRIPTOR";
/// On an overloaded machine, a server's start takes seconds, as does freeing the memory of a large fork.
const REPLY_TIMEOUT_MILLIS: u64 = 30_000;
/// After this many successive failures to start a server, all tasks spawn their child themselves.
const MAX_FAILED_START_COUNT: u32 = 3;
/// Has room for a control message with six descriptors.
type ControlBuffer = [u64; 8];

#[derive(Clone, Copy)]
enum RequestKind {
    /// Kills and reaps the previous fork, and starts another.
    Start,
    /// Reaps the fork if it has ended.
    Poll,
    /// Kills and reaps the fork.
    End,
}

struct Reply {
    /// Whether the latest fork has not been reaped, so that only its ID is known.
    is_running: bool,
    last_fork: ForkStatus,
    /// Of the server and of all forks that it has reaped.
    total_cpu_micros: u64,
}

#[derive(Clone, Copy)]
pub struct ForkStatus {
    process_id: u32,
    pub status: ExitStatus,
    pub peak_memory_bytes: u64,
}

/// The connection to a server.
pub struct ChildForkServer(UnixStream);

struct RunningServer {
    connection: Arc<ChildForkServer>,
    process: Child,
    /// The part of `Reply::total_cpu_micros` that earlier tasks were charged for.
    charged_cpu_micros: u64,
}

struct Entry {
    directory: PathBuf,
    server: Option<RunningServer>,
    failed_start_count: u32,
}

/// The runner changes it between tasks, and each task inherits a copy.
static ENTRIES: Mutex<Vec<Entry>> = Mutex::new(Vec::new());

fn lock_entries() -> MutexGuard<'static, Vec<Entry>> {
    ENTRIES.lock().expect("a panic ends the process")
}

impl ChildForkServer {
    /// Starts the server for the files in `directory` unless it runs. Only the runner's server may call it.
    ///
    /// A failure is not reported: the task then spawns the same command, and explains why that fails.
    pub fn start_if_absent(directory: &Path, create_command: impl FnOnce() -> Option<Command>) {
        let mut entries = lock_entries();
        let index = entries
            .iter()
            .position(|entry| entry.directory == directory);
        let index = index.unwrap_or_else(|| {
            entries.push(Entry {
                directory: directory.to_owned(),
                server: None,
                failed_start_count: 0,
            });
            entries.len() - 1
        });
        let entry = &mut entries[index];
        // One that was killed while it was idle then costs no attempt.
        entry
            .server
            .take_if(|server| !matches!(server.process.try_wait(), Ok(None)));
        if entry.server.is_none() && entry.failed_start_count < MAX_FAILED_START_COUNT {
            entry.server = create_command().and_then(|command| RunningServer::start(command).ok());
            entry.failed_start_count = match entry.server {
                Some(_) => 0,
                None => entry.failed_start_count + 1,
            };
        }
    }

    /// Returns the server for the files in `directory`, if it ran when this task started.
    pub fn find(directory: &Path) -> Option<Arc<Self>> {
        let entries = lock_entries();
        let entry = entries.iter().find(|entry| entry.directory == directory)?;
        Some(entry.server.as_ref()?.connection.clone())
    }

    /// Returns the ID of a new fork. It ends with the task, and its CPU time counts towards the task's.
    pub fn start_fork(
        &self,
        streams: &[BorrowedFd<'_>],
        core_index: usize,
        data_limit_bytes: u64,
    ) -> io::Result<u32> {
        let arguments = [core_index as u64, data_limit_bytes];
        let reply = self.send_request(RequestKind::Start, arguments, streams)?;
        let process_id = reply.last_fork.process_id;
        get_shared_state().add_child_process(process_id as libc::pid_t);
        Ok(process_id)
    }

    /// Returns `None` while the fork runs.
    pub fn poll_fork(&self) -> io::Result<Option<ForkStatus>> {
        let reply = self.send_request(RequestKind::Poll, [0; 2], &[])?;
        Ok((!reply.is_running).then_some(reply.last_fork))
    }

    /// Kills the fork unless it has begun to exit.
    pub fn end_fork(&self) -> io::Result<ForkStatus> {
        Ok(self.request_end()?.last_fork)
    }

    fn request_end(&self) -> io::Result<Reply> {
        self.send_request(RequestKind::End, [0; 2], &[])
    }

    /// Each request has its own pipe for the reply, which a killed task then cannot leave to another.
    fn send_request(
        &self,
        kind: RequestKind,
        arguments: [u64; 2],
        streams: &[BorrowedFd<'_>],
    ) -> io::Result<Reply> {
        let (mut reader, writer) = io::pipe()?;
        let reply_stream = writer.as_fd();
        let descriptors = streams.iter().chain([&reply_stream]);
        let descriptors = Vec::from_iter(descriptors.map(AsRawFd::as_raw_fd));
        let request = [kind as u64, arguments[0], arguments[1]].map(u64::to_ne_bytes);
        send_descriptors(&self.0, request.as_flattened(), &descriptors)?;
        drop(writer);
        if poll_descriptors([reader.as_raw_fd()], REPLY_TIMEOUT_MILLIS)? == [false] {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let mut words = [[0; size_of::<u64>()]; 5];
        reader.read_exact(words.as_flattened_mut())?;
        let [
            is_running,
            process_id,
            wait_status,
            peak_memory_bytes,
            total_cpu_micros,
        ] = words.map(u64::from_ne_bytes);
        Ok(Reply {
            is_running: is_running != 0,
            last_fork: ForkStatus {
                process_id: process_id as u32,
                status: ExitStatus::from_raw(wait_status as i32),
                peak_memory_bytes,
            },
            total_cpu_micros,
        })
    }
}

impl RunningServer {
    /// Returns once the server answers, so that no task's timeout covers its start.
    fn start(mut command: Command) -> io::Result<Self> {
        let (own_socket, server_socket) = UnixStream::pair()?;
        let descriptor = server_socket.as_raw_fd();
        let runner_id = platform::get_process_id();
        command
            .env(DESCRIPTOR_VARIABLE, descriptor.to_string())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        // SAFETY: the closure only makes system calls, which is safe between `fork` and `exec`.
        unsafe {
            command.pre_exec(move || {
                check_status(libc::fcntl(descriptor, libc::F_SETFD, 0))?;
                platform::exit_with_parent(runner_id)
            })
        };
        let server = Self {
            connection: Arc::new(ChildForkServer(own_socket)),
            process: command.spawn()?,
            charged_cpu_micros: 0,
        };
        // It would hide the server's exit.
        drop(server_socket);
        server.connection.request_end()?;
        Ok(server)
    }
}

impl Drop for RunningServer {
    fn drop(&mut self) {
        // An error means that it has ended. Its fork ends with it.
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Kills and reaps the servers, which adds their CPU time and that of their forks to the runner's.
pub(super) fn end_servers() {
    lock_entries().clear();
}

/// Returns the IDs of the servers, which outlive each task.
pub(super) fn list_server_ids() -> Vec<libc::pid_t> {
    let entries = lock_entries();
    let servers = entries.iter().filter_map(|entry| entry.server.as_ref());
    Vec::from_iter(servers.map(|server| server.process.id() as libc::pid_t))
}

/// Ends the forks of a task that has ended, and each server that does not answer. Returns the CPU time
/// since the previous call, and the sum of the forks' peak memory.
pub(super) fn end_forks() -> (u64, u64) {
    let (mut cpu_micros, mut peak_memory_bytes) = (0, 0);
    for entry in lock_entries().iter_mut() {
        entry.server = entry.server.take().and_then(|mut server| {
            let reply = server.connection.request_end().ok()?;
            let charged_micros =
                mem::replace(&mut server.charged_cpu_micros, reply.total_cpu_micros);
            cpu_micros += reply.total_cpu_micros.saturating_sub(charged_micros);
            // The task may have spawned its child itself, and the server then reports an earlier fork.
            let mut child_ids = get_shared_state().list_child_processes();
            if child_ids.any(|id| id as u32 == reply.last_fork.process_id) {
                peak_memory_bytes += reply.last_fork.peak_memory_bytes;
            }
            Some(server)
        });
    }
    (cpu_micros, peak_memory_bytes)
}

fn send_descriptors(socket: &UnixStream, data: &[u8], descriptors: &[RawFd]) -> io::Result<()> {
    let mut control = ControlBuffer::default();
    let mut vector = IoSlice::new(data);
    let byte_count = size_of_val(descriptors) as u32;
    // SAFETY: all zeros is a valid header. It describes `data` and `control`, which outlive the call,
    // and the assertion shows that the control message fits.
    unsafe {
        assert!(libc::CMSG_SPACE(byte_count) as usize <= size_of_val(&control));
        let mut header: libc::msghdr = mem::zeroed();
        header.msg_iov = (&raw mut vector).cast();
        header.msg_iovlen = 1;
        header.msg_control = control.as_mut_ptr().cast();
        header.msg_controllen = libc::CMSG_SPACE(byte_count) as _;
        let message = libc::CMSG_FIRSTHDR(&header);
        (*message).cmsg_level = libc::SOL_SOCKET;
        (*message).cmsg_type = libc::SCM_RIGHTS;
        (*message).cmsg_len = libc::CMSG_LEN(byte_count) as _;
        let target = libc::CMSG_DATA(message).cast();
        ptr::copy_nonoverlapping(descriptors.as_ptr(), target, descriptors.len());
        retry_interrupted(|| libc::sendmsg(socket.as_raw_fd(), &header, 0) as libc::c_int)?;
    }
    Ok(())
}
