//! The ELF files that syncsim rewrites: a runner, and the programs and libraries of the process host.

use crate::fixed_address::fix_load_address;
use crate::instruction_patch::patch_instructions;

pub fn check_input(input: &[u8]) {
    fix_load_address(input);
    patch_instructions(&mut input.to_vec());
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    vec![std::fs::read("/usr/bin/true").expect("the host has /usr/bin/true")]
}
