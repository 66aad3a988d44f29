//! Where each entry of a simulated disk goes in its exported directory.
//!
//! The JavaScript host keeps the names of a browser's origin private file system apart from their
//! content, in files that the names' inodes number (`opfs/disk.ts`). The export joins the two.

use std::collections::BTreeMap;

use syncsim_core::trace::inspection::{EntryKind, InspectionRecord};

const FILES_DIRECTORY_NAME: &str = "files";
const OPFS_DIRECTORY_NAME: &str = "opfs";
const OPFS_NAMES_ROOT: &str = ".syncsim.opfs";
const OPFS_CONTENT_ROOT: &str = ".syncsim.opfs-content";

pub struct DiskLayout<'a> {
    /// The path of each file of OPFS, by the name of its content.
    opfs_paths: BTreeMap<String, &'a [String]>,
}

impl<'a> DiskLayout<'a> {
    pub fn new(records: &'a [InspectionRecord]) -> Self {
        let mut opfs_paths = BTreeMap::new();
        for record in records {
            if let InspectionRecord::Entry { path, file, .. } = record
                && let [root, names @ ..] = path.as_slice()
                && root == OPFS_NAMES_ROOT
            {
                opfs_paths.insert(file.0.to_string(), names);
            }
        }
        Self { opfs_paths }
    }

    /// Returns `None` for an entry that the engine cannot see.
    pub fn find_exported_path(&self, path: &'a [String], kind: &EntryKind) -> Option<Vec<&'a str>> {
        let (root, names) = match (path, kind) {
            ([root, names @ ..], EntryKind::Directory) if root == OPFS_NAMES_ROOT => {
                (OPFS_DIRECTORY_NAME, names)
            }
            ([root, name], _) if root == OPFS_CONTENT_ROOT => {
                (OPFS_DIRECTORY_NAME, *self.opfs_paths.get(name)?)
            }
            ([root, ..], _) if root.starts_with(OPFS_NAMES_ROOT) => return None,
            _ => (FILES_DIRECTORY_NAME, path),
        };
        let names = names.iter().map(String::as_str);
        Some(std::iter::once(root).chain(names).collect())
    }
}
