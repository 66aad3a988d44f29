//! Loads the runners of a build's parts into the fork server, if all of them can be embedded.
//!
//! That depends on the build alone, because it decides the addresses that an engine sees.
#![expect(unsafe_code, reason = "this module runs foreign machine code")]

use std::cell::RefCell;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use object::read::elf::{ElfFile64, FileHeader, ProgramHeader};
use object::{LittleEndian as LE, Object, ObjectSection, ReadCache, elf};
use syncsim_runner::composition::{get_part_directory, get_part_runner_path};
use syncsim_runner::protocol::MARKER_SECTION_NAME;
pub use syncsim_sandbox::EmbeddedRunner;
use syncsim_sandbox::{EMBEDDING_VERSION, Image, Segment, contain_embedded_runners};

thread_local! {
    /// By the index of their part. A task takes them from its copy.
    static RUNNERS: RefCell<Vec<Option<EmbeddedRunner>>> = const { RefCell::new(Vec::new()) };
}

/// A position-independent ELF file.
struct LoadableFile {
    image: Image,
    /// `None` unless the file is a runner that can be embedded.
    interpreter_path: Option<PathBuf>,
}

/// Returns `None` for a file that loads only at the addresses that it was linked for.
fn parse_file(file: File) -> object::Result<Option<LoadableFile>> {
    let cache = ReadCache::new(file);
    let elf_file = ElfFile64::<LE, _>::parse(&cache)?;
    let header = elf_file.elf_header();
    if header.e_type(LE) != elf::ET_DYN {
        return Ok(None);
    }
    let headers = elf_file.elf_program_headers();
    let marker = elf_file
        .section_by_name(MARKER_SECTION_NAME)
        .map(|section| section.data())
        .transpose()?;
    let can_be_embedded =
        marker.and_then(|marker| marker.get(4..8)) == Some(&EMBEDDING_VERSION.to_le_bytes());
    let mut interpreter_paths = headers
        .iter()
        .filter_map(|header| header.interpreter(LE, &cache).transpose());
    let interpreter_path = interpreter_paths
        .next()
        .transpose()?
        .filter(|_| can_be_embedded);
    let interpreter_path = interpreter_path.map(|path| OsStr::from_bytes(path).into());
    let list_headers = |kind| {
        headers
            .iter()
            .filter(move |header| header.p_type(LE) == kind)
    };
    let segments = list_headers(elf::PT_LOAD).map(|header| Segment {
        address: header.p_vaddr(LE) as usize,
        file_offset: header.p_offset(LE) as usize,
        file_bytes: header.p_filesz(LE) as usize,
        memory_bytes: header.p_memsz(LE) as usize,
        is_writable: header.p_flags(LE) & elf::PF_W != 0,
        is_executable: header.p_flags(LE) & elf::PF_X != 0,
    });
    let image = Image {
        segments: segments.collect(),
        entry_address: header.e_entry(LE) as usize,
        header_address: list_headers(elf::PT_PHDR)
            .next()
            .map_or(0, |header| header.p_vaddr(LE) as usize),
        header_count: headers.len(),
        file: cache.into_inner(),
    };
    Ok(Some(LoadableFile {
        image,
        interpreter_path,
    }))
}

fn open_file(path: &Path) -> io::Result<Option<LoadableFile>> {
    let file = File::open(path).and_then(|file| parse_file(file).map_err(io::Error::other));
    file.map_err(|error| io::Error::other(format!("cannot load {}: {error}", path.display())))
}

/// Returns the runner of a part and its dynamic loader, or `None` if the part cannot be embedded.
fn open_part(part_index: usize) -> io::Result<Option<(Image, Image)>> {
    let path = PathBuf::from(get_part_runner_path(part_index));
    let runner = if path.try_exists()? {
        open_file(&path)?
    } else {
        None
    };
    let Some(LoadableFile {
        image,
        interpreter_path: Some(path),
    }) = runner
    else {
        return Ok(None);
    };
    let interpreter = open_file(&path)?.ok_or_else(|| {
        io::Error::other(format!("{} is not position-independent", path.display()))
    })?;
    Ok(Some((image, interpreter.image)))
}

pub fn load_runners() -> io::Result<()> {
    let part_indexes = (0..).take_while(|&index| Path::new(&get_part_directory(index)).is_dir());
    let parts: Option<Vec<_>> = part_indexes.map(open_part).collect::<io::Result<_>>()?;
    for (part_index, (executable, interpreter)) in parts.iter().flatten().enumerate() {
        // SAFETY: `open_part` has checked the marker. A fork server has one thread, and the parts of its
        // tasks are all embedded, so that no host starts another.
        let runner = unsafe { EmbeddedRunner::load(part_index, executable, interpreter)? };
        RUNNERS.with_borrow_mut(|runners| runners.push(Some(runner)));
    }
    Ok(())
}

/// Contains the task, if its parts are embedded.
pub fn contain_runners(memory_limit_bytes: u64) -> io::Result<()> {
    match RUNNERS.with_borrow(Vec::len) {
        0 => Ok(()),
        runner_count => contain_embedded_runners(runner_count, memory_limit_bytes),
    }
}

pub fn take_runner(part_index: usize) -> Option<EmbeddedRunner> {
    RUNNERS.with_borrow_mut(|runners| runners.get_mut(part_index)?.take())
}
