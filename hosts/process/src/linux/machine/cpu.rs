//! Runs a guest thread's instructions until its next system call or fault.

use std::arch::x86_64::__cpuid_count;
use std::arch::{asm, naked_asm};
use std::ffi::c_void;
use std::io;
use std::mem::offset_of;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64};

use super::faulting::execute_host_instruction;
use super::platform::{GUEST_ADDRESS_LIMIT, install_handler};
use super::registers::Registers;

/// Makes a guest that is running return to the simulator.
pub(super) const INTERRUPT_SIGNAL: i32 = libc::SIGUSR2;
const FAULT_SIGNALS: [i32; 6] = [
    libc::SIGSYS,
    libc::SIGSEGV,
    libc::SIGBUS,
    libc::SIGILL,
    libc::SIGFPE,
    libc::SIGTRAP,
];
/// The x87, SSE, AVX and AVX-512 registers. The simulator's own `memcpy` changes the last too.
const VECTOR_COMPONENTS: u32 = 0xe7;
/// Enough for those components in the standard format of `xsave`, and so in that of `xsavec`.
const VECTOR_STATE_BYTES: usize = 2688;
const X87_COMPONENT: u8 = 1;
const SSE_COMPONENT: u32 = 2;
/// The control, status and tag words of an x87 unit that holds no value.
const INITIAL_X87_BYTES: [u8; 5] = [0x7f, 0x03, 0, 0, 0];
const MXCSR_OFFSET: usize = 24;
/// All floating-point exceptions are masked.
const INITIAL_MXCSR: u32 = 0x1f80;
const SSE_REGISTERS_OFFSET: usize = 160;
/// Where the state says which components differ from their initial values.
const USED_COMPONENTS_OFFSET: usize = 512;
/// Where the state says which format it has.
const FORMAT_OFFSET: usize = 520;
/// With room for the x87 and SSE registers, which `leave_guest` may store without `xsavec`.
const COMPACTED_FORMAT: u64 = 1 << 63 | 3;
/// Selects `xsave` on any processor, so that a test can compare its trace hashes with those of `xsavec`.
/// It gains nothing else, because each call then saves all vector registers (journal/bug-process-debug-mode-is-silent.md).
const FORCE_XSAVE_VARIABLE: &str = "SYNCSIM_FORCE_XSAVE";
const HWCAP2_FSGSBASE: u64 = 2;
/// The interrupt flag, and the bit that is always set.
pub const INITIAL_FLAGS: u64 = 0x202;

/// Makes the processor trap after each instruction.
const TRAP_FLAG: u64 = 0x100;
/// The processor sets it in the saved flags of some interruptions. No instruction can read it.
const RESUME_FLAG: u64 = 0x1_0000;
const PUSH_FLAGS_OPCODE: u8 = 0x9c;

/// Asserts the offset that the assembly below uses for each register, which is also Linux's.
macro_rules! assert_register_offsets {
    ($($field:ident: $offset:literal = $index:ident),*) => {
        const _: () = {$(
            assert!(offset_of!(ThreadState, registers.$field) == $offset);
            assert!(libc::$index as usize * size_of::<libc::greg_t>() == $offset);
        )*};
    };
}

assert_register_offsets! {
    r8: 0 = REG_R8, r9: 8 = REG_R9, r10: 16 = REG_R10, r11: 24 = REG_R11, r12: 32 = REG_R12,
    r13: 40 = REG_R13, r14: 48 = REG_R14, r15: 56 = REG_R15, rdi: 64 = REG_RDI, rsi: 72 = REG_RSI,
    rbp: 80 = REG_RBP, rbx: 88 = REG_RBX, rdx: 96 = REG_RDX, rax: 104 = REG_RAX, rcx: 112 = REG_RCX,
    rsp: 120 = REG_RSP, rip: 128 = REG_RIP, flags: 136 = REG_EFL
}

// SAFETY: the type consists of integers of one size.
unsafe impl bytemuck::Zeroable for Registers {}
// SAFETY: as above.
unsafe impl bytemuck::Pod for Registers {}

/// All that the processor holds for one thread.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct ThreadState {
    pub registers: Registers,
    /// The address of the thread's local storage.
    pub fs_base: u64,
    /// The signal that stopped the thread with its code and address, or zeros for a patched call.
    exit: [u64; 3],
    vector_state: VectorState,
}

#[derive(Clone)]
#[repr(C, align(64))]
struct VectorState([u8; VECTOR_STATE_BYTES]);

/// Why a thread has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// `rip` is after the `syscall` instruction.
    SystemCall,
    /// `rip` is at the instruction that caused `signal`.
    Fault {
        signal: i32,
        code: i32,
        address: u64,
    },
    /// The monitor has interrupted it.
    Interrupt,
}

type StepObserver<'a> = &'a mut dyn FnMut(&Registers) -> bool;

/// The state of the thread that is running, or null while the simulator is.
static RUNNING_THREAD: AtomicPtr<ThreadState> = AtomicPtr::new(std::ptr::null_mut());
/// The observer of `run_steps`, or null outside of it.
static STEP_OBSERVER: AtomicPtr<StepObserver<'static>> = AtomicPtr::new(std::ptr::null_mut());
/// The monitor's ticks since a guest last stopped by itself.
pub(super) static BUSY_TICK_COUNT: AtomicU64 = AtomicU64::new(0);
/// Whether the processor has `xsavec`, and the `xgetbv` that tells which components are in use. Intel's
/// before Skylake and QEMU's lack one or both.
static USES_XSAVEC: AtomicBool = AtomicBool::new(false);
static HOST_STACK_POINTER: AtomicU64 = AtomicU64::new(0);
static HOST_FS_BASE: AtomicU64 = AtomicU64::new(0);
static RESUME_ADDRESS: AtomicU64 = AtomicU64::new(0);
/// The runner's own handlers of `FAULT_SIGNALS`.
static HOST_HANDLERS: OnceLock<[usize; FAULT_SIGNALS.len()]> = OnceLock::new();

impl ThreadState {
    /// Returns the state of a thread that starts at `rip` with the stack `rsp`.
    pub fn new(rip: u64, rsp: u64) -> Box<Self> {
        let mut state = Box::new(Self {
            registers: Registers {
                rip,
                rsp,
                flags: INITIAL_FLAGS,
                ..Registers::default()
            },
            fs_base: 0,
            exit: [0; 3],
            vector_state: VectorState([0; VECTOR_STATE_BYTES]),
        });
        state.reset_vector_state();
        state
    }

    /// Sets the vector registers to their initial values.
    pub fn reset_vector_state(&mut self) {
        let bytes = &mut self.vector_state.0;
        bytes.fill(0);
        if USES_XSAVEC.load(Relaxed) {
            bytes[FORMAT_OFFSET..][..8].copy_from_slice(&COMPACTED_FORMAT.to_le_bytes());
        } else {
            // In the standard format, `xrstor` loads this register even if no component is in use.
            bytes[MXCSR_OFFSET..][..4].copy_from_slice(&INITIAL_MXCSR.to_le_bytes());
        }
    }

    /// Returns true if the thread last stopped at a system call whose site was not patched.
    #[inline]
    pub(super) fn is_trapped(&self) -> bool {
        self.exit[0] == libc::SIGSYS as u64
    }

    pub(super) fn has_equal_vectors(&self, other: &Self) -> bool {
        self.vector_state.0 == other.vector_state.0
    }

    /// Like `run`, but it returns `Exit::Interrupt` after the first instruction for which `should_continue`
    /// is false. That runs in a signal handler, so it must not allocate or use thread-local storage.
    pub(super) fn run_steps(
        &mut self,
        mut should_continue: impl FnMut(&Registers) -> bool,
    ) -> Exit {
        let mut previous_registers = None;
        let mut observer: StepObserver<'_> = &mut |registers| {
            // The first trap follows the jump to the guest.
            let Some(previous) = previous_registers.replace(*registers) else {
                return true;
            };
            hide_trap_flag(&previous, registers);
            should_continue(registers)
        };
        STEP_OBSERVER.store((&raw mut observer).cast(), Relaxed);
        self.registers.flags |= TRAP_FLAG;
        let exit = self.run();
        STEP_OBSERVER.store(std::ptr::null_mut(), Relaxed);
        self.registers.flags &= !TRAP_FLAG;
        if exit == Exit::SystemCall {
            self.registers.r11 &= !TRAP_FLAG;
        }
        exit
    }

    /// Runs the thread in the active process, which must be that of its address space.
    ///
    /// No `call` or `ret` may lie between this function and the scheduler's loop. The processor would
    /// mispredict the next returns of both the guest and the simulator.
    #[inline(always)]
    pub(super) fn run(&mut self) -> Exit {
        self.exit = [0; 3];
        // SAFETY: the guest's code reaches the simulator only through `leave_guest`, which restores
        // all that the C ABI requires. Its addresses are far from the simulator's.
        unsafe {
            asm!(
                "lea rax, [rip + 2f]; push rax; jmp {enter_guest}; 2:",
                enter_guest = sym enter_guest,
                in("rdi") std::ptr::from_mut(self),
                clobber_abi("C"),
            );
        }
        let bytes = &mut self.vector_state.0;
        // A signal marks the x87 unit as used, which would make all later calls take the slow path.
        if bytes[USED_COMPONENTS_OFFSET] & X87_COMPONENT != 0
            && bytes.starts_with(&INITIAL_X87_BYTES)
        {
            bytes[USED_COMPONENTS_OFFSET] &= !X87_COMPONENT;
        }
        let [signal, code, address] = self.exit;
        if signal as i32 != INTERRUPT_SIGNAL {
            BUSY_TICK_COUNT.store(0, Relaxed);
        }
        match signal as i32 {
            0 | libc::SIGSYS => Exit::SystemCall,
            INTERRUPT_SIGNAL => Exit::Interrupt,
            signal => Exit::Fault {
                signal,
                code: code as i32,
                address,
            },
        }
    }
}

/// Returns the name of a feature that the host needs, and that this processor or kernel lacks.
pub fn find_missing_feature() -> Option<&'static str> {
    // SAFETY: the call only reads the auxiliary vector.
    let capabilities = unsafe { libc::getauxval(libc::AT_HWCAP2) };
    let features = [
        ("fsgsbase", capabilities & HWCAP2_FSGSBASE != 0),
        ("xsave", is_x86_feature_detected!("xsave")),
        ("avx2", is_x86_feature_detected!("avx2")),
        ("bmi2", is_x86_feature_detected!("bmi2")),
        ("fma", is_x86_feature_detected!("fma")),
        ("aes", is_x86_feature_detected!("aes")),
    ];
    let missing = features.iter().find(|(_, is_present)| !is_present);
    missing.map(|(name, _)| *name)
}

/// Returns the address to which a patched call site jumps, with its return address in `rcx`.
pub(super) fn get_call_entry() -> u64 {
    enter_from_call_site as *const () as u64
}

/// Call it before the first `ThreadState` is created.
pub(super) fn select_vector_format() {
    let has_xgetbv1 = __cpuid_count(0xd, 1).eax & 4 != 0;
    let uses_xsavec = is_x86_feature_detected!("xsavec")
        && has_xgetbv1
        && std::env::var_os(FORCE_XSAVE_VARIABLE).is_none();
    USES_XSAVEC.store(uses_xsavec, Relaxed);
}

pub(super) fn install_guest_handlers() -> io::Result<()> {
    let handler = handle_signal as *const () as usize;
    let mut host_handlers = [0; FAULT_SIGNALS.len()];
    // SAFETY: the handler takes three arguments, and uses no thread-local storage.
    unsafe {
        for (signal, host_handler) in FAULT_SIGNALS.into_iter().zip(&mut host_handlers) {
            let flags = libc::SA_SIGINFO | libc::SA_NODEFER;
            *host_handler = install_handler(signal, handler, flags)?.sa_sigaction;
        }
        install_handler(INTERRUPT_SIGNAL, handler, libc::SA_SIGINFO)?;
    }
    HOST_HANDLERS.get_or_init(|| host_handlers);
    Ok(())
}

/// Clears `TRAP_FLAG` on the guest's stack, if the instruction between the two states was `pushf`.
fn hide_trap_flag(previous: &Registers, current: &Registers) {
    let opcode = std::ptr::with_exposed_provenance::<u8>(previous.rip as usize);
    let flags = std::ptr::with_exposed_provenance_mut::<u64>(current.rsp as usize);
    // SAFETY: the guest has just executed `opcode`, and `pushf` has then written `flags`.
    unsafe {
        if current.rsp == previous.rsp.wrapping_sub(8) && *opcode == PUSH_FLAGS_OPCODE {
            flags.write_unaligned(flags.read_unaligned() & !TRAP_FLAG);
        }
    }
}

/// Handles a trap of `run_steps`. Returns true if the thread goes on.
fn observe_step(registers: &mut Registers, observer: &mut StepObserver<'_>) -> bool {
    if registers.rip == get_call_entry() {
        registers.flags &= !TRAP_FLAG;
    } else if registers.rip < GUEST_ADDRESS_LIMIT {
        registers.flags &= !(TRAP_FLAG | RESUME_FLAG);
        if !observer(registers) {
            return false;
        }
        registers.flags |= TRAP_FLAG;
    }
    true
}

/// Records why the guest has stopped, and makes the signal return to `leave_guest`.
extern "C" fn handle_signal(mut signal: i32, details: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `ucontext_t`, whose registers begin with those of `Registers`.
    let registers = unsafe {
        let context = context.cast::<libc::ucontext_t>();
        &mut *(&raw mut (*context).uc_mcontext.gregs).cast::<Registers>()
    };
    // SAFETY: `run_steps` owns the observer, and does not use it while the guest runs.
    let observer = unsafe { STEP_OBSERVER.load(Relaxed).as_mut() };
    if signal == INTERRUPT_SIGNAL {
        if registers.rip >= GUEST_ADDRESS_LIMIT || observer.is_some() {
            return;
        }
        registers.flags &= !RESUME_FLAG;
    }
    // SAFETY: the kernel passes a valid `siginfo_t`, whose address is a plain integer.
    let (code, address) = unsafe { ((*details).si_code, (*details).si_addr().addr()) };
    if (signal, code) == (libc::SIGSEGV, libc::SI_KERNEL)
        && RUNNING_THREAD.load(Relaxed).is_null()
        && execute_host_instruction(registers)
    {
        return;
    }
    // SAFETY: `enter_guest` holds the only reference to the state, and does not use it now.
    let Some(state) = (unsafe { RUNNING_THREAD.load(Relaxed).as_mut() }) else {
        return call_host_handler(signal, details, context);
    };
    if let Some(observer) = observer.filter(|_| (signal, code) == (libc::SIGTRAP, libc::TRAP_TRACE))
    {
        if observe_step(registers, observer) {
            return;
        }
        signal = INTERRUPT_SIGNAL;
    }
    state.registers = *registers;
    state.exit = [signal as u64, code as u64, address as u64];
    registers.r11 = std::ptr::from_mut(state).expose_provenance() as u64;
    registers.rip = leave_guest as *const () as u64;
    registers.flags = INITIAL_FLAGS;
}

fn call_host_handler(signal: i32, details: *mut libc::siginfo_t, context: *mut c_void) {
    type Handler = extern "C" fn(i32, *mut libc::siginfo_t, *mut c_void);
    let index = FAULT_SIGNALS.iter().position(|&other| other == signal);
    if let (Some(index), Some(handlers)) = (index, HOST_HANDLERS.get()) {
        // SAFETY: a runner has handlers of this type for all of these signals.
        let handler = unsafe { std::mem::transmute::<usize, Handler>(handlers[index]) };
        handler(signal, details, context);
    }
}

/// `xrstor` and `xsavec` cost as much as a whole simple call. So while only the SSE registers are in use, as
/// `xgetbv` reports, this function and `leave_guest` move them individually.
#[unsafe(naked)]
unsafe extern "C" fn enter_guest(state: &mut ThreadState) {
    naked_asm!(
        "push rbp; push rbx; push r12; push r13; push r14; push r15",
        "mov [rip + {stack_pointer}], rsp",
        "rdfsbase rax; mov [rip + {host_fs_base}], rax",
        "cmp dword ptr [rdi + {vector_state} + {used_components}], {sse}; jne 2f",
        "cmp byte ptr [rip + {uses_xsavec}], 0; je 2f",
        "mov ecx, 1; xgetbv; test eax, {components} - {sse}; jnz 2f",
        ".irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        r"movaps xmm\index, [rdi + {vector_state} + {sse_registers} + 16 * \index]",
        ".endr",
        "ldmxcsr [rdi + {vector_state} + {mxcsr}]; jmp 3f",
        "2: mov eax, {components}; xor edx, edx; xrstor64 [rdi + {vector_state}]",
        "3:",
        "mov rax, [rdi + {fs_base}]; wrfsbase rax",
        "mov [rip + {running}], rdi",
        "mov rax, [rdi + 128]; mov [rip + {resume_address}], rax",
        "push qword ptr [rdi + 136]; popfq",
        "mov r8, [rdi]; mov r9, [rdi + 8]; mov r10, [rdi + 16]; mov r11, [rdi + 24]",
        "mov r12, [rdi + 32]; mov r13, [rdi + 40]; mov r14, [rdi + 48]; mov r15, [rdi + 56]",
        "mov rsi, [rdi + 72]; mov rbp, [rdi + 80]; mov rbx, [rdi + 88]; mov rdx, [rdi + 96]",
        "mov rax, [rdi + 104]; mov rcx, [rdi + 112]; mov rsp, [rdi + 120]; mov rdi, [rdi + 64]",
        "jmp [rip + {resume_address}]",
        stack_pointer = sym HOST_STACK_POINTER,
        host_fs_base = sym HOST_FS_BASE,
        running = sym RUNNING_THREAD,
        resume_address = sym RESUME_ADDRESS,
        uses_xsavec = sym USES_XSAVEC,
        components = const VECTOR_COMPONENTS,
        vector_state = const offset_of!(ThreadState, vector_state),
        sse = const SSE_COMPONENT,
        mxcsr = const MXCSR_OFFSET,
        sse_registers = const SSE_REGISTERS_OFFSET,
        used_components = const USED_COMPONENTS_OFFSET,
        fs_base = const offset_of!(ThreadState, fs_base),
    )
}

/// Saves the registers as `syscall` leaves them. It does not write the guest's stack, which may be
/// full or have live data below its top.
#[unsafe(naked)]
unsafe extern "C" fn enter_from_call_site() {
    naked_asm!(
        "mov r11, [rip + {running}]",
        "mov [r11], r8; mov [r11 + 8], r9; mov [r11 + 16], r10",
        "mov [r11 + 32], r12; mov [r11 + 40], r13; mov [r11 + 48], r14; mov [r11 + 56], r15",
        "mov [r11 + 64], rdi; mov [r11 + 72], rsi; mov [r11 + 80], rbp; mov [r11 + 88], rbx",
        "mov [r11 + 96], rdx; mov [r11 + 104], rax; mov [r11 + 112], rcx; mov [r11 + 120], rsp",
        "mov [r11 + 128], rcx",
        "mov rsp, [rip + {stack_pointer}]",
        "pushfq; pop rax; mov [r11 + 136], rax; mov [r11 + 24], rax; cld",
        "jmp {leave_guest}",
        running = sym RUNNING_THREAD,
        stack_pointer = sym HOST_STACK_POINTER,
        leave_guest = sym leave_guest,
    )
}

/// Returns from `enter_guest`. `r11` holds the state, whose general registers have been saved.
#[unsafe(naked)]
unsafe extern "C" fn leave_guest() {
    naked_asm!(
        "mov qword ptr [rip + {running}], 0",
        "cmp byte ptr [rip + {uses_xsavec}], 0; je 4f",
        "mov ecx, 1; xgetbv; test eax, {components} - {sse}; jnz 2f",
        ".irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        r"movaps [r11 + {vector_state} + {sse_registers} + 16 * \index], xmm\index",
        ".endr",
        "stmxcsr [r11 + {vector_state} + {mxcsr}]",
        "mov dword ptr [r11 + {vector_state} + {used_components}], {sse}; jmp 3f",
        "4: mov eax, {components}; xor edx, edx; xsave64 [r11 + {vector_state}]",
        "vzeroupper; jmp 3f",
        "2: mov eax, {components}; xor edx, edx; xsavec64 [r11 + {vector_state}]",
        "vzeroupper",
        "3:",
        "mov rax, [rip + {host_fs_base}]; wrfsbase rax",
        "mov rsp, [rip + {stack_pointer}]",
        "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
        "pop rax; jmp rax",
        running = sym RUNNING_THREAD,
        uses_xsavec = sym USES_XSAVEC,
        stack_pointer = sym HOST_STACK_POINTER,
        host_fs_base = sym HOST_FS_BASE,
        components = const VECTOR_COMPONENTS,
        vector_state = const offset_of!(ThreadState, vector_state),
        sse = const SSE_COMPONENT,
        mxcsr = const MXCSR_OFFSET,
        sse_registers = const SSE_REGISTERS_OFFSET,
        used_components = const USED_COMPONENTS_OFFSET,
    )
}
