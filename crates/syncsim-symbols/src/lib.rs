//! Resolves the addresses of an executable or a library to functions and source lines.

use std::collections::BTreeSet;
use std::sync::Arc;

use object::{BinaryFormat, Object, ObjectSection, ObjectSymbol, SymbolKind};

pub type Reader = gimli::EndianArcSlice<gimli::LittleEndian>;

/// The symbols and the DWARF line tables of one file. Either may be missing.
pub struct SymbolTable {
    dwarf: Option<Arc<gimli::Dwarf<Reader>>>,
    lines: Option<addr2line::Context<Reader>>,
    /// The start, the length and the mangled name of each function, ascending.
    functions: Vec<(u64, u64, String)>,
}

/// A function at an address, which may be inlined there.
pub struct SourceLine {
    pub function: Option<String>,
    pub path: Option<String>,
    pub line: Option<u32>,
}

/// Returns the uncompressed content of the section `name`, which is empty if `file` lacks it.
pub fn read_section(file: &object::File<'_>, name: &str) -> Reader {
    let section = file.section_by_name(name);
    let bytes = section.and_then(|section| section.uncompressed_data().ok());
    Reader::new(Arc::from(bytes.unwrap_or_default()), gimli::LittleEndian)
}

pub fn demangle_name(name: &str) -> String {
    addr2line::demangle_auto(name.into(), None).into_owned()
}

impl SymbolTable {
    pub fn load(file: &object::File<'_>) -> Self {
        let symbols = file.symbols().chain(file.dynamic_symbols());
        let functions = symbols
            .filter(|symbol| symbol.kind() == SymbolKind::Text)
            .filter_map(|symbol| {
                // Mach-O symbols have no size, so each ends where the next starts.
                let length = if file.format() == BinaryFormat::MachO {
                    u64::MAX
                } else {
                    symbol.size()
                };
                Some((
                    symbol.address(),
                    length,
                    symbol.name().ok().filter(|_| length > 0)?.to_owned(),
                ))
            });
        let mut functions = Vec::from_iter(functions);
        functions.sort();
        functions.dedup();
        let dwarf = gimli::Dwarf::load(|id| gimli::Result::Ok(read_section(file, id.name())));
        let dwarf = dwarf.ok().map(Arc::new);
        Self {
            lines: (dwarf.clone()).and_then(|dwarf| addr2line::Context::from_arc_dwarf(dwarf).ok()),
            dwarf,
            functions,
        }
    }

    pub fn get_dwarf(&self) -> Option<&gimli::Dwarf<Reader>> {
        self.dwarf.as_deref()
    }

    pub fn list_function_addresses(&self) -> impl Iterator<Item = u64> {
        self.functions.iter().map(|(address, ..)| *address)
    }

    /// Returns the qualified name of the symbol that contains `address`.
    pub fn find_function(&self, address: u64) -> Option<String> {
        let index = self
            .functions
            .partition_point(|(start, ..)| *start <= address);
        let (start, length, name) = &self.functions[index.checked_sub(1)?];
        (address - start < *length).then(|| demangle_name(name))
    }

    /// Returns the functions that are inlined at `address`, innermost first, and then the one that
    /// contains them.
    pub fn list_source_lines(&self, address: u64) -> Vec<SourceLine> {
        // A linker moves the debug information of each function that it discards to the address 0.
        let lines = self.lines.as_ref().filter(|_| address != 0);
        let mut frames = lines.and_then(|lines| lines.find_frames(address).skip_all_loads().ok());
        let frames = std::iter::from_fn(|| frames.as_mut()?.next().ok()?);
        let source_lines = frames.map(|frame| SourceLine {
            function: (frame.function).and_then(|name| Some(name.demangle().ok()?.into_owned())),
            path: (frame.location.as_ref()).and_then(|location| Some(location.file?.to_owned())),
            line: frame.location.and_then(|location| location.line),
        });
        source_lines.collect()
    }

    /// Returns the directories that the relative paths of a program's own locations start from. Cargo gives the compiler
    /// a relative path only for a member of the workspace.
    pub fn list_workspace_directories(&self) -> BTreeSet<String> {
        let Some(dwarf) = self.get_dwarf() else {
            return BTreeSet::new();
        };
        let mut headers = dwarf.units();
        let units = std::iter::from_fn(|| headers.next().ok()?)
            .filter_map(|header| dwarf.unit(header).ok());
        (units.filter(|unit| (unit.name.as_ref()).is_some_and(|name| !name.starts_with(b"/"))))
            .filter_map(|unit| Some(String::from_utf8_lossy(&unit.comp_dir?).into_owned()))
            .collect()
    }

    /// Returns the directory in which the code at `address` was compiled.
    pub fn find_compilation_directory(&self, address: u64) -> Option<String> {
        let unit = self
            .lines
            .as_ref()?
            .find_dwarf_and_unit(address)
            .skip_all_loads()?;
        Some(String::from_utf8_lossy(unit.comp_dir.as_ref()?).into())
    }
}
