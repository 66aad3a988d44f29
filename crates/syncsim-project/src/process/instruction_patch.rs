//! Replaces `cpuid`, `rdtsc`, `xgetbv` and `pause` in the build's native code by instructions that trap, and
//! likewise the start of the function that unwinds a Rust panic, and of one in the JVM's interpreter.
//!
//! Only some processors can trap `cpuid`, and trapping either costs time at each process switch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use gimli::{BaseAddresses, CieOrFde, EhFrame, UnwindSection};
use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic};
use object::{
    Architecture, Object, ObjectSection, ObjectSegment, ObjectSymbol, SectionKind, SegmentFlags,
    SymbolKind,
};
use syncsim_process::manifest::{
    FRAME_PROLOGUE, PANIC_PROLOGUE_REPLACEMENT, TrappedInstruction, YIELD_PROLOGUE_REPLACEMENT,
};

/// The section that only Go's linker writes. Go's code has no call frame information, and no data.
const GO_SECTION_NAME: &str = ".go.buildinfo";
/// About one in seven instructions that are decoded from random data is implausible, so data almost
/// never gives a run of this many others.
const MIN_RUN_LENGTH: usize = 96;

/// `InterpreterRuntime::frequency_counter_overflow` of HotSpot.
const COUNTER_OVERFLOW_SYMBOL: &str =
    "_ZN18InterpreterRuntime26frequency_counter_overflowEP10JavaThreadPh";
/// `endbr64`, which precedes the prologue in code that is compiled for indirect branch tracking.
const BRANCH_TARGET: &[u8] = &[0xf3, 0x0f, 0x1e, 0xfa];

type ElfFile<'a> = object::read::elf::ElfFile64<'a, object::LittleEndian>;

/// A range of the file that is mapped as executable.
struct TextRange {
    offsets: Range<usize>,
    /// Handwritten assembly keeps tables between its functions.
    may_have_data: bool,
}

/// Does nothing unless `bytes` is an ELF file for x86_64.
pub fn patch_instructions(bytes: &mut [u8]) {
    for range in list_text_ranges(bytes).unwrap_or_default() {
        if let Some(code) = bytes.get_mut(range.offsets) {
            patch_code(code, range.may_have_data);
        }
    }
    for (offset, replacement) in list_trapped_functions(bytes).unwrap_or_default() {
        patch_prologue(bytes.get_mut(offset..).unwrap_or_default(), replacement);
    }
}

fn patch_prologue(code: &mut [u8], replacement: &[u8]) {
    let offset = if code.starts_with(BRANCH_TARGET) {
        BRANCH_TARGET.len()
    } else {
        0
    };
    if code[offset..].starts_with(FRAME_PROLOGUE) {
        code[offset..][..FRAME_PROLOGUE.len()].copy_from_slice(replacement);
    }
}

/// Returns the file offset of each function whose start traps, with the replacement of its prologue.
fn list_trapped_functions(bytes: &[u8]) -> Option<Vec<(usize, &'static [u8])>> {
    let file = ElfFile::parse(bytes).ok()?;
    (file.architecture() == Architecture::X86_64).then_some(())?;
    let symbols = file.symbols().chain(file.dynamic_symbols());
    let functions = symbols
        .filter(ObjectSymbol::is_definition)
        .filter_map(|symbol| {
            let replacement = match symbol.name().ok()? {
                // The standard library keeps it for debuggers' breakpoints.
                name if name == "rust_panic" || name.ends_with("___rustc10rust_panic") => {
                    PANIC_PROLOGUE_REPLACEMENT
                }
                COUNTER_OVERFLOW_SYMBOL => YIELD_PROLOGUE_REPLACEMENT,
                _ => return None,
            };
            let section = file.section_by_index(symbol.section_index()?).ok()?;
            let offset = symbol.address().checked_sub(section.address())?;
            Some((
                section.file_range()?.0.checked_add(offset)? as usize,
                replacement,
            ))
        });
    Some(functions.collect())
}

/// Divides the executable parts of the file at each known start and end of a function.
fn list_text_ranges(bytes: &[u8]) -> Option<Vec<TextRange>> {
    let file = ElfFile::parse(bytes).ok()?;
    (file.architecture() == Architecture::X86_64).then_some(())?;
    let is_go = file.section_by_name(GO_SECTION_NAME).is_some();
    let functions = list_unwindable_functions(&file).unwrap_or_default();
    let symbols = file.symbols().chain(file.dynamic_symbols());
    let boundaries: BTreeSet<_> = (symbols.filter(|symbol| symbol.kind() == SymbolKind::Text))
        .map(|symbol| symbol.address())
        .chain(functions.iter().flat_map(|(&start, &end)| [start, end]))
        .collect();
    let mut ranges = Vec::new();
    for (address, (offset, length)) in list_text_sections(&file) {
        let end_address = address.checked_add(length)?;
        let get_offset = |other: u64| offset.wrapping_add(other - address) as usize;
        let mut start = address;
        for &end in boundaries.range(address..end_address).chain([&end_address]) {
            let function = functions.range(..=start).next_back();
            ranges.push(TextRange {
                offsets: get_offset(start)..get_offset(end),
                may_have_data: !is_go
                    && function.is_none_or(|(_, &function_end)| function_end <= start),
            });
            start = end;
        }
    }
    Some(ranges)
}

/// Returns the address, the offset and the length of each. A file without sections has segments.
fn list_text_sections(file: &ElfFile<'_>) -> Vec<(u64, (u64, u64))> {
    let sections = file
        .sections()
        .filter(|section| section.kind() == SectionKind::Text);
    let sections = Vec::from_iter(
        sections.filter_map(|section| Some((section.address(), section.file_range()?))),
    );
    if !sections.is_empty() {
        return sections;
    }
    let segments = file.segments().filter(|segment| {
        matches!(segment.flags(), SegmentFlags::Elf { p_flags } if p_flags & object::elf::PF_X != 0)
    });
    Vec::from_iter(segments.map(|segment| (segment.address(), segment.file_range())))
}

/// Returns the end address of each function that has call frame information, by its start address.
fn list_unwindable_functions(file: &ElfFile<'_>) -> Option<BTreeMap<u64, u64>> {
    let section = file.section_by_name(".eh_frame")?;
    let call_frames = EhFrame::new(section.data().ok()?, gimli::LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(section.address());
    let mut entries = call_frames.entries(&bases);
    let mut functions = BTreeMap::new();
    while let Ok(Some(entry)) = entries.next() {
        if let CieOrFde::Fde(partial) = entry
            && let Ok(function) = partial.parse(EhFrame::cie_from_offset)
        {
            let start = function.initial_address();
            functions.insert(start, start.saturating_add(function.len()));
        }
    }
    Some(functions)
}

/// Returns true for what no program in user space executes, and for two zero bytes.
fn is_implausible(instruction: &Instruction, code: &[u8]) -> bool {
    use Mnemonic::{Cli, INVALID, In, Insb, Insd, Int1, Iretd, Out, Outsb, Outsd, Retf, Sti};
    matches!(
        instruction.mnemonic(),
        INVALID | Cli | In | Insb | Insd | Int1 | Iretd | Out | Outsb | Outsd | Retf | Sti
    ) || code[instruction.ip() as usize..].starts_with(&[0, 0])
}

fn patch_code(code: &mut [u8], may_have_data: bool) {
    let find_instruction = |offset: usize| {
        let mut instructions = TrappedInstruction::ALL.into_iter();
        let trapped =
            instructions.find(|trapped| code[offset..].starts_with(trapped.get_encoding()))?;
        Some((offset, trapped.get_replacement()))
    };
    if !memchr::memchr2_iter(0x0f, 0xf3, code).any(|offset| find_instruction(offset).is_some()) {
        return;
    }
    let instructions = Vec::from_iter(Decoder::new(64, code, DecoderOptions::NONE));
    let runs = instructions.split(|instruction| may_have_data && is_implausible(instruction, code));
    let code_runs = runs.enumerate().map(|(index, run)| {
        let is_exit = |last: &Instruction| matches!(last.mnemonic(), Mnemonic::Ret | Mnemonic::Jmp);
        match run.iter().rposition(is_exit) {
            _ if run.len() == instructions.len() => run,
            // What follows the last exit may be the start of a table.
            Some(exit_index) if index == 0 || run.len() >= MIN_RUN_LENGTH => &run[..exit_index],
            _ => &[],
        }
    });
    let patches = code_runs
        .flatten()
        .filter_map(|instruction| find_instruction(instruction.ip() as usize));
    for (offset, replacement) in Vec::from_iter(patches) {
        code[offset..][..replacement.len()].copy_from_slice(replacement);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn function_is_patched_and_the_table_after_it_is_not() {
        let key = syncsim_core::random::RandomKey(1);
        let table =
            Vec::from_iter((0..100_000).flat_map(|index| key.derive(index).0.to_le_bytes()));
        assert!(
            table
                .windows(2)
                .filter(|pair| pair == &[0x0f, 0xa2])
                .count()
                > 5
        );
        // `xgetbv` and `ret`.
        let mut code = [&[0x0f, 0x01, 0xd0, 0xc3], &table[..]].concat();
        patch_code(&mut code, true);
        assert_eq!(code[..4], [0xcd, 0xc4, 0x90, 0xc3]);
        assert!(code[4..] == table);
    }

    #[test]
    fn instructions_are_replaced_and_equal_bytes_in_an_operand_are_not() {
        // `mov eax, 0x310fa20f`, `cpuid`, `rdtsc` and `rdtscp`.
        let mut code = [
            0xb8, 0x0f, 0xa2, 0x0f, 0x31, 0x0f, 0xa2, 0x0f, 0x31, 0x0f, 0x01, 0xf9,
        ];
        patch_code(&mut code, false);
        assert_eq!(
            code,
            [
                0xb8, 0x0f, 0xa2, 0x0f, 0x31, 0xcd, 0xc1, 0xcd, 0xc2, 0xcd, 0xc3, 0x90
            ]
        );
    }
}
