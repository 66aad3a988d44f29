//! Rewrites a position-independent runner so that it always loads at one address.
//!
//! A runner turns address randomization off with `personality`, which Docker and gVisor refuse. The
//! rewritten file loads where Linux puts the original without randomization, so hashes are equal.

use object::LittleEndian as LE;
use object::elf::{self, Dyn64, FileHeader64, ProgramHeader64, Rela64, Sym64};
use object::endian::U64;
use object::pod::{self, Pod};
use object::read::elf::{FileHeader, SectionHeader};

/// `ELF_ET_DYN_BASE` of x86_64 Linux.
const KERNEL_BASE_ADDRESS: u64 = 0x5555_5555_4aaa;
const PAGE_BYTES: u64 = 4096;
/// The section type of packed relative relocations, which are not rewritten.
const SHT_RELR: u32 = 19;
/// The dynamic entries whose value is an address.
const ADDRESS_TAGS: [i64; 15] = [
    elf::DT_PLTGOT,
    elf::DT_HASH,
    elf::DT_STRTAB,
    elf::DT_SYMTAB,
    elf::DT_RELA,
    elf::DT_INIT,
    elf::DT_FINI,
    elf::DT_JMPREL,
    elf::DT_INIT_ARRAY,
    elf::DT_FINI_ARRAY,
    elf::DT_PREINIT_ARRAY,
    elf::DT_GNU_HASH,
    elf::DT_VERSYM,
    elf::DT_VERDEF,
    elf::DT_VERNEED,
];

pub struct FixedRunner {
    pub bytes: Vec<u8>,
    /// What was added to every address of the original file.
    pub base_address: u64,
}

/// Returns `None` unless `runner` is a position-independent x86_64 executable that binds its symbols
/// at its start, as those of rustc do.
pub fn fix_load_address(runner: &[u8]) -> Option<FixedRunner> {
    let header = FileHeader64::<LE>::parse(runner).ok()?;
    if header.e_type(LE) != elf::ET_DYN || header.e_machine(LE) != elf::EM_X86_64 {
        return None;
    }
    let segments = header.program_headers(LE, runner).ok()?;
    let alignments = segments.iter().map(|segment| segment.p_align.get(LE));
    let base_address = KERNEL_BASE_ADDRESS & !(alignments.fold(PAGE_BYTES, u64::max) - 1);
    let shift = |field: &mut U64<LE>| field.set(LE, field.get(LE).wrapping_add(base_address));
    let mut bytes = runner.to_vec();
    let mut binds_at_start = false;
    for section in header.section_headers(LE, runner).ok()? {
        let range = section.file_range(LE).unwrap_or_default();
        match section.sh_type(LE) {
            elf::SHT_DYNAMIC => {
                for entry in get_entries::<Dyn64<LE>>(&mut bytes, range)? {
                    let tag = entry.d_tag.get(LE);
                    binds_at_start |= tag == elf::DT_FLAGS
                        && entry.d_val.get(LE) & u64::from(elf::DF_BIND_NOW) != 0;
                    if ADDRESS_TAGS.contains(&tag) {
                        shift(&mut entry.d_val);
                    }
                }
            }
            elf::SHT_DYNSYM => {
                for symbol in get_entries::<Sym64<LE>>(&mut bytes, range)? {
                    let is_address =
                        symbol.st_type() != elf::STT_TLS && symbol.st_shndx.get(LE) != elf::SHN_ABS;
                    if is_address && symbol.st_value.get(LE) != 0 {
                        shift(&mut symbol.st_value);
                    }
                }
            }
            elf::SHT_RELA => {
                for relocation in get_entries::<Rela64<LE>>(&mut bytes, range)? {
                    shift(&mut relocation.r_offset);
                    if let elf::R_X86_64_RELATIVE | elf::R_X86_64_IRELATIVE =
                        relocation.r_type(LE, false)
                    {
                        let addend = relocation.r_addend.get(LE);
                        (relocation.r_addend).set(LE, addend.wrapping_add_unsigned(base_address));
                    }
                }
            }
            elf::SHT_REL | SHT_RELR => return None,
            _ => {}
        }
    }
    let segment_range = (header.e_phoff(LE), size_of_val(segments) as u64);
    for segment in get_entries::<ProgramHeader64<LE>>(&mut bytes, segment_range)? {
        shift(&mut segment.p_vaddr);
        shift(&mut segment.p_paddr);
    }
    let (header, _) = pod::from_bytes_mut::<FileHeader64<LE>>(&mut bytes).ok()?;
    header.e_type.set(LE, elf::ET_EXEC);
    shift(&mut header.e_entry);
    binds_at_start.then_some(FixedRunner {
        bytes,
        base_address,
    })
}

fn get_entries<T: Pod>(bytes: &mut [u8], (offset, length): (u64, u64)) -> Option<&mut [T]> {
    let table = bytes
        .get_mut(offset as usize..)?
        .get_mut(..length as usize)?;
    pod::slice_from_all_bytes_mut(table).ok()
}
