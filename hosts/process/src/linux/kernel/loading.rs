//! The state of a program's start, as `loader` begins it and `template` records it.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use crate::linux::machine::address_space::AddressSpace;
use crate::linux::machine::cpu::ThreadState;

/// The number of bytes at `AT_RANDOM`.
pub const ENTROPY_BYTES: usize = 16;

/// The arguments of `execve`.
#[derive(Clone, PartialEq, Eq)]
pub struct Invocation {
    pub working_directory: String,
    /// An absolute path.
    pub path: String,
    pub arguments: Vec<Vec<u8>>,
    pub environment: Vec<Vec<u8>>,
}

/// The templates of one build's programs.
pub type Templates = RefCell<Vec<Rc<Template>>>;

pub struct Template {
    pub recording: Recording,
    pub executable_path: String,
    pub memory: AddressSpace,
    pub state: Box<ThreadState>,
    /// Where libc keeps the thread's ID.
    pub clear_address: u64,
    pub robust_list_address: u64,
}

/// The progress of a thread in the dynamic loader.
pub enum Loading {
    Finished,
    Recording(Box<Recording>),
    /// The thread comes from a template, and does nothing in this many further steps.
    Skipping(u32),
}

/// A first start, in which nothing has yet depended on the node.
pub struct Recording {
    pub invocation: Invocation,
    /// The addresses of the dynamic loader. Its last step is an `mprotect` of its own relocated data.
    pub loader_range: Range<u64>,
    /// The value of `AT_RANDOM`.
    pub entropy_address: u64,
    pub step_count: u32,
    pub open_file_count: i32,
    /// The paths of the disk at which the loader has looked for a library without finding an entry.
    pub absent_paths: Vec<String>,
}

impl Loading {
    /// Counts a scheduler step. Returns true if the thread must not run in it.
    #[inline]
    pub fn skip_step(&mut self) -> bool {
        match self {
            Self::Finished => {}
            Self::Recording(recording) => recording.step_count += 1,
            Self::Skipping(0) => *self = Self::Finished,
            Self::Skipping(step_count) => *step_count -= 1,
        }
        matches!(self, Self::Skipping(_))
    }
}
