//! Unwinds a guest's stack and resolves it to source lines, with the tables of the build's files.

use std::collections::BTreeMap;

use gimli::{BaseAddresses, CfaRule, EhFrame, RegisterRule, UnwindContext, UnwindSection, X86_64};
use object::{Object, ObjectSection, ObjectSegment};
use syncsim::runner::SourceFrame;
use syncsim_runner::source_path::shorten_path;
use syncsim_symbols::{Reader, SymbolTable, read_section};

use crate::linux::image::ImageFile;
use crate::linux::machine::address_space::AddressSpace;
use crate::linux::machine::region::Backing;
use crate::linux::machine::registers::Registers;
use crate::manifest::PROJECT_DIRECTORY;

const MAX_DEPTH: usize = 48;
/// Parts of the source paths of standard libraries, runtimes and packages from a registry.
const LIBRARY_PATHS: [&str; 10] = [
    "/rustc/",
    "/src/rustc-",
    "/rust/deps/",
    "/rustlib/",
    "/registry/src/",
    "/git/checkouts/",
    "/usr/include/",
    "/pkg/mod/",
    "/src/runtime/",
    "/src/syscall/",
];

/// The tables of one executable or library.
struct Module {
    /// The file offset, the length and the address of each segment.
    segments: Vec<(u64, u64, u64)>,
    call_frames: EhFrame<Reader>,
    bases: BaseAddresses,
    symbols: SymbolTable,
}

/// The registers that unwinding needs.
#[derive(Clone, Copy)]
struct Frame {
    rip: u64,
    rsp: u64,
    rbp: u64,
}

/// Returns the frames of a stopped thread, innermost first.
pub fn capture_backtrace(memory: &AddressSpace, registers: &Registers) -> Vec<SourceFrame> {
    let mut modules = BTreeMap::new();
    let mut frames = Vec::new();
    let mut frame = Frame {
        rip: memory.get_original_address(registers.rip),
        rsp: registers.rsp,
        rbp: registers.rbp,
    };
    for depth in 0..MAX_DEPTH {
        // A return address is one past the call, which may belong to the next source line.
        let address = frame.rip.wrapping_sub(u64::from(depth > 0));
        let region = memory.get_regions().find_region(address).cloned();
        let mut caller = None;
        if let Some(region) = region
            && let Backing::Image(file) = &region.backing
            && let Some(module) = modules
                .entry(file.path.clone())
                .or_insert_with(|| Module::load(file))
            && let Some(address) = module.find_address(address - region.range.start + region.offset)
        {
            frames.extend(module.resolve_address(file, address));
            caller = module.unwind_frame(memory, address, frame);
        }
        match caller.unwrap_or_else(|| follow_frame_pointer(memory, frame)) {
            Some(caller) if caller.rsp > frame.rsp => frame = caller,
            _ => break,
        }
    }
    // What called the engine's outermost function is the same in every thread.
    let last_index = frames.iter().rposition(|frame| frame.is_engine_code);
    frames.truncate(
        last_index
            .map_or(usize::MAX, |index| index + 1)
            .min(MAX_DEPTH),
    );
    frames
}

/// Go and generated code have no call frame information, but keep a frame pointer.
fn follow_frame_pointer(memory: &AddressSpace, frame: Frame) -> Option<Frame> {
    let [rbp, rip] = memory.read_value::<[u64; 2]>(frame.rbp).ok()?;
    let rsp = frame.rbp + 16;
    Some(Frame { rip, rsp, rbp })
}

impl Module {
    fn load(file: &ImageFile) -> Option<Self> {
        let bytes = std::fs::read(&file.real_path).ok()?;
        let object = object::File::parse(bytes.as_slice()).ok()?;
        let frame_address = object
            .section_by_name(".eh_frame")
            .map_or(0, |section| section.address());
        let segments = object.segments().map(|segment| {
            let (offset, length) = segment.file_range();
            (offset, length, segment.address())
        });
        Some(Self {
            segments: segments.collect(),
            call_frames: read_section(&object, ".eh_frame").into(),
            bases: BaseAddresses::default().set_eh_frame(frame_address),
            symbols: SymbolTable::load(&object),
        })
    }

    fn find_address(&self, offset: u64) -> Option<u64> {
        let mut segments = self.segments.iter();
        let (start, _, address) =
            segments.find(|(start, length, _)| offset.wrapping_sub(*start) < *length)?;
        Some(address + offset - start)
    }

    /// Returns `None` without usable call frame information, and `Some(None)` for the outermost frame.
    fn unwind_frame(
        &self,
        memory: &AddressSpace,
        address: u64,
        frame: Frame,
    ) -> Option<Option<Frame>> {
        let mut context = UnwindContext::new();
        let row = (self.call_frames)
            .unwind_info_for_address(&self.bases, &mut context, address, EhFrame::cie_from_offset)
            .ok()?;
        let rsp = match *row.cfa() {
            CfaRule::RegisterAndOffset {
                register: X86_64::RSP,
                offset,
            } => frame.rsp.wrapping_add_signed(offset),
            CfaRule::RegisterAndOffset {
                register: X86_64::RBP,
                offset,
            } => frame.rbp.wrapping_add_signed(offset),
            _ => return None,
        };
        let read_saved = |register| match row.register(register) {
            Some(RegisterRule::Offset(offset)) => {
                memory.read_value(rsp.wrapping_add_signed(offset)).ok()
            }
            _ => None,
        };
        let rbp = read_saved(X86_64::RBP).unwrap_or(frame.rbp);
        Some(read_saved(X86_64::RA).map(|rip| Frame { rip, rsp, rbp }))
    }

    /// Returns the frame of `address`, after those of the functions that are inlined there.
    fn resolve_address(&self, file: &ImageFile, address: u64) -> Vec<SourceFrame> {
        let symbol = self.symbols.find_function(address);
        let symbol = symbol.unwrap_or_else(|| format!("{}+{address:#x}", file.path));
        let frames = self
            .symbols
            .list_source_lines(address)
            .into_iter()
            .map(|source| {
                let location = source.path.as_deref().zip(source.line);
                let is_own = |path: &str| !LIBRARY_PATHS.iter().any(|part| path.contains(part));
                SourceFrame {
                    function: source.function.unwrap_or_else(|| symbol.clone()),
                    location: location.map(|(path, line)| format!("{}:{line}", shorten_path(path))),
                    is_engine_code: file.path.starts_with(PROJECT_DIRECTORY)
                        && location.is_some_and(|(path, _)| is_own(path)),
                }
            });
        let mut frames = Vec::from_iter(frames);
        if frames.is_empty() {
            frames.push(SourceFrame {
                function: symbol,
                location: None,
                is_engine_code: false,
            });
        }
        frames
    }
}
