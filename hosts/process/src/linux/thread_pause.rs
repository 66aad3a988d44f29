//! Pauses a thread at a system call, where a `pause_thread` step of the plan asks for it.

use syncsim_core::plan::{SystemCallKind, SystemCallPoint};
use syscalls::Sysno;

use crate::linux::calls::call::Call;
use crate::linux::kernel::clock::Clock;
use crate::linux::kernel::description::{Object, Peer};
use crate::linux::kernel::loading::Loading;
use crate::linux::kernel::state::TimerOwner;

/// A call at which a thread may be paused.
#[derive(Clone, Copy)]
pub struct PausableCall {
    number: Sysno,
    kind: SystemCallKind,
}

impl Call<'_, '_> {
    /// Describes the call that the thread has begun. Returns `None` if no pause counts it.
    #[cold]
    pub fn classify_call(&mut self) -> Option<PausableCall> {
        use Sysno::*;
        let thread = self.get_thread();
        // Only the first start of a program makes the loader's calls.
        if !matches!(thread.loading, Loading::Finished) {
            return None;
        }
        let registers = thread.state.registers;
        let number = Sysno::new(registers.rax as usize)?;
        let kind = match number {
            read | readv | pread64 | preadv | preadv2 | write | writev | pwrite64 | pwritev
            | pwritev2 | fsync | fdatasync | ftruncate | flock | close | accept | accept4
            | connect | shutdown | sendto | sendmsg | recvfrom | recvmsg => {
                self.classify_descriptor(registers.rdi as i32)?
            }
            open | openat | rename | renameat | renameat2 | unlink | unlinkat | msync => {
                SystemCallKind::Disk
            }
            futex => SystemCallKind::Synchronization,
            clock_gettime | gettimeofday | time => SystemCallKind::Clock,
            _ => SystemCallKind::Other,
        };
        Some(PausableCall { number, kind })
    }

    /// Returns `None` for the driver's socket, which no real app has.
    fn classify_descriptor(&mut self, descriptor: i32) -> Option<SystemCallKind> {
        Some(match &self.find_description(descriptor).ok()?.object {
            Object::DiskFile(_) | Object::Directory(_) => SystemCallKind::Disk,
            Object::Socket(socket) if socket.channel.peer == Peer::Driver => return None,
            Object::Socket(_) => SystemCallKind::Socket,
            Object::Pipe(channel) if channel.peer == Peer::Output => SystemCallKind::Output,
            Object::Pipe(_) | Object::EventCounter { .. } => SystemCallKind::Synchronization,
            _ => SystemCallKind::Other,
        })
    }

    /// Returns true if the thread is paused. It executes the call that it has begun when it continues.
    #[cold]
    pub fn pause_before_call(&mut self) -> bool {
        self.classify_call()
            .is_some_and(|call| self.pause_thread(call, true))
    }

    /// Counts the beginning or the end of `call`. Returns true if the thread is paused there.
    #[cold]
    pub fn pause_thread(&mut self, call: PausableCall, is_before: bool) -> bool {
        let kernel = &mut *self.kernel;
        let thread_id = self.thread_id;
        // The oracles assume that an edit is applied to the state that was read for it. A pause in between
        // would let another thread apply a remote change, which no driver could prevent.
        if kernel.driver_output.is_serving_request()
            || !kernel.runnable_threads.contains(&thread_id)
        {
            return false;
        }
        let point = SystemCallPoint {
            kind: call.kind,
            is_before,
        };
        let Some(duration) = self
            .context
            .take_thread_pause(point, thread_id, call.number.name())
        else {
            return false;
        };
        // The oracles allow for the pause in the simulator's time, which includes suspensions.
        let deadline = kernel.create_deadline(Clock::Boot, duration.as_nanos() as u64, false);
        kernel.set_timer(TimerOwner::Thread(thread_id), "thread_pause", deadline);
        kernel.runnable_threads.retain(|&other| other != thread_id);
        kernel.paused_threads.push(thread_id);
        kernel.paused_step_count = 0;
        true
    }
}
