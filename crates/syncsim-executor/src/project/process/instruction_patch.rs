//! Replaces `cpuid` and `rdtsc` in the build's copy of native code by instructions that trap.
//!
//! Only some processors can trap `cpuid`, and trapping either costs time at each process switch.

use std::ops::Range;

use gimli::{BaseAddresses, CieOrFde, EhFrame, UnwindSection};
use iced_x86::{Decoder, DecoderOptions};
use object::{Architecture, Object, ObjectSection, SectionKind};
use syncsim_process::manifest::TrappedInstruction;

/// The section that only Go's linker writes. Go's code has no call frame information, and no data.
const GO_SECTION_NAME: &str = ".go.buildinfo";

/// Does nothing unless `bytes` is an ELF file for x86_64.
pub fn patch_instructions(bytes: &mut [u8]) {
    for range in list_code_ranges(bytes).unwrap_or_default() {
        if let Some(code) = bytes.get_mut(range) {
            patch_code(code);
        }
    }
}

/// Returns file ranges that begin with an instruction. Handwritten assembly keeps tables among its
/// functions, so code is what has call frame information, if any has.
fn list_code_ranges(bytes: &[u8]) -> Option<Vec<Range<usize>>> {
    let file = object::read::elf::ElfFile64::<object::LittleEndian>::parse(bytes).ok()?;
    (file.architecture() == Architecture::X86_64).then_some(())?;
    let sections = file
        .sections()
        .filter(|section| section.kind() == SectionKind::Text);
    let sections = Vec::from_iter(sections.filter_map(|it| Some((it.address(), it.file_range()?))));
    let frame_section = file.section_by_name(".eh_frame");
    let Some(frame_section) =
        frame_section.filter(|_| file.section_by_name(GO_SECTION_NAME).is_none())
    else {
        return Some(Vec::from_iter(sections.iter().map(
            |&(_, (start, length))| start as usize..(start + length) as usize,
        )));
    };
    let call_frames = EhFrame::new(frame_section.data().ok()?, gimli::LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(frame_section.address());
    let mut entries = call_frames.entries(&bases);
    let mut ranges = Vec::new();
    while let Ok(Some(entry)) = entries.next() {
        if let CieOrFde::Fde(partial) = entry
            && let Ok(function) = partial.parse(EhFrame::cie_from_offset)
        {
            ranges.extend(sections.iter().find_map(|&(address, (offset, length))| {
                let start = offset
                    + function
                        .initial_address()
                        .checked_sub(address)
                        .filter(|&it| it < length)?;
                Some(start as usize..start.checked_add(function.len())? as usize)
            }));
        }
    }
    Some(ranges)
}

fn patch_code(code: &mut [u8]) {
    let find_instruction = |bytes: &[u8]| {
        TrappedInstruction::ALL
            .into_iter()
            .find(|it| bytes.starts_with(it.get_encoding()))
    };
    if !memchr::memchr_iter(0x0f, code).any(|index| find_instruction(&code[index..]).is_some()) {
        return;
    }
    let instructions = Decoder::new(64, code, DecoderOptions::NONE).into_iter();
    let offsets = instructions.map(|instruction| instruction.ip() as usize);
    for (offset, instruction) in
        Vec::from_iter(offsets.filter_map(|it| Some((it, find_instruction(&code[it..])?))))
    {
        let replacement = instruction.get_replacement();
        code[offset..][..replacement.len()].copy_from_slice(replacement);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn instructions_are_replaced_and_equal_bytes_in_an_operand_are_not() {
        // `mov eax, 0x310fa20f`, `cpuid`, `rdtsc` and `rdtscp`.
        let mut code = [
            0xb8, 0x0f, 0xa2, 0x0f, 0x31, 0x0f, 0xa2, 0x0f, 0x31, 0x0f, 0x01, 0xf9,
        ];
        patch_code(&mut code);
        assert_eq!(
            code,
            [
                0xb8, 0x0f, 0xa2, 0x0f, 0x31, 0xcd, 0xc1, 0xcd, 0xc2, 0xcd, 0xc3, 0x90
            ]
        );
    }
}
