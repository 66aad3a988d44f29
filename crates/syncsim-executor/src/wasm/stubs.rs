//! Replaces stubs of the standard library with traps, so that a call ends a task as it does natively.
//!
//! The stubs of `wasm32-unknown-unknown` never call the host, and only their symbols identify them.
//! A stub that the compiler has inlined keeps its behavior.

use std::ops::Range;

use object::{Object, ObjectSymbol, SymbolKind};
use syncsim_runner::source_path::SourceFrame;
use syncsim_runner::termination::TerminationCause;
use syncsim_symbols::demangle_name;
use wasmparser::{Parser, Payload};

/// An export that ends the task with its argument as the exit status. Earlier releases' runners lack it.
const EXIT_EXPORT_NAME: &str = "syncsim_exit";
const UNREACHABLE_OPCODE: u8 = 0x00;
const CALL_OPCODE: u8 = 0x10;
const LOCAL_GET_OPCODE: u8 = 0x20;
const END_OPCODE: u8 = 0x0b;

/// Functions of `std::fs` and `std::sys::fs`. Any other may share its code with an unrelated function.
const FILE_FUNCTIONS: [&str; 25] = [
    "DirBuilder::_create",
    "DirBuilder::create",
    "File::create",
    "File::create_new",
    "File::open",
    "OpenOptions::open",
    "canonicalize",
    "copy",
    "create_dir",
    "create_dir_all",
    "exists",
    "hard_link",
    "metadata",
    "read",
    "read_dir",
    "read_link",
    "read_to_string",
    "remove_dir",
    "remove_dir_all",
    "remove_file",
    "rename",
    "set_permissions",
    "symlink",
    "symlink_metadata",
    "write",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stub {
    /// The text describes the operation, as in `TerminationCause::Trap`.
    Unsupported(&'static str),
    /// An instance has one thread, so a channel operation that blocks never returns.
    BlockingChannelOperation,
    Exit,
}

impl Stub {
    fn from_name(demangled_name: &str) -> Option<Self> {
        // The mangling scheme v0 gives `<std::fs::File>::open::<&str>`.
        let name = demangled_name.split("::<").next()?.replace(['<', '>'], "");
        let path = name.strip_prefix("std::")?;
        let file_function = path.trim_start_matches("sys::").strip_prefix("fs::");
        Some(match path {
            "path::Path::is_dir" | "path::Path::is_file" | "path::Path::is_symlink" => {
                Self::Unsupported("accessed the file system")
            }
            _ if file_function.is_some_and(|name| FILE_FUNCTIONS.contains(&name)) => {
                Self::Unsupported("accessed the file system")
            }
            "net::tcp::TcpListener::bind"
            | "net::tcp::TcpStream::connect"
            | "net::tcp::TcpStream::connect_timeout"
            | "net::udp::UdpSocket::bind" => Self::Unsupported("opened a socket"),
            "process::Command::output" | "process::Command::spawn" | "process::Command::status" => {
                Self::Unsupported("spawned a process")
            }
            "sync::mpmc::context::Context::new" => Self::BlockingChannelOperation,
            "process::exit" => Self::Exit,
            _ => return None,
        })
    }
}

/// Returns true if `frame` is in the stub of `RwLock`, which aborts where a native thread waits.
pub fn is_lock_stub(frame: &SourceFrame) -> bool {
    frame.function.contains("::rwlock::no_threads::")
        || (frame.location.as_ref()).is_some_and(|path| path.contains("/rwlock/no_threads.rs"))
}

#[derive(Clone, Default)]
pub struct TrappedStubs {
    /// The functions that now trap, by their addresses relative to the code section.
    functions: Vec<(Range<u64>, TerminationCause)>,
    /// False for the runner of an earlier release, whose saved results rest on its stubs.
    is_enabled: bool,
}

impl TrappedStubs {
    /// Returns true if `cause` is an abort that may come from a stub.
    pub fn is_abort_ambiguous(&self, cause: &TerminationCause) -> bool {
        self.is_enabled && matches!(cause, TerminationCause::Crash(text) if text == "abort")
    }

    /// Returns the cause that a trap at `address` stands for, if that is in a stub.
    pub fn find_cause(&self, address: u64) -> Option<TerminationCause> {
        let (_, cause) = self
            .functions
            .iter()
            .find(|(it, _)| it.contains(&address))?;
        Some(cause.clone())
    }
}

/// Overwrites the stubs in `runner`, which is a copy of `file`. No address changes, so the line tables stay valid.
pub fn replace_stubs(
    file: &object::File<'_>,
    code_offset: u64,
    runner: &mut [u8],
    is_valid_module: impl Fn(&[u8]) -> bool,
) -> TrappedStubs {
    let mut trapped_stubs = TrappedStubs::default();
    let Some(exit_index) = find_export_index(runner, EXIT_EXPORT_NAME) else {
        return trapped_stubs;
    };
    trapped_stubs.is_enabled = true;
    for symbol in file.symbols().filter(|it| it.kind() == SymbolKind::Text) {
        let Some(stub) = Stub::from_name(&demangle_name(symbol.name().unwrap_or_default())) else {
            continue;
        };
        let addresses = symbol.address()..symbol.address() + symbol.size();
        let offsets =
            (code_offset + addresses.start) as usize..(code_offset + addresses.end) as usize;
        let cause = match stub {
            Stub::Unsupported(operation) => TerminationCause::Trap(operation.into()),
            Stub::BlockingChannelOperation => TerminationCause::Crash("deadlock".into()),
            Stub::Exit => {
                let mut candidate = runner.to_vec();
                overwrite_body(
                    candidate.get_mut(offsets).unwrap_or_default(),
                    &encode_call(exit_index),
                );
                // Link-time optimization can remove the parameter that the call passes on.
                if is_valid_module(&candidate) {
                    runner.copy_from_slice(&candidate);
                }
                continue;
            }
        };
        overwrite_body(runner.get_mut(offsets).unwrap_or_default(), &[]);
        trapped_stubs.functions.push((addresses, cause));
    }
    trapped_stubs
}

fn find_export_index(runner: &[u8], name: &str) -> Option<u32> {
    let mut payloads = Parser::new(0).parse_all(runner).map_while(Result::ok);
    let exports = payloads.find_map(|payload| match payload {
        Payload::ExportSection(exports) => Some(exports),
        _ => None,
    })?;
    let mut exports = exports.into_iter().map_while(Result::ok);
    Some(exports.find(|export| export.name == name)?.index)
}

/// Returns instructions that pass the first parameter to a function. Its index takes 3 bytes of LEB128, which fit into `exit`.
fn encode_call(function_index: u32) -> [u8; 6] {
    let [low, middle, high] = [0, 7, 14].map(|shift| (function_index >> shift) as u8 & 0x7f);
    [
        LOCAL_GET_OPCODE,
        0,
        CALL_OPCODE,
        low | 0x80,
        middle | 0x80,
        high,
    ]
}

/// Makes `body` declare no local, run `instructions` and trap. A `body` that is too short for that stays unchanged.
fn overwrite_body(body: &mut [u8], instructions: &[u8]) {
    if let [local_count, code @ .., end] = body
        && code.len() > instructions.len()
    {
        *local_count = 0;
        code.fill(UNREACHABLE_OPCODE);
        code[..instructions.len()].copy_from_slice(instructions);
        *end = END_OPCODE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stubs_are_recognized_in_both_mangling_schemes() {
        let file_access = Some(Stub::Unsupported("accessed the file system"));
        for (name, expected) in [
            ("std::fs::File::open", file_access),
            ("<std::fs::File>::open::<&str>", file_access),
            ("std::sys::fs::metadata", file_access),
            ("std::fs::OpenOptions::read", None),
            ("<std::fs::File as std::io::Read>::read", None),
            ("notes::fs::read", None),
        ] {
            assert_eq!(Stub::from_name(name), expected, "{name}");
        }
    }
}
