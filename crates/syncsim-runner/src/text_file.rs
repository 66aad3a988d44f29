//! Reads a file that a user provides, within a bound on memory.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

/// Returns the text of the file at `path`. The error does not name the file.
pub fn read_text_file(path: &Path, max_bytes: usize) -> io::Result<String> {
    let file = File::open(path)?;
    let mut bytes = Vec::new();
    // A pipe or device has no length.
    let is_too_large = file.metadata()?.len() > max_bytes as u64
        || file.take(max_bytes as u64 + 1).read_to_end(&mut bytes)? > max_bytes;
    if is_too_large {
        let message = format!("it is larger than the limit of {max_bytes} bytes");
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    String::from_utf8(bytes).map_err(|error| {
        let message = format!("it is not UTF-8 text ({error}); save it as UTF-8");
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}
