//! What an embedded runner and its host agree on. A change needs a new `EMBEDDING_VERSION`.

use std::arch::asm;
use std::cell::Cell;
use std::sync::LazyLock;

use crate::native::platform::thread_local::{read_thread_pointer, write_thread_pointer};

/// An embedded runner's first argument. The second is the index of its part.
pub const EMBEDDED_ARGUMENT: &str = "embedded-1";
/// The addresses of each part's region, as offsets. Those of a runner that is alone follow them.
pub const EXECUTABLE_OFFSET: usize = 0x1_0000_0000;
pub const INTERPRETER_OFFSET: usize = 0x2_0000_0000;
/// The initial stack is below it.
pub const CONTROL_BLOCK_OFFSET: usize = 0x3_0000_0000;
const REGION_BYTES: usize = 0x40_0000_0000;
const HWCAP2_FSGSBASE: u64 = 2;

static HAS_FSGSBASE: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: the call only reads the auxiliary vector.
    unsafe { libc::getauxval(libc::AT_HWCAP2) & HWCAP2_FSGSBASE != 0 }
});

pub fn get_region_address(part_index: usize) -> usize {
    (part_index + 1) * REGION_BYTES
}

/// Records the addresses of a part's file as one sample of a hung handler. It runs in a signal handler
/// of the embedded runner, so it may use neither thread-local variables nor a heap.
pub type SampleFunction =
    unsafe extern "C" fn(part_index: usize, addresses: *const u64, count: usize);

#[repr(C)]
pub struct ControlBlock {
    /// Of the side that is suspended. It points to the address at which that side continues.
    pub stack_pointer: Cell<usize>,
    /// Of the same side.
    pub thread_pointer: Cell<usize>,
    pub record_sample: SampleFunction,
    pub part_index: usize,
}

impl ControlBlock {
    /// Suspends this side, and resumes the other with `bytes`. Returns what that passes back.
    ///
    /// # Safety
    ///
    /// The other side must be suspended here, or be about to start. The result is valid until the next
    /// switch.
    #[inline(always)]
    pub unsafe fn switch_side<'a>(&self, bytes: &[u8]) -> &'a [u8] {
        let has_fsgsbase = *HAS_FSGSBASE;
        let thread_pointer = self.thread_pointer.replace(read_thread_pointer());
        let address: *const u8;
        let length: usize;
        // SAFETY: nothing between the two changes uses a thread-local variable. The other side runs the
        // same instructions to come back, and every register that they do not restore is clobbered.
        unsafe {
            match has_fsgsbase {
                true => asm!("wrfsbase {}", in(reg) thread_pointer, options(nostack)),
                false => write_thread_pointer(thread_pointer),
            }
            asm!(
                "push rbp; push rbx; lea rax, [rip + 2f]; push rax",
                "mov rax, [rdi]; mov [rdi], rsp; mov rsp, rax",
                "pop rax; jmp rax",
                "2: pop rbx; pop rbp",
                inout("rdi") self.stack_pointer.as_ptr() => _,
                inout("rsi") bytes.as_ptr() => address,
                inout("rdx") bytes.len() => length,
                out("r12") _, out("r13") _, out("r14") _, out("r15") _,
                clobber_abi("C"),
            );
            std::slice::from_raw_parts(address, length)
        }
    }
}
