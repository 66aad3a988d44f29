//! What a node does only in an execution for `syncsim build`; see `BuildStep`.

use base64::prelude::{BASE64_STANDARD, Engine};
use syncsim_core::engine::Context;
use syncsim_core::engine::file_system::{Access, OpenMode};

use crate::manifest::OUTPUT_LINE_PREFIX;

const OUTPUT_CHUNK_BYTES: usize = 48 << 10;
const ANY_PORT: u16 = 0;

/// The kernel resets a connection for which it has no socket. Until then, a client runs the code that sends a request.
pub fn accept_all_connections(context: &mut Context<'_>) {
    context.listen(ANY_PORT).expect("the node has no listener");
}

/// If the file cannot be read, the log lacks the empty last line.
pub fn log_output_file(context: &mut Context<'_>, path: &str) {
    let Ok(handle) = context.open_path(path, Access::Read, OpenMode::Existing) else {
        return;
    };
    let mut offset = 0;
    while let Ok(bytes) = context.read_handle(handle, offset, OUTPUT_CHUNK_BYTES) {
        offset += bytes.len() as u64;
        let text = BASE64_STANDARD.encode(bytes);
        context.log(format_args!("{OUTPUT_LINE_PREFIX}{text}"));
        if text.is_empty() {
            return;
        }
    }
}
