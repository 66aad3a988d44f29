//! The runner file as it is mapped into this process.

use std::ffi::{c_int, c_void};

struct Executable {
    load_bias: usize,
    headers: &'static [libc::Elf64_Phdr],
}

fn find_executable() -> Executable {
    unsafe extern "C" fn copy_first(
        object: *mut libc::dl_phdr_info,
        _: usize,
        output: *mut c_void,
    ) -> c_int {
        // SAFETY: the first object is the executable, whose headers stay mapped.
        unsafe {
            let object = &*object;
            output.cast::<Executable>().write(Executable {
                load_bias: object.dlpi_addr as usize,
                headers: std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()),
            });
        }
        1
    }
    let mut executable = Executable {
        load_bias: 0,
        headers: &[],
    };
    // SAFETY: the callback expects a pointer to an `Executable`.
    unsafe { libc::dl_iterate_phdr(Some(copy_first), (&raw mut executable).cast()) };
    executable
}

/// Returns what the loader added to every address of the runner file.
pub fn get_load_bias() -> usize {
    find_executable().load_bias
}

pub fn is_position_dependent() -> bool {
    get_load_bias() == 0
}

/// Converts an address in this process into one in the runner file, unless it is in a library.
pub fn find_file_address(address: usize) -> Option<u64> {
    let executable = find_executable();
    let address = address.checked_sub(executable.load_bias)? as u64;
    let contains_address = |header: &libc::Elf64_Phdr| {
        header.p_type == libc::PT_LOAD && address.wrapping_sub(header.p_vaddr) < header.p_memsz
    };
    executable
        .headers
        .iter()
        .any(contains_address)
        .then_some(address)
}
