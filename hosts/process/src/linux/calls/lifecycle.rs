//! Creating threads and processes, replacing their program, and waiting for their end.

use std::rc::Rc;

use libc::{CLONE_THREAD, CLONE_VFORK, CLONE_VM, ECHILD, ESRCH};

use super::call::Call;
use crate::linux::kernel::error::{CallError, CallResult, check_flags, reject_value, require};
use crate::linux::kernel::exit::create_child_signal;
use crate::linux::kernel::file_tree::Entry;
use crate::linux::kernel::loading::Invocation;
use crate::linux::kernel::process::Process;
use crate::linux::kernel::signal::IGNORING_HANDLER;
use crate::linux::kernel::thread::{Thread, WaitKey};

const THREAD_FLAGS: i32 =
    CLONE_VM | CLONE_THREAD | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND;
const OPTIONAL_FLAGS: i32 = libc::CLONE_SYSVSEM
    | libc::CLONE_SETTLS
    | libc::CLONE_PARENT_SETTID
    | libc::CLONE_CHILD_SETTID
    | libc::CLONE_CHILD_CLEARTID
    | libc::CLONE_DETACHED;
pub const VFORK_FLAGS: i32 = CLONE_VM | CLONE_VFORK | libc::SIGCHLD;
const WAIT_OPTIONS: i32 = libc::WNOHANG | libc::WUNTRACED | libc::WCONTINUED | libc::__WALL;
const MAX_THREAD_COUNT: usize = 4096;

impl Call<'_, '_> {
    /// `clone`.
    pub fn clone_thread(
        &mut self,
        flags: i32,
        stack: u64,
        parent_output: u64,
        child_output: u64,
        fs_base: u64,
    ) -> CallResult {
        // Callers fall back when a kernel has no descriptors for processes.
        require(flags & libc::CLONE_PIDFD == 0, libc::EINVAL)?;
        if self.kernel.threads.len() >= MAX_THREAD_COUNT {
            return Err(CallError::Unsupported(format!(
                "for more than {MAX_THREAD_COUNT} threads"
            )));
        }
        let id = self.kernel.allocate_process_id();
        let parent = self.get_thread();
        let mut child = Thread::new(id, parent.state.clone(), parent.signal_mask);
        child.name = parent.name;
        child.scheduling = parent.scheduling;
        child.scheduling.policy &= !libc::SCHED_RESET_ON_FORK;
        match flags & !OPTIONAL_FLAGS {
            THREAD_FLAGS => child.process_id = self.process_id,
            VFORK_FLAGS | libc::SIGCHLD => {
                child.signal_stack = parent.signal_stack;
                child.interrupted_states = parent.interrupted_states.clone();
                self.copy_process(id, flags & CLONE_VM != 0);
            }
            _ => return reject_value("flags", flags),
        }
        child.state.registers.rax = 0;
        if stack != 0 {
            child.state.registers.rsp = stack;
        }
        if flags & libc::CLONE_SETTLS != 0 {
            child.state.fs_base = fs_base;
        }
        if flags & libc::CLONE_CHILD_CLEARTID != 0 {
            child.clear_address = child_output;
        }
        // Linux ignores an invalid address for either ID.
        if flags & libc::CLONE_CHILD_SETTID != 0 {
            let _ =
                (self.kernel.get_process(child.process_id).memory).write_value(child_output, id);
        }
        if flags & libc::CLONE_PARENT_SETTID != 0 {
            let _ = self.memory.write_value(parent_output, id);
        }
        self.kernel.add_thread(id, child);
        match flags & CLONE_VFORK {
            0 => Ok(id.into()),
            _ => Err(self.block_for_result(WaitKey::Release(id))),
        }
    }

    pub fn exit_thread(&mut self, code: i32) -> CallResult {
        let threads = self.kernel.threads.values();
        if threads
            .filter(|thread| thread.process_id == self.process_id)
            .count()
            == 1
        {
            return self.exit_process(code);
        }
        let address = self.get_thread().clear_address;
        if address != 0 && self.memory.write_value(address, 0_u32).is_ok() {
            self.wake_futex(address, 1, u32::MAX)?;
        }
        self.kernel.remove_thread(self.thread_id);
        self.kernel
            .reparent_children(self.process_id, self.thread_id);
        Err(CallError::NoReturn)
    }

    pub fn exit_process(&mut self, code: i32) -> CallResult {
        (self.kernel).end_process(self.context, self.thread_id, (code & 0xff) << 8);
        Err(CallError::NoReturn)
    }

    /// `execve`.
    pub fn replace_program(&mut self, path: u64, arguments: u64, environment: u64) -> CallResult {
        let path = self.resolve_path(libc::AT_FDCWD, path)?;
        if let Entry::DiskFile(_) = self.find_entry(&path)? {
            return Err(CallError::Unsupported(format!(
                "of {:?}, which is not in the build",
                path.text
            )));
        }
        let invocation = Invocation {
            working_directory: self.get_process().working_directory.clone(),
            path: path.text,
            arguments: self.read_strings(arguments)?,
            environment: self.read_strings(environment)?,
        };
        let process_id = self.process_id;
        let program = self
            .kernel
            .load_program(self.context, process_id, invocation)?;
        self.kernel
            .remove_other_threads(self.context, process_id, Some(self.thread_id));
        (self.kernel).close_descriptors(self.context, process_id, |_, descriptor| {
            descriptor.closes_on_exec
        });
        self.kernel.release_memory(self.context, process_id);
        self.kernel.delete_signal_timers(process_id, 0);
        let process = self.get_process();
        process.executable_path = program.executable_path;
        process.memory = program.memory;
        process
            .signal_actions
            .retain(|_, action| action[0] == IGNORING_HANDLER);
        let previous = self.get_thread();
        let mut thread = program.thread;
        thread.signal_mask = previous.signal_mask;
        thread.scheduling = previous.scheduling;
        thread.pending_signals = std::mem::take(&mut previous.pending_signals);
        self.kernel.remove_thread(self.thread_id);
        self.kernel.add_thread(process_id, thread);
        Err(CallError::NoReturn)
    }

    /// `wait4`.
    pub fn wait_for_child(
        &mut self,
        selector: i32,
        status_output: u64,
        options: i32,
        usage_output: u64,
    ) -> CallResult {
        check_flags(options, WAIT_OPTIONS)?;
        let Some((child_id, status)) = self.take_zombie(selector, options)? else {
            return Ok(0);
        };
        self.memory.write_optional(status_output, status)?;
        self.memory.write_optional(usage_output, [0_u64; 18])?;
        Ok(child_id.into())
    }

    /// `waitid`.
    pub fn wait_for_child_signal(
        &mut self,
        kind: u32,
        id: i32,
        output: u64,
        options: i32,
    ) -> CallResult {
        check_flags(options, WAIT_OPTIONS | libc::WEXITED | libc::WNOWAIT)?;
        let selector = match kind {
            libc::P_ALL => -1,
            libc::P_PID => id,
            libc::P_PIDFD => return Err(CallError::Errno(libc::EINVAL)),
            _ => return reject_value("type", kind),
        };
        let zombie = self.take_zombie(selector, options)?;
        let signal = zombie.map(|(child_id, status)| create_child_signal(child_id, status));
        (self.memory).write_optional(output, signal.map_or([0; 16], |signal| signal.encode()))?;
        Ok(0)
    }

    /// Returns the process `id`, or the caller's for 0.
    pub fn find_process(&mut self, id: i32) -> CallResult<&mut Process> {
        let id = if id == 0 { self.process_id } else { id as u32 };
        self.kernel
            .processes
            .get_mut(&id)
            .ok_or(CallError::Errno(ESRCH))
    }

    /// `setpgid`. It returns the group, as `setsid` does.
    pub fn set_process_group(&mut self, id: i32, group_id: i32) -> CallResult {
        let id = if id == 0 { self.process_id } else { id as u32 };
        let group_id = if group_id == 0 { id } else { group_id as u32 };
        self.find_process(id as i32)?.group_id = group_id;
        Ok(group_id.into())
    }

    fn copy_process(&mut self, child_id: u32, shares_memory: bool) {
        let memory = match shares_memory {
            true => self.memory.clone(),
            false => Rc::new(self.memory.fork()),
        };
        let parent_id = self.process_id;
        let parent_thread_id = self.thread_id;
        let start_time = self.kernel.now;
        let parent = self.get_process();
        let child = Process {
            parent_id,
            parent_thread_id,
            start_time,
            executable_path: parent.executable_path.clone(),
            descriptors: parent.descriptors.clone(),
            umask: parent.umask,
            signal_actions: parent.signal_actions.clone(),
            resource_limits: parent.resource_limits.clone(),
            ..Process::new(memory, parent.group_id, parent.working_directory.clone())
        };
        for descriptor in child.descriptors.iter().flatten() {
            self.kernel
                .get_description(descriptor.description)
                .reference_count += 1;
        }
        self.kernel.processes.insert(child_id, child);
    }

    /// Returns the ID and the wait status of a child that has ended. `selector` is its ID, or -1.
    fn take_zombie(&mut self, selector: i32, options: i32) -> CallResult<Option<(u32, i32)>> {
        if selector == 0 || selector < -1 {
            return Err(CallError::Unsupported("for a process group".into()));
        }
        let own_id = self.process_id;
        let is_selected =
            |id: u32, parent_id| parent_id == own_id && [-1, id as i32].contains(&selector);
        let mut zombies = self.kernel.zombies.iter();
        if let Some((&id, &zombie)) =
            zombies.find(|(id, zombie)| is_selected(**id, zombie.parent_id))
        {
            if options & libc::WNOWAIT == 0 {
                self.kernel.zombies.remove(&id);
            }
            return Ok(Some((id, zombie.status)));
        }
        require(
            (self.kernel.processes.iter()).any(|(&id, process)| is_selected(id, process.parent_id)),
            ECHILD,
        )?;
        match options & libc::WNOHANG {
            0 => Err(self.block([WaitKey::Child(own_id)], true)),
            _ => Ok(None),
        }
    }

    fn read_strings(&self, address: u64) -> CallResult<Vec<Vec<u8>>> {
        let mut strings = Vec::new();
        while let Some(pointer @ 1..) = self
            .memory
            .read_optional(address + 8 * strings.len() as u64)?
        {
            strings.push(self.memory.read_string(pointer)?);
        }
        Ok(strings)
    }
}
