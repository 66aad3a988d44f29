//! Pauses a thread at a system call, where a `pause_thread` step of the plan asks for it.

use syncsim_core::plan::{PausePoint, PausePointKind};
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
    kind: PausePointKind,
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
                PausePointKind::Disk
            }
            futex => PausePointKind::Synchronization,
            clock_gettime | gettimeofday | time => PausePointKind::Clock,
            _ => PausePointKind::Other,
        };
        Some(PausableCall { number, kind })
    }

    /// Returns `None` for the driver's socket, which no real app has.
    fn classify_descriptor(&mut self, descriptor: i32) -> Option<PausePointKind> {
        Some(match &self.find_description(descriptor).ok()?.object {
            Object::DiskFile(_) | Object::Directory(_) => PausePointKind::Disk,
            Object::Socket(socket) if socket.channel.peer == Peer::Driver => return None,
            Object::Socket(_) => PausePointKind::Socket,
            Object::Pipe(channel) if channel.peer == Peer::Output => PausePointKind::Output,
            Object::Pipe(_) | Object::EventCounter { .. } => PausePointKind::Synchronization,
            _ => PausePointKind::Other,
        })
    }

    /// Returns true if the thread is paused. It executes the call that it has begun when it continues.
    #[cold]
    pub fn pause_before_call(&mut self) -> bool {
        self.classify_call()
            .is_some_and(|call| self.pause_at_call(call, true))
    }

    /// Call it once `call` has its result.
    #[cold]
    pub fn pause_after_call(&mut self, call: PausableCall) {
        self.pause_at_call(call, false);
        // The code that follows an input or an output of the engine is the likeliest to update shared state.
        if matches!(call.kind, PausePointKind::Disk | PausePointKind::Socket)
            && self.may_pause_thread()
        {
            self.get_thread().searches_relock = self.context.begin_relock_search();
        }
    }

    fn pause_at_call(&mut self, call: PausableCall, is_before: bool) -> bool {
        let kind = call.kind;
        self.pause_thread(PausePoint { kind, is_before }, call.number.name())
    }

    /// The oracles assume that an edit is applied to the state that was read for it. A pause in between
    /// would let another thread apply a remote change, which no driver could prevent.
    fn may_pause_thread(&self) -> bool {
        !self.kernel.driver_output.is_serving_request()
            && self.kernel.runnable_threads.contains(&self.thread_id)
    }

    /// Counts that the thread has reached `point`, which the trace calls `name`. Returns true if it is paused there.
    pub fn pause_thread(&mut self, point: PausePoint, name: &str) -> bool {
        if !self.may_pause_thread() {
            return false;
        }
        let kernel = &mut *self.kernel;
        let thread_id = self.thread_id;
        let Some(duration) = self.context.take_thread_pause(point, thread_id, name) else {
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
