//! The system calls of x86_64 Linux. This file has their table, and each module one family of them.

mod busy_poll;
pub mod call;
mod descriptor;
mod file;
mod futex;
mod interface;
mod lifecycle;
mod lock;
mod memory;
mod netlink;
mod option_rule;
mod path;
mod poll;
mod priority_futex;
mod scheduling;
mod signal;
mod socket;
mod socket_message;
mod socket_option;
mod splice;
mod status;
mod system;
mod time;
mod transfer;
mod watch;

use std::sync::LazyLock;

use libc::{
    AT_EMPTY_PATH, AT_FDCWD, AT_SYMLINK_NOFOLLOW, CLOCK_MONOTONIC, O_CREAT, O_TRUNC, O_WRONLY,
};
use syscalls::Sysno as S;

use self::call::Call;
use self::lifecycle::VFORK_FLAGS;
use self::poll::decode_millis;
use self::scheduling::get_priority_range;
use crate::linux::kernel::error::{CallError, CallResult, check_flags, fail_with};
use crate::linux::kernel::process::USER_ID;
use crate::linux::kernel::timer::NANOS_PER_SECOND;

/// Calls that an older or smaller kernel lacks too, and whose callers therefore fall back.
const ABSENT_CALLS: [S; 16] = [
    S::capget,
    S::clone3,
    S::faccessat2,
    S::fchmodat2,
    S::get_mempolicy,
    S::io_setup,
    S::io_uring_setup,
    S::mbind,
    S::membarrier,
    S::memfd_create,
    S::openat2,
    S::pidfd_open,
    S::pidfd_send_signal,
    S::pkey_alloc,
    S::rseq,
    S::set_mempolicy,
];

/// Each call with its name, by its number. Both conversions of `Sysno` are slow branches.
static CALLS: LazyLock<Vec<Option<(S, &str)>>> = LazyLock::new(|| {
    let calls = (0..=S::last().id() as usize).map(S::new);
    Vec::from_iter(calls.map(|call| call.map(|call| (call, call.name()))))
});

/// The arguments of a call, both as they were passed and as C's `int`.
#[derive(Clone, Copy)]
struct Arguments([u64; 6], [i32; 6]);

impl Call<'_, '_> {
    /// Executes the call that the thread's registers describe.
    pub fn execute(&mut self) -> CallResult {
        let registers = &self.get_thread().state.registers;
        let words = [
            registers.rdi,
            registers.rsi,
            registers.rdx,
            registers.r10,
            registers.r8,
            registers.r9,
        ];
        let arguments = Arguments(words, words.map(|word| word as i32));
        let number = registers.rax as u32;
        let Some(&Some((call, name))) = CALLS.get(number as usize) else {
            self.name = "unknown";
            return Err(CallError::Unsupported(format!("with the number {number}")));
        };
        self.name = name;
        self.execute_descriptor_call(call, arguments)
    }

    fn execute_descriptor_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        let buffer = [[word[1], word[2]]];
        match call {
            S::read => self.read_descriptor(int[0], &buffer, None, 0),
            S::write => self.write_descriptor(int[0], &buffer, None, 0),
            S::pread64 => self.read_descriptor(int[0], &buffer, Some(word[3]), 0),
            S::pwrite64 => self.write_descriptor(int[0], &buffer, Some(word[3]), 0),
            S::readv | S::preadv | S::preadv2 | S::writev | S::pwritev | S::pwritev2 => {
                let has_flags = matches!(call, S::preadv2 | S::pwritev2);
                check_flags(if has_flags { int[5] } else { 0 }, 0)?;
                let has_offset =
                    !matches!(call, S::readv | S::writev) && (!has_flags || word[3] != u64::MAX);
                let offset = has_offset.then_some(word[3]);
                let buffers = self.read_buffers(word[1], word[2])?;
                match call {
                    S::readv | S::preadv | S::preadv2 => {
                        self.read_descriptor(int[0], &buffers, offset, 0)
                    }
                    _ => self.write_descriptor(int[0], &buffers, offset, 0),
                }
            }
            S::sendfile => self.send_file((int[1], word[2]), int[0], word[3]),
            S::splice => self.splice_pipe((int[0], word[1]), (int[2], word[3]), word[4], int[5]),
            S::copy_file_range => {
                self.copy_file_range((int[0], word[1]), (int[2], word[3]), word[4], int[5])
            }
            S::close => self.close_descriptor(int[0]),
            S::close_range => self.close_range(int[0] as u32, int[1] as u32, int[2]),
            S::dup => self.duplicate_descriptor(int[0], 0, false),
            S::dup2 if int[0] == int[1] => self.find_description_id(int[0]).map(|_| int[0] as u64),
            S::dup2 => self.replace_descriptor(int[0], int[1], 0),
            S::dup3 => self.replace_descriptor(int[0], int[1], int[2]),
            S::fcntl => self.control_descriptor(int[0], int[1], word[2]),
            S::ioctl => self.control_device(int[0], int[1] as u32, word[2]),
            S::pipe => self.create_pipe(word[0], 0),
            S::pipe2 => self.create_pipe(word[0], int[1]),
            S::eventfd => self.create_event_counter(int[0] as u32, 0),
            S::eventfd2 => self.create_event_counter(int[0] as u32, int[1]),
            _ => self.execute_waiting_call(call, arguments),
        }
    }

    fn execute_waiting_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        match call {
            S::futex => self.operate_futex(
                word[0],
                int[1],
                int[2] as u32,
                word[3],
                word[4],
                int[5] as u32,
            ),
            S::poll => self.poll_descriptors(word[0], word[1], decode_millis(int[2])),
            S::ppoll => {
                self.set_call_signal_mask(word[3])?;
                self.poll_descriptors(word[0], word[1], self.read_timespec(word[2])?)
            }
            S::select => {
                self.select_descriptors(int[0], [word[1], word[2], word[3]], word[4], 1_000)
            }
            S::pselect6 => {
                self.set_call_signal_mask(self.memory.read_optional(word[5])?.unwrap_or(0))?;
                self.select_descriptors(int[0], [word[1], word[2], word[3]], word[4], 1)
            }
            S::epoll_create => self.create_epoll(0),
            S::epoll_create1 => self.create_epoll(int[0]),
            S::epoll_ctl => self.control_epoll(int[0], int[1], int[2], word[3]),
            S::epoll_wait => self.wait_for_epoll(int[0], word[1], int[2], decode_millis(int[3])),
            S::epoll_pwait => {
                self.set_call_signal_mask(word[4])?;
                self.wait_for_epoll(int[0], word[1], int[2], decode_millis(int[3]))
            }
            S::epoll_pwait2 => {
                self.set_call_signal_mask(word[4])?;
                self.wait_for_epoll(int[0], word[1], int[2], self.read_timespec(word[3])?)
            }
            S::clock_gettime => self.get_clock_time(int[0], word[1]),
            S::clock_getres => self.get_clock_resolution(int[0], word[1]),
            S::gettimeofday => self.get_time_of_day(word[0], word[1]),
            S::time => self.get_epoch_seconds(word[0]),
            S::nanosleep => self.sleep_on_clock(CLOCK_MONOTONIC, 0, word[0], word[1]),
            S::clock_nanosleep => self.sleep_on_clock(int[0], int[1], word[2], word[3]),
            S::alarm => self.set_alarm(int[0] as u32),
            S::getitimer => self.exchange_interval_timer(int[0], 0, word[1]),
            S::setitimer => self.exchange_interval_timer(int[0], word[1], word[2]),
            S::timer_create => self.create_signal_timer(int[0], word[1], word[2]),
            S::timer_gettime => self.exchange_signal_timer(int[0], 0, 0, word[1]),
            S::timer_settime => self.exchange_signal_timer(int[0], int[1], word[2], word[3]),
            S::timer_getoverrun => Ok(self.find_signal_timer(int[0])?.overrun_count),
            S::timer_delete => self.delete_signal_timer(int[0]),
            S::timerfd_create => self.create_timer(int[0], int[1]),
            S::timerfd_gettime => self.exchange_timer(int[0], 0, 0, word[1]),
            S::timerfd_settime => self.exchange_timer(int[0], int[1], word[2], word[3]),
            _ => self.execute_socket_call(call, arguments),
        }
    }

    fn execute_socket_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        match call {
            S::bind
            | S::connect
            | S::getsockname
            | S::sendto
            | S::recvfrom
            | S::sendmsg
            | S::recvmsg
                if self.is_netlink_socket(int[0]) =>
            {
                self.execute_netlink_call(call, arguments)
            }
            S::socket => self.create_socket(int[0], int[1], int[2]),
            S::socketpair => self.create_socket_pair(int[0], int[1], word[3]),
            S::bind => self.bind_socket(int[0], word[1], int[2] as u32),
            S::listen => self.listen_on_socket(int[0], int[1] as u32),
            S::accept => self.accept_connection(int[0], word[1], word[2], 0),
            S::accept4 => self.accept_connection(int[0], word[1], word[2], int[3]),
            S::connect => self.connect_socket(int[0], word[1], int[2] as u32),
            S::shutdown => self.shut_down_socket(int[0], int[1]),
            S::getsockname => self.report_socket_address(int[0], word[1], word[2], false),
            S::getpeername => self.report_socket_address(int[0], word[1], word[2], true),
            S::setsockopt => self.set_socket_option(int[0], int[1], int[2], word[3], int[4] as u32),
            S::getsockopt => self.get_socket_option(int[0], int[1], int[2], word[3], word[4]),
            S::sendto => self.send_buffers(int[0], &[[word[1], word[2]]], int[3]),
            S::recvfrom => self.receive_buffers(int[0], &[[word[1], word[2]]], int[3], word[5]),
            S::sendmsg => self.send_message(int[0], word[1], int[2]),
            S::recvmsg => self.receive_message(int[0], word[1], int[2]),
            S::sendmmsg => self.send_first_message(int[0], word[1], int[2] as u32, int[3]),
            _ => self.execute_file_call(call, arguments),
        }
    }

    fn execute_netlink_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        let buffer = [[word[1], word[2]]];
        match call {
            S::getsockname => self.write_netlink_address(self.process_id, word[1], word[2]),
            S::sendto => self.send_netlink_request(int[0], &buffer),
            S::recvfrom => self.receive_netlink_answer(int[0], &buffer, int[3], [word[4], word[5]]),
            S::sendmsg | S::recvmsg => {
                let [name, _, vectors, count] = self.memory.read_value::<[u64; 4]>(word[1])?;
                let buffers = self.read_buffers(vectors, count)?;
                if call == S::sendmsg {
                    return self.send_netlink_request(int[0], &buffers);
                }
                self.write_rights(word[1], &[], 0)?;
                self.receive_netlink_answer(int[0], &buffers, int[2], [name, word[1] + 8])
            }
            // No interface ever changes, so the groups of `bind` get no message.
            _ => Ok(0),
        }
    }

    fn execute_file_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        match call {
            S::open => self.open_path(AT_FDCWD, word[0], int[1], int[2] as u32),
            S::openat => self.open_path(int[0], word[1], int[2], int[3] as u32),
            S::creat => self.open_path(
                AT_FDCWD,
                word[0],
                O_CREAT | O_WRONLY | O_TRUNC,
                int[1] as u32,
            ),
            S::lseek => self.seek_descriptor(int[0], word[1] as i64, int[2]),
            S::truncate => self.truncate_path(word[0], word[1] as i64),
            S::ftruncate => self.truncate_descriptor(int[0], word[1] as i64),
            S::fallocate => self.allocate_file(int[0], int[1], word[2] as i64, word[3] as i64),
            S::fsync | S::fdatasync => self.sync_descriptor(int[0]),
            S::sync | S::syncfs => self.sync_disk(),
            S::flock => self.lock_file(int[0], int[1]),
            S::getdents64 => self.read_directory(int[0], word[1], int[2] as u32),
            S::mkdir => self.create_directory(AT_FDCWD, word[0], int[1] as u32),
            S::mkdirat => self.create_directory(int[0], word[1], int[2] as u32),
            S::mknod => self.create_node(AT_FDCWD, word[0], int[1] as u32),
            S::mknodat => self.create_node(int[0], word[1], int[2] as u32),
            S::symlink => self.create_link(word[0], AT_FDCWD, word[1]),
            S::symlinkat => self.create_link(word[0], int[1], word[2]),
            S::rmdir => self.remove_path(AT_FDCWD, word[0], libc::AT_REMOVEDIR),
            S::unlink => self.remove_path(AT_FDCWD, word[0], 0),
            S::unlinkat => self.remove_path(int[0], word[1], int[2]),
            S::rename => self.rename_path((AT_FDCWD, word[0]), (AT_FDCWD, word[1]), 0),
            S::renameat => self.rename_path((int[0], word[1]), (int[2], word[3]), 0),
            S::renameat2 => self.rename_path((int[0], word[1]), (int[2], word[3]), int[4]),
            S::access => self.check_access(AT_FDCWD, word[0], int[1]),
            S::faccessat => self.check_access(int[0], word[1], int[2]),
            S::readlink => self.read_link(AT_FDCWD, word[0], word[1], word[2]),
            S::readlinkat => self.read_link(int[0], word[1], word[2], word[3]),
            S::chdir => self.change_directory(AT_FDCWD, word[0]),
            S::fchdir => self.change_directory(int[0], 0),
            S::inotify_init => self.create_watch_queue(0),
            S::inotify_init1 => self.create_watch_queue(int[0]),
            S::inotify_add_watch => self.add_watch(int[0], word[1], int[2] as u32),
            S::inotify_rm_watch => self.remove_watch(int[0], int[1]),
            S::getcwd => self.get_working_directory(word[0], word[1]),
            _ => self.execute_status_call(call, arguments),
        }
    }

    fn execute_status_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        match call {
            S::stat => self.report_status(AT_FDCWD, word[0], word[1], 0),
            S::lstat => self.report_status(AT_FDCWD, word[0], word[1], AT_SYMLINK_NOFOLLOW),
            S::fstat => self.report_status(int[0], 0, word[1], AT_EMPTY_PATH),
            S::newfstatat => self.report_status(int[0], word[1], word[2], int[3]),
            S::statx => self.report_extended_status(int[0], word[1], int[2], word[4]),
            S::statfs => self.report_file_system(AT_FDCWD, word[0], word[1]),
            S::fstatfs => self.report_file_system(int[0], 0, word[1]),
            S::chmod => self.change_mode(AT_FDCWD, word[0], int[1] as u32),
            S::fchmod => self.change_mode(int[0], 0, int[1] as u32),
            S::fchmodat => self.change_mode(int[0], word[1], int[2] as u32),
            S::chown => self.change_owner(AT_FDCWD, word[0], &word[1..3], 0),
            S::lchown => self.change_owner(AT_FDCWD, word[0], &word[1..3], AT_SYMLINK_NOFOLLOW),
            S::fchown => self.change_owner(int[0], 0, &word[1..3], 0),
            S::fchownat => self.change_owner(int[0], word[1], &word[2..4], int[4]),
            S::utime => self.change_times(AT_FDCWD, word[0], word[1], NANOS_PER_SECOND, 0),
            S::utimes => self.change_times(AT_FDCWD, word[0], word[1], 1_000, 0),
            S::futimesat => self.change_times(int[0], word[1], word[2], 1_000, 0),
            S::utimensat => self.change_times(int[0], word[1], word[2], 1, int[3]),
            // `sync_file_range` makes nothing durable on Linux either.
            S::fadvise64 | S::readahead | S::sync_file_range => self.check_existence(int[0], 0),
            S::setxattr
            | S::lsetxattr
            | S::fsetxattr
            | S::removexattr
            | S::lremovexattr
            | S::fremovexattr
            | S::getxattr
            | S::lgetxattr
            | S::fgetxattr
            | S::listxattr
            | S::llistxattr
            | S::flistxattr => fail_with(libc::EOPNOTSUPP),
            _ => self.execute_memory_call(call, arguments),
        }
    }

    fn execute_memory_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        if matches!(
            call,
            S::mmap | S::munmap | S::mprotect | S::mremap | S::shmdt
        ) {
            // These calls end the tracking of the stores into their range.
            self.kernel.flush_mapped_files(self.context);
        }
        match call {
            S::mmap => self.map_memory(word[0], word[1], int[2], int[3], int[4], word[5]),
            S::munmap => self.unmap_memory(word[0], word[1]),
            S::mprotect => self.protect_memory(word[0], word[1], int[2]),
            S::mremap => self.remap_memory(word[0], word[1], word[2], int[3]),
            S::madvise => self.advise_memory(word[0], word[1], int[2]),
            S::mincore => self.report_resident_pages(word[0], word[1], word[2]),
            S::msync => self.sync_memory(word[0], word[1], int[2]),
            S::brk => self.set_program_break(word[0]),
            S::mlock | S::mlock2 | S::munlock | S::mlockall | S::munlockall => Ok(0),
            S::shmget => self.find_segment(int[0], word[1], int[2]),
            S::shmat => self.attach_segment(int[0], word[1], int[2]),
            S::shmdt => self.detach_segment(word[0]),
            S::shmctl => self.control_segment(int[0], int[1], word[2]),
            _ => self.execute_process_call(call, arguments),
        }
    }

    fn execute_process_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        match call {
            S::clone => self.clone_thread(int[0], word[1], word[2], word[3], word[4]),
            S::fork => self.clone_thread(libc::SIGCHLD, 0, 0, 0, 0),
            S::vfork => self.clone_thread(VFORK_FLAGS, 0, 0, 0, 0),
            S::execve => self.replace_program(word[0], word[1], word[2]),
            S::exit => self.exit_thread(int[0]),
            S::exit_group => self.exit_process(int[0]),
            S::wait4 => self.wait_for_child(int[0], word[1], int[2], word[3]),
            S::waitid => self.wait_for_child_signal(int[0] as u32, int[1], word[2], int[3]),
            S::set_tid_address => {
                self.get_thread().clear_address = word[0];
                Ok(self.thread_id.into())
            }
            S::set_robust_list => {
                self.get_thread().robust_list_address = word[0];
                Ok(0)
            }
            S::gettid => Ok(self.thread_id.into()),
            S::getpid => Ok(self.process_id.into()),
            S::getppid => Ok(self.get_process().parent_id.max(1).into()),
            S::getpgrp => Ok(self.get_process().group_id.into()),
            S::getpgid | S::getsid => Ok(self.find_process(int[0])?.group_id.into()),
            S::setpgid => self.set_process_group(int[0], int[1]).map(|_| 0),
            S::setsid => self.set_process_group(0, 0),
            S::umask => Ok(std::mem::replace(
                &mut self.get_process().umask,
                word[0] & 0o777,
            )),
            S::rt_sigaction => self.exchange_signal_action(int[0], word[1], word[2]),
            S::rt_sigprocmask => self.exchange_signal_mask(int[0], word[1], word[2]),
            S::rt_sigpending => self.report_pending_signals(word[0]),
            S::rt_sigreturn => self.return_from_handler(),
            S::rt_sigsuspend => self.wait_for_handler(word[0]),
            S::rt_sigtimedwait => self.wait_for_signal(word[0], word[1], word[2]),
            S::pause => self.wait_for_handler(0),
            S::sigaltstack => self.exchange_signal_stack(word[0], word[1]),
            S::signalfd => self.open_signal_queue(int[0], word[1], 0),
            S::signalfd4 => self.open_signal_queue(int[0], word[1], int[3]),
            S::kill => self.signal_processes(int[0], int[1]),
            S::tkill => self.signal_thread(int[0] as u32, int[1]),
            S::tgkill => self.signal_thread(int[1] as u32, int[2]),
            _ => self.execute_system_call(call, arguments),
        }
    }

    fn execute_system_call(&mut self, call: S, arguments: Arguments) -> CallResult {
        let Arguments(word, int) = arguments;
        match call {
            S::getrandom => self.generate_entropy(word[0], word[1], int[2]),
            S::uname => self.report_system_name(word[0]),
            S::sysinfo => self.report_system_usage(word[0]),
            S::getrusage => self.report_process_usage(word[1]),
            S::times => self.report_process_times(word[0]),
            S::prctl => self.control_process(int[0], word[1]),
            S::arch_prctl => self.control_processor(int[0], word[1]),
            S::prlimit64 => self.exchange_limit(int[0], int[1] as u32, word[2], word[3]),
            S::getrlimit => self.exchange_limit(0, int[0] as u32, 0, word[1]),
            S::setrlimit => self.exchange_limit(0, int[0] as u32, word[1], 0),
            S::getuid | S::geteuid | S::getgid | S::getegid => Ok(USER_ID.into()),
            S::getresuid | S::getresgid => self.report_integers(&word[..3], USER_ID),
            S::setuid | S::setgid => self.keep_identity(&word[..1]),
            S::setreuid | S::setregid => self.keep_identity(&word[..2]),
            S::setresuid | S::setresgid => self.keep_identity(&word[..3]),
            S::getcpu => self.report_current_processor(word[0], word[1]),
            S::sched_getaffinity => self.report_processors(int[0], word[1], word[2]),
            S::sched_setaffinity => self.set_processors(int[0], word[1], word[2]),
            S::sched_getparam => self.report_static_priority(int[0], word[1]),
            S::sched_setparam => self.set_policy(int[0], None, word[1]),
            S::sched_getscheduler => self.get_policy(int[0]),
            S::sched_setscheduler => self.set_policy(int[0], Some(int[1]), word[2]),
            S::sched_get_priority_min => Ok(get_priority_range(int[0])?[0] as u64),
            S::sched_get_priority_max => Ok(get_priority_range(int[0])?[1] as u64),
            S::getpriority => self.get_priority(int[0] as u32, int[1]),
            S::setpriority => self.set_priority(int[0] as u32, int[1], int[2]),
            S::sched_yield | S::getgroups => Ok(0),
            _ if ABSENT_CALLS.contains(&call) => {
                self.kernel.absent_calls.insert(self.name);
                fail_with(libc::ENOSYS)
            }
            _ => Err(CallError::Unsupported(String::new())),
        }
    }
}
