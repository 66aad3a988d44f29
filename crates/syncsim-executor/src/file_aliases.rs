//! Files of a build that have the content of another one, which is stored only once.
//!
//! Two versions of an engine mostly hold the same interpreter and libraries.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// The key of a build's metadata whose value is a JSON object from each alias to its stored file.
const ALIASES_KEY: &str = "file_aliases";
/// A smaller file is not worth an entry, because every execution gets the metadata.
const MIN_ALIASED_BYTES: usize = 64 << 10;

pub fn list_aliases(metadata: &BTreeMap<String, String>) -> BTreeMap<String, String> {
    let aliases = metadata.get(ALIASES_KEY);
    (aliases.and_then(|text| serde_json::from_str(text).ok())).unwrap_or_default()
}

/// Replaces each repeated one of `files` with an alias in `metadata`.
pub fn replace_repeated_files(
    files: &mut BTreeMap<String, Vec<u8>>,
    metadata: &mut BTreeMap<String, String>,
) {
    let mut stored_paths = BTreeMap::new();
    let mut aliases = BTreeMap::new();
    for (path, bytes) in files
        .iter()
        .filter(|file| file.1.len() >= MIN_ALIASED_BYTES)
    {
        match stored_paths.entry(*blake3::hash(bytes).as_bytes()) {
            Entry::Vacant(entry) => _ = entry.insert(path.clone()),
            Entry::Occupied(entry) => _ = aliases.insert(path.clone(), entry.get().clone()),
        }
    }
    files.retain(|path, _| !aliases.contains_key(path));
    metadata.insert(ALIASES_KEY.into(), serde_json::json!(aliases).to_string());
}
