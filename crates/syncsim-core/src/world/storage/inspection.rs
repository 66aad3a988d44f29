//! Lists a disk's content as its processes read it, so with the unsynced changes.

use super::Disk;
use super::directory::ROOT;
use crate::trace::inspection::{EntryKind, InspectionRecord};

const CONTENT_RECORD_BYTES: usize = 64 << 10;

impl Disk {
    pub(in crate::world) fn visit_content(&self, visit_record: &mut dyn FnMut(InspectionRecord)) {
        let mut directories = vec![(Vec::new(), ROOT)];
        while let Some((directory_path, directory)) = directories.pop() {
            for (name, &file) in self.get_entries(directory).into_iter().flatten() {
                let path = [directory_path.as_slice(), std::slice::from_ref(name)].concat();
                let attributes = self.get_attributes(file);
                let content = self.read_file(file);
                let kind = match attributes.and_then(|attributes| attributes.link_target) {
                    Some(target) => EntryKind::SymbolicLink { target },
                    None if self.is_directory(file) => {
                        directories.push((path.clone(), file));
                        EntryKind::Directory
                    }
                    None => EntryKind::File {
                        length: content.len() as u64,
                    },
                };
                let is_file = matches!(kind, EntryKind::File { .. });
                visit_record(InspectionRecord::Entry { path, file, kind });
                // Databases preallocate their logs, so most of a disk may be zeros.
                for (index, chunk) in content.chunks(CONTENT_RECORD_BYTES).enumerate() {
                    if is_file && chunk.iter().any(|&byte| byte != 0) {
                        visit_record(InspectionRecord::Content {
                            offset: (index * CONTENT_RECORD_BYTES) as u64,
                            bytes: chunk.to_vec(),
                        });
                    }
                }
            }
        }
        for (key, value) in self.scan_prefix(&[]) {
            visit_record(InspectionRecord::KeyValue {
                key: key.to_vec(),
                value: value.to_vec(),
            });
        }
    }
}
