//! Loads an executable and its interpreter into a new address space, as `execve` does.
//!
//! Without a vDSO, a guest reads its clocks with system calls.

use std::ops::Range;
use std::rc::Rc;

use libc::{EACCES, ENOENT, ENOEXEC, ENOMEM, PROT_EXEC, PROT_READ, PROT_WRITE};
use object::LittleEndian as LE;
use object::elf::{self, FileHeader64, ProgramHeader64};
use object::read::elf::FileHeader;
use syncsim_core::engine::Context;

use super::error::{CallError, CallResult, fail_with, require};
use super::loading::{ENTROPY_BYTES, Invocation, Loading, Recording};
use super::process::USER_ID;
use super::state::Kernel;
use super::thread::Thread;
use crate::linux::image::{Image, ImageEntry, ImageFile};
use crate::linux::machine::address_space::{
    AddressSpace, BREAK_AREA, BREAK_UNIT_BYTES, CODE_AREA, GUEST_AREA, READ_WRITE, STACK_AREA,
};
use crate::linux::machine::cpu::ThreadState;
use crate::linux::machine::cpuid::BASIC_FEATURES_EDX;
use crate::linux::machine::platform::PAGE_BYTES;
use crate::linux::machine::region::{Backing, Region};
use crate::manifest::normalize_path;

/// The prefix of a file that must hold its program headers.
const HEADER_BYTES: u64 = 4096;
const AT_MINSIGSTKSZ: u64 = 51;
const MIN_SIGNAL_STACK_BYTES: u64 = 3632;

pub struct LoadedProgram {
    pub executable_path: String,
    pub memory: Rc<AddressSpace>,
    pub thread: Thread,
}

struct ElfFile {
    file: Rc<ImageFile>,
    header: FileHeader64<LE>,
    segments: Vec<ProgramHeader64<LE>>,
}

fn find_file(image: &Image, path: &str) -> CallResult<Rc<ImageFile>> {
    match image.find_entry(path) {
        Some(ImageEntry::File(file)) => Ok(file),
        Some(ImageEntry::Link(target)) => find_file(image, &target),
        Some(ImageEntry::Directory) => fail_with(EACCES),
        None => fail_with(ENOENT),
    }
}

impl ElfFile {
    fn parse(file: Rc<ImageFile>, prefix: &[u8]) -> CallResult<Self> {
        let malformed = |_| CallError::Errno(ENOEXEC);
        let header = FileHeader64::<LE>::parse(prefix).map_err(malformed)?;
        require(header.e_machine(LE) == elf::EM_X86_64, ENOEXEC)?;
        Ok(Self {
            file,
            header: *header,
            segments: header
                .program_headers(LE, prefix)
                .map_err(malformed)?
                .to_vec(),
        })
    }

    fn list_segments(&self, kind: u32) -> impl Iterator<Item = &ProgramHeader64<LE>> {
        (self.segments.iter()).filter(move |segment| segment.p_type.get(LE) == kind)
    }

    fn open_interpreter(&self, image: &Image) -> CallResult<Option<Self>> {
        let Some(segment) = self.list_segments(elf::PT_INTERP).next() else {
            return Ok(None);
        };
        let path = (self.file).read_bytes(segment.p_offset.get(LE), segment.p_filesz.get(LE));
        let path = normalize_path("/", String::from_utf8_lossy(&path).trim_end_matches('\0'));
        let file = find_file(image, &path)?;
        let prefix = file.read_bytes(0, HEADER_BYTES);
        Self::parse(file, &prefix).map(Some)
    }

    /// Returns the range from what is added to the file's addresses to the end of its segments.
    fn map_segments(&self, memory: &AddressSpace) -> CallResult<Range<u64>> {
        let ends = (self.list_segments(elf::PT_LOAD)).map(|segment| {
            segment
                .p_vaddr
                .get(LE)
                .saturating_add(segment.p_memsz.get(LE))
        });
        let length = ends.max().unwrap_or(0);
        require(length < GUEST_AREA.end, ENOMEM)?;
        let base = match self.header.e_type(LE) {
            elf::ET_DYN => memory.get_regions().find_free_range(CODE_AREA, length),
            _ => Some(0),
        };
        let base = base.ok_or(CallError::Errno(ENOMEM))?;
        for segment in self.list_segments(elf::PT_LOAD) {
            self.map_segment(memory, base, segment)?;
        }
        Ok(base..base + length)
    }

    fn map_segment(
        &self,
        memory: &AddressSpace,
        base: u64,
        segment: &ProgramHeader64<LE>,
    ) -> CallResult<()> {
        let protections = [
            (elf::PF_R, PROT_READ),
            (elf::PF_W, PROT_WRITE),
            (elf::PF_X, PROT_EXEC),
        ];
        let protections = protections
            .iter()
            .filter(|(flag, _)| segment.p_flags.get(LE) & flag != 0);
        let protection = protections.map(|(_, protection)| protection).sum();
        let start = base + segment.p_vaddr.get(LE);
        let file_end = start + segment.p_filesz.get(LE).min(segment.p_memsz.get(LE));
        let end = start + segment.p_memsz.get(LE);
        require(GUEST_AREA.contains(&start), ENOEXEC)?;
        let mut mapped_end = start - start % PAGE_BYTES;
        if file_end > start {
            let offset = segment.p_offset.get(LE);
            let range = mapped_end..file_end.next_multiple_of(PAGE_BYTES);
            mapped_end = range.end;
            let backing = Backing::Image(self.file.clone());
            memory.map_region(Region::new(
                range,
                protection,
                backing,
                offset - offset % PAGE_BYTES,
            ));
            if end > file_end && protection & PROT_WRITE != 0 {
                memory.write_bytes(file_end, &vec![0; (mapped_end - file_end) as usize])?;
            }
        }
        if end > mapped_end {
            memory.map_anonymous(mapped_end..end.next_multiple_of(PAGE_BYTES), protection);
        }
        Ok(())
    }

    /// Returns the address of the program headers in the file's address space.
    fn find_header_address(&self) -> u64 {
        let first = self.list_segments(elf::PT_LOAD).next();
        let start = first.map_or(0, |segment| {
            segment
                .p_vaddr
                .get(LE)
                .wrapping_sub(segment.p_offset.get(LE))
        });
        start.wrapping_add(self.header.e_phoff(LE))
    }
}

/// Returns the executable of `invocation`. For a script that is its interpreter, whose name and
/// argument then precede the script's path in the arguments.
fn open_executable(image: &Image, invocation: &mut Invocation) -> CallResult<ElfFile> {
    let mut file = find_file(image, &invocation.path)?;
    let mut prefix = file.read_bytes(0, HEADER_BYTES);
    if let Some(script) = prefix.strip_prefix(b"#!") {
        let text = String::from_utf8_lossy(script);
        let words = Vec::from_iter(
            text.lines()
                .next()
                .unwrap_or_default()
                .trim()
                .splitn(2, ' '),
        );
        let words = words
            .iter()
            .map(|word| word.trim())
            .chain([invocation.path.as_str()]);
        let words = Vec::from_iter(words.map(str::to_owned));
        file = find_file(image, &normalize_path("/", &words[0]))?;
        let replaced = ..invocation.arguments.len().min(1);
        (invocation.arguments).splice(replaced, words.into_iter().map(String::into_bytes));
        prefix = file.read_bytes(0, HEADER_BYTES);
    }
    ElfFile::parse(file, &prefix)
}

impl Kernel {
    pub fn load_program(
        &mut self,
        context: &Context<'_>,
        process_id: u32,
        original_invocation: Invocation,
    ) -> CallResult<LoadedProgram> {
        if let Some(program) = self.fork_template(context, process_id, &original_invocation) {
            return Ok(program);
        }
        let mut invocation = original_invocation.clone();
        let executable = open_executable(&self.settings.image, &mut invocation)?;
        let interpreter = executable.open_interpreter(&self.settings.image)?;
        let memory = AddressSpace::spawn(&executable.file);
        memory.map_anonymous(
            BREAK_AREA.start..BREAK_AREA.start + BREAK_UNIT_BYTES,
            READ_WRITE,
        );
        let base = executable.map_segments(&memory)?.start;
        let entry = base + executable.header.e_entry(LE);
        let (start_address, loader_range) = match interpreter {
            Some(interpreter) => {
                let range = interpreter.map_segments(&memory)?;
                (range.start + interpreter.header.e_entry(LE), range)
            }
            None => (entry, 0..0),
        };
        let auxiliary_values = [
            [libc::AT_PHDR, base + executable.find_header_address()],
            [libc::AT_PHENT, size_of::<ProgramHeader64<LE>>() as u64],
            [libc::AT_PHNUM, executable.segments.len() as u64],
            [libc::AT_BASE, loader_range.start],
            [libc::AT_ENTRY, entry],
            [libc::AT_PAGESZ, PAGE_BYTES],
            [libc::AT_HWCAP, BASIC_FEATURES_EDX.into()],
            [libc::AT_CLKTCK, 100],
            [libc::AT_SECURE, 0],
            [AT_MINSIGSTKSZ, MIN_SIGNAL_STACK_BYTES],
        ];
        let stack_pointer = self.write_stack(&memory, &invocation, &auxiliary_values)?;
        let mut thread = Thread::new(
            process_id,
            ThreadState::new(start_address, stack_pointer),
            0,
        );
        if !loader_range.is_empty() {
            thread.loading = Loading::Recording(Box::new(Recording {
                invocation: original_invocation,
                loader_range,
                // These bytes are the last string on the stack.
                entropy_address: STACK_AREA.end - (ENTROPY_BYTES + 1) as u64,
                step_count: 0,
                open_file_count: 0,
                absent_paths: Vec::new(),
            }));
        }
        Ok(LoadedProgram {
            executable_path: executable.file.path.clone(),
            memory: Rc::new(memory),
            thread,
        })
    }

    /// Returns the initial stack pointer.
    fn write_stack(
        &mut self,
        memory: &AddressSpace,
        invocation: &Invocation,
        auxiliary_values: &[[u64; 2]],
    ) -> CallResult<u64> {
        let entropy = self.generate_entropy(ENTROPY_BYTES);
        let own_strings = [invocation.path.as_bytes(), b"x86_64", &entropy];
        let guest_strings = invocation.arguments.iter().chain(&invocation.environment);
        let strings = Vec::from_iter(guest_strings.map(Vec::as_slice).chain(own_strings));
        let mut text = strings.join(&0);
        text.push(0);
        require(
            text.len() as u64 <= (STACK_AREA.end - STACK_AREA.start) / 4,
            libc::E2BIG,
        )?;
        let text_address = STACK_AREA.end - text.len() as u64;
        let mut addresses = strings.iter().scan(text_address, |next, string| {
            Some(std::mem::replace(next, *next + string.len() as u64 + 1))
        });
        let mut words = vec![invocation.arguments.len() as u64];
        for list in [&invocation.arguments, &invocation.environment] {
            words.extend(addresses.by_ref().take(list.len()).chain([0]));
        }
        let string_keys = [libc::AT_EXECFN, libc::AT_PLATFORM, libc::AT_RANDOM];
        words.extend(
            string_keys
                .into_iter()
                .zip(addresses)
                .flat_map(<[u64; 2]>::from),
        );
        let user_keys = [libc::AT_UID, libc::AT_EUID, libc::AT_GID, libc::AT_EGID];
        words.extend(user_keys.into_iter().flat_map(|key| [key, USER_ID.into()]));
        words.extend(auxiliary_values.as_flattened());
        words.extend([libc::AT_NULL, 0]);
        let stack_pointer = (text_address - 8 * words.len() as u64) & !15;
        memory.map_anonymous(STACK_AREA, READ_WRITE);
        memory.write_bytes(text_address, &text)?;
        memory.write_bytes(stack_pointer, bytemuck::cast_slice(&words))?;
        Ok(stack_pointer)
    }
}
