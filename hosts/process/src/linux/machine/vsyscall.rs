//! Traps calls of the kernel's legacy `vsyscall` page, which syscall user dispatch lets through.
//!
//! Without a vDSO, Go before 1.17 and old static executables read the wall clock there.

use std::io;
use std::mem::offset_of;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter};

use super::platform::check_status;

/// Makes each such call of this process and its forks raise `SIGSYS`, at the call's return address.
pub(super) fn trap_vsyscalls() -> io::Result<()> {
    let encode = |code: u32, k, [jt, jf]: [u8; 2]| sock_filter {
        code: code as u16,
        jt,
        jf,
        k,
    };
    let load = |offset: usize| encode(BPF_LD | BPF_W | BPF_ABS, offset as u32, [0, 0]);
    let compare = |value: i64, jumps| encode(BPF_JMP | BPF_JEQ | BPF_K, value as u32, jumps);
    let mut instructions = [
        // The kernel skips all filters for a call that they allow by its number alone.
        load(offset_of!(libc::seccomp_data, nr)),
        compare(libc::SYS_gettimeofday, [2, 0]),
        compare(libc::SYS_time, [1, 0]),
        compare(libc::SYS_getcpu, [0, 3]),
        // seccompiler has no condition on the address of a call. Only this page has all high bits set.
        load(offset_of!(libc::seccomp_data, instruction_pointer) + 4),
        compare(-1, [0, 1]),
        encode(BPF_RET | BPF_K, libc::SECCOMP_RET_TRAP, [0, 0]),
        encode(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, [0, 0]),
    ];
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: the kernel only reads `program` and its instructions.
    let status = unsafe {
        libc::syscall(
            libc::SYS_seccomp,
            libc::SECCOMP_SET_MODE_FILTER,
            libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW,
            &program,
        )
    };
    check_status(status).map(drop)
}
