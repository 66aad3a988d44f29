//! Writes simulated disks as ordinary files.
//!
//! An engine chooses the names, so none may leave the directory, and no symbolic link is created.

use std::borrow::Cow;
use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use serde_json::{Value, json};
use syncsim_core::id::NodeId;
use syncsim_core::trace::inspection::{EntryKind, InspectionRecord};

use super::disk_layout::DiskLayout;
use super::state::{Device, ExecutionState};
use crate::error::{CliError, CliResult};
use crate::terminal::quote_path;

const KEY_VALUE_FILE_NAME: &str = "key_value.jsonl";
const LINKS_FILE_NAME: &str = "links.jsonl";
const ESCAPED_CHARACTERS: &AsciiSet = &CONTROLS.add(b'%').add(b'/').add(b'\\').add(b'.');

/// Old files beside a database, such as its write-ahead log, would change what it contains.
pub fn check_export_directory(directory: &Path) -> CliResult<()> {
    match fs::read_dir(directory).map(|mut entries| entries.next().is_none()) {
        Ok(true) => Ok(()),
        Ok(false) => Err(CliError::InvalidInput(format!(
            "--export-disk needs a new or empty directory, and {} has files",
            quote_path(directory)
        ))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(CliError::from_io("read", directory)(error)),
    }
}

/// Returns the directory of each device.
pub fn export_disks(state: &ExecutionState, directory: &Path) -> CliResult<Vec<PathBuf>> {
    let backend_devices = state.devices.iter();
    let backend_devices = backend_devices.filter(|device| device.state.node == NodeId::Backend);
    let has_several_backend_devices = backend_devices.count() > 1;
    let export_device = |device: &Device| {
        let service = device.processes.first().map(|process| &process.state.name);
        let name = match (device.state.node, service) {
            (NodeId::Client(client), _) => format!("client-{}", client.0),
            (NodeId::Backend, Some(Some(name))) if has_several_backend_devices => {
                escape_name(&format!("backend-{name}")).into_owned()
            }
            (NodeId::Backend, _) => "backend".to_owned(),
        };
        let path = directory.join(name);
        write_disk(&device.disk_records, &path).map_err(CliError::from_io("write to", &path))?;
        Ok(path)
    };
    state.devices.iter().map(export_device).collect()
}

fn write_disk(records: &[InspectionRecord], directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let layout = DiskLayout::new(records);
    let mut current_file = None;
    let mut key_value_lines = Vec::new();
    let mut link_lines = Vec::new();
    for record in records {
        match record {
            InspectionRecord::Entry { path, kind, .. } => {
                let Some(exported_path) = layout.find_exported_path(path, kind) else {
                    current_file = None;
                    continue;
                };
                let mut real_path = directory.to_owned();
                let names = exported_path.into_iter();
                real_path.extend(names.map(|name| escape_name(name).into_owned()));
                fs::create_dir_all(real_path.parent().unwrap_or(directory))?;
                match kind {
                    EntryKind::Directory => fs::create_dir_all(real_path)?,
                    EntryKind::File { length } => {
                        current_file
                            .insert(File::create_new(real_path)?)
                            .set_len(*length)?;
                    }
                    EntryKind::SymbolicLink { target } => {
                        link_lines.push(json!({"path": path.join("/"), "target": target}));
                    }
                }
            }
            InspectionRecord::Content { offset, bytes } => {
                if let Some(file) = &mut current_file {
                    file.seek(SeekFrom::Start(*offset))?;
                    file.write_all(bytes)?;
                }
            }
            InspectionRecord::KeyValue { key, value } => {
                let fields = [encode_field("key", key), encode_field("value", value)];
                key_value_lines.push(Value::Object(fields.into_iter().collect()));
            }
            _ => {}
        }
    }
    write_json_lines(&key_value_lines, &directory.join(KEY_VALUE_FILE_NAME))?;
    write_json_lines(&link_lines, &directory.join(LINKS_FILE_NAME))
}

/// Percent-encodes a name that would otherwise not be one new entry of its directory.
fn escape_name(name: &str) -> Cow<'_, str> {
    match name {
        "" => "%".into(),
        "." | ".." => utf8_percent_encode(name, ESCAPED_CHARACTERS).into(),
        _ if name.contains(['/', '\\', '\0']) => {
            utf8_percent_encode(name, ESCAPED_CHARACTERS).into()
        }
        _ => name.into(),
    }
}

/// Bytes that are not UTF-8 get the field `NAME_hex`.
fn encode_field(name: &str, bytes: &[u8]) -> (String, Value) {
    match std::str::from_utf8(bytes) {
        Ok(text) => (name.to_owned(), text.into()),
        Err(_) => (format!("{name}_hex"), hex::encode(bytes).into()),
    }
}

/// Creates no file for no lines.
fn write_json_lines(lines: &[Value], path: &Path) -> io::Result<()> {
    if lines.is_empty() {
        return Ok(());
    }
    let mut writer = BufWriter::new(File::create_new(path)?);
    for line in lines {
        writeln!(writer, "{line}")?;
    }
    writer.flush()
}

#[cfg(test)]
mod tests {
    use syncsim_core::engine::FileId;

    use super::*;

    #[test]
    fn file_of_opfs_gets_its_name_and_its_content() {
        let root = tempfile::tempdir().unwrap();
        let create_entry = |path: &str, inode, length| InspectionRecord::Entry {
            path: path.split('/').map(str::to_owned).collect(),
            file: FileId(inode),
            kind: EntryKind::File { length },
        };
        let create_content = |bytes: &[u8]| InspectionRecord::Content {
            offset: 0,
            bytes: bytes.to_vec(),
        };
        let records = [
            create_entry(".syncsim.opfs-content/7", 8, 4),
            create_content(b"rows"),
            // Its name was removed.
            create_entry(".syncsim.opfs-content/5", 6, 3),
            create_content(b"old"),
            create_entry(".syncsim.opfs/app/notes.db", 7, 0),
        ];
        write_disk(&records, root.path()).unwrap();
        let content = fs::read(root.path().join("opfs/app/notes.db")).unwrap();
        assert_eq!(content, b"rows");
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }

    #[test]
    fn no_name_or_link_leaves_the_directory() {
        let root = tempfile::tempdir().unwrap();
        let create_entry = |name: &str, kind| InspectionRecord::Entry {
            path: vec![name.to_owned()],
            file: FileId(1),
            kind,
        };
        let target = "/".to_owned();
        let records = [
            create_entry("..", EntryKind::Directory),
            create_entry("link", EntryKind::SymbolicLink { target }),
            create_entry("../../outside", EntryKind::File { length: 4 }),
            InspectionRecord::Content {
                offset: 2,
                bytes: b"a".to_vec(),
            },
        ];
        let directory = root.path().join("client-0");
        write_disk(&records, &directory).unwrap();
        let list_names = |path: &Path| {
            let entries = fs::read_dir(path).unwrap();
            let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
            names.sort();
            names
        };
        assert_eq!(list_names(root.path()), ["client-0"]);
        assert_eq!(list_names(&directory), ["files", "links.jsonl"]);
        let file_name = "%2E%2E%2F%2E%2E%2Foutside";
        assert_eq!(list_names(&directory.join("files")), ["%2E%2E", file_name]);
        let content = fs::read(directory.join("files").join(file_name)).unwrap();
        assert_eq!(content, b"\0\0a\0");
    }
}
