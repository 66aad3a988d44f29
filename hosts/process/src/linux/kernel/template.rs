//! Runs the dynamic loader only at the first start of a program in an execution.
//!
//! A fork of that address space is kept as a template once the loader has relocated everything, before any
//! constructor runs. Later starts with the same `execve` arguments fork the template, and get their own thread
//! ID and `AT_RANDOM` bytes. They take as many scheduler steps as the first.

use std::rc::Rc;

use syncsim_core::engine::Context;
use syncsim_core::engine::overlay::get_parent;
use syscalls::Sysno as S;

use super::file_tree::is_on_disk;
use super::loader::LoadedProgram;
use super::loading::{ENTROPY_BYTES, Invocation, Loading, Recording, Template};
use super::state::Kernel;
use super::thread::Thread;
use crate::linux::machine::registers::Registers;
use crate::manifest::normalize_path;

/// Each template is a real process.
const MAX_TEMPLATE_COUNT: usize = 16;

impl Kernel {
    /// Returns `None` if no template has `invocation`, or if this node's disk could change what is loaded.
    pub(super) fn fork_template(
        &mut self,
        context: &Context<'_>,
        process_id: u32,
        invocation: &Invocation,
    ) -> Option<LoadedProgram> {
        let template = (self.settings.templates.borrow().iter())
            .find(|template| template.recording.invocation == *invocation)
            .cloned()?;
        let recording = &template.recording;
        let is_absent = |path: &String| context.get_path_metadata(path).is_err();
        recording.absent_paths.iter().all(is_absent).then_some(())?;
        let memory = template.memory.fork();
        let entropy = self.generate_entropy(ENTROPY_BYTES);
        (memory.write_bytes(recording.entropy_address, &entropy))
            .and(memory.write_value(template.clear_address, process_id))
            .ok()?;
        Some(LoadedProgram {
            executable_path: template.executable_path.clone(),
            memory: Rc::new(memory),
            thread: Thread {
                clear_address: template.clear_address,
                robust_list_address: template.robust_list_address,
                loading: Loading::Skipping(recording.step_count),
                ..Thread::new(process_id, template.state.clone(), 0)
            },
        })
    }

    /// Call it when a thread that is `Loading::Recording` has returned from the system call `number`.
    #[cold]
    pub fn record_loader_call(&mut self, context: &Context<'_>, thread_id: u32, number: u64) {
        let thread = self.get_thread(thread_id);
        let Registers {
            rax, rdi, rsi, r10, ..
        } = thread.state.registers;
        let Loading::Recording(mut recording) =
            std::mem::replace(&mut thread.loading, Loading::Finished)
        else {
            return;
        };
        let has_succeeded = rax as i64 >= 0;
        let mut record_path = |address| {
            (self.record_path(context, thread_id, address, has_succeeded, &mut recording)).is_some()
        };
        let call = S::new(number as usize);
        let is_independent = match call {
            Some(S::access | S::open | S::readlink | S::stat) => record_path(rdi),
            Some(S::newfstatat | S::openat | S::readlinkat) => record_path(rsi),
            Some(S::mmap) => r10 as i32 & libc::MAP_SHARED == 0,
            // Of the result of `uname`, the loader reads only the kernel's version.
            Some(
                S::arch_prctl
                | S::brk
                | S::close
                | S::fstat
                | S::getcwd
                | S::mprotect
                | S::munmap
                | S::pread64
                | S::read
                | S::rseq
                | S::set_robust_list
                | S::set_tid_address
                | S::uname,
            ) => true,
            _ => false,
        };
        match call {
            _ if !is_independent => return,
            Some(S::open | S::openat) if has_succeeded => recording.open_file_count += 1,
            Some(S::close) => recording.open_file_count -= 1,
            Some(S::mprotect) if recording.loader_range.contains(&rdi) => {
                return self.add_template(thread_id, *recording);
            }
            _ => {}
        }
        self.get_thread(thread_id).loading = Loading::Recording(recording);
    }

    /// Returns `None` if a call with the path at `address` can have another result on another node.
    fn record_path(
        &self,
        context: &Context<'_>,
        process_id: u32,
        address: u64,
        has_succeeded: bool,
        recording: &mut Recording,
    ) -> Option<()> {
        let process = &self.processes[&process_id];
        let text = String::from_utf8(process.memory.read_string(address).ok()?).ok()?;
        let path = normalize_path(&process.working_directory, &text);
        let is_in_build = |path: &str| self.settings.image.find_entry(path).is_some();
        if text.is_empty() || path == "/proc/self/exe" || is_in_build(&path) {
            return Some(());
        } else if is_on_disk(&path) {
            let mut ancestor = path.as_str();
            while !is_in_build(get_parent(ancestor)) {
                ancestor = get_parent(ancestor);
            }
            context.get_path_metadata(ancestor).err()?;
            if !recording.absent_paths.iter().any(|other| other == ancestor) {
                recording.absent_paths.push(ancestor.into());
            }
        }
        (!has_succeeded).then_some(())
    }

    fn add_template(&self, process_id: u32, recording: Recording) {
        let (thread, process) = (&self.threads[&process_id], &self.processes[&process_id]);
        let mut templates = self.settings.templates.borrow_mut();
        // glibc stores the thread's ID at the address that it passes to `set_tid_address`. musl does not.
        if templates.len() < MAX_TEMPLATE_COUNT
            && recording.open_file_count == 0
            && process.memory.read_value(thread.clear_address).ok() == Some(process_id)
            && !(templates.iter()).any(|other| other.recording.invocation == recording.invocation)
        {
            templates.push(Rc::new(Template {
                recording,
                executable_path: process.executable_path.clone(),
                memory: process.memory.fork(),
                state: thread.state.clone(),
                clear_address: thread.clear_address,
                robust_list_address: thread.robust_list_address,
            }));
        }
    }
}
