//! The end of a process.

use std::rc::Rc;

use syncsim_core::engine::Context;

use super::process::Zombie;
use super::signal::IGNORING_HANDLER;
use super::state::{Ending, Kernel, TimerOwner};
use super::thread::{Signal, WaitKey};
use crate::linux::backtrace::capture_backtrace;

/// The signals of faults and of `abort`.
const CRASH_SIGNALS: [i32; 7] = [
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGSEGV,
    libc::SIGSYS,
    libc::SIGTRAP,
];

/// Returns the `SIGCHLD` for a child that has ended with the wait status `status`.
pub fn create_child_signal(process_id: u32, status: i32) -> Signal {
    let (code, status) = match libc::WIFSIGNALED(status) {
        true => (libc::CLD_KILLED, libc::WTERMSIG(status)),
        false => (libc::CLD_EXITED, libc::WEXITSTATUS(status)),
    };
    Signal {
        status: status.into(),
        ..Signal::from_process(libc::SIGCHLD, code, process_id)
    }
}

impl Kernel {
    /// Ends the process of `thread_id` with `signal`. That is a crash if the signal is one of a fault or of
    /// `abort`, unless another process has sent it.
    pub fn kill_process(&mut self, context: &mut Context<'_>, thread_id: u32, signal: Signal) {
        let process_id = self.threads[&thread_id].process_id;
        let is_sent = [libc::SI_USER, libc::SI_TKILL].contains(&signal.code);
        let is_crash = CRASH_SIGNALS.contains(&signal.number)
            && (!is_sent || signal.source as u32 == process_id);
        if is_crash && process_id != self.main_process_id && self.child_crash.is_none() {
            self.child_crash = Some(self.capture_ending(thread_id, signal.number));
        }
        self.end_process(context, thread_id, signal.number);
    }

    fn capture_ending(&self, thread_id: u32, status: i32) -> Ending {
        let thread = &self.threads[&thread_id];
        let memory = &self.processes[&thread.process_id].memory;
        let backtrace = match libc::WIFSIGNALED(status) {
            true => capture_backtrace(memory, &thread.state.registers),
            false => Vec::new(),
        };
        Ending { status, backtrace }
    }

    /// Ends the process of `thread_id` with a wait status. The main process ends the whole node.
    pub fn end_process(&mut self, context: &mut Context<'_>, thread_id: u32, status: i32) {
        let process_id = self.threads[&thread_id].process_id;
        if process_id == self.main_process_id {
            self.ending = Some(self.capture_ending(thread_id, status));
            return;
        }
        self.remove_other_threads(context, process_id, None);
        self.delete_signal_timers(process_id, i32::MIN);
        self.close_descriptors(context, process_id, |_, _| true);
        self.release_memory(context, process_id);
        let process = self.processes.remove(&process_id).expect("it ends once");
        self.zombies
            .retain(|_, zombie| zombie.parent_id != process_id);
        let children = (self.processes.iter()).filter(|(_, child)| child.parent_id == process_id);
        for child_id in Vec::from_iter(children.map(|(&id, _)| id)) {
            self.get_process(child_id).parent_id = 0;
            self.send_parent_death_signal(child_id, process_id);
        }
        let parent_id = process.parent_id;
        if let Some(parent) = self.processes.get(&parent_id) {
            let [handler, flags, ..] = parent.get_signal_action(libc::SIGCHLD);
            if handler != IGNORING_HANDLER && flags & libc::SA_NOCLDWAIT as u64 == 0 {
                self.zombies.insert(
                    process_id,
                    Zombie {
                        parent_id,
                        start_time: process.start_time,
                        status,
                    },
                );
            }
            self.wake_waiters(WaitKey::Child(parent_id), None);
            self.signal_process(parent_id, create_child_signal(process_id, status));
        }
    }

    /// Gives the children of a thread that has exited to another thread of its process, which counts as their parent's death.
    pub fn reparent_children(&mut self, process_id: u32, thread_id: u32) {
        let survivor = (self.threads.iter()).find(|(_, thread)| thread.process_id == process_id);
        let survivor_id = survivor.map_or(0, |(&id, _)| id);
        let children = (self.processes.iter()).filter(|(_, child)| {
            (child.parent_id, child.parent_thread_id) == (process_id, thread_id)
        });
        for child_id in Vec::from_iter(children.map(|(&id, _)| id)) {
            self.get_process(child_id).parent_thread_id = survivor_id;
            self.send_parent_death_signal(child_id, process_id);
        }
    }

    fn send_parent_death_signal(&mut self, child_id: u32, parent_id: u32) {
        if let number @ 1.. = self.get_process(child_id).parent_death_signal {
            self.signal_process(
                child_id,
                Signal::from_process(number, libc::SI_USER, parent_id),
            );
        }
    }

    /// Ends the threads of a process, except `survivor`.
    pub fn remove_other_threads(
        &mut self,
        context: &mut Context<'_>,
        process_id: u32,
        survivor: Option<u32>,
    ) {
        let threads = self.threads.iter();
        let threads = threads
            .filter(|&(&id, thread)| thread.process_id == process_id && Some(id) != survivor);
        for thread_id in Vec::from_iter(threads.map(|(&id, _)| id)) {
            self.release_held_descriptions(context, thread_id);
            self.remove_thread(thread_id);
        }
    }

    pub fn remove_thread(&mut self, thread_id: u32) {
        // Linux also ignores a robust list that has an invalid address.
        let _ = self.release_robust_futexes(thread_id);
        self.set_wait_keys(thread_id, []);
        self.threads.remove(&thread_id);
        self.runnable_threads.retain(|&other| other != thread_id);
        self.paused_threads.retain(|&other| other != thread_id);
        self.cancel_timer(TimerOwner::Thread(thread_id));
        self.wake_waiters(WaitKey::ThreadExit(thread_id), None);
    }

    /// Call it before a process gives up its address space.
    pub fn release_memory(&mut self, context: &mut Context<'_>, process_id: u32) {
        self.flush_mapped_files(context);
        let memory = Rc::clone(&self.get_process(process_id).memory);
        let regions = Vec::from_iter(memory.get_regions().list_regions().cloned());
        self.release_regions(context, regions);
        self.wake_waiters(WaitKey::Release(process_id), Some(process_id.into()));
    }
}
