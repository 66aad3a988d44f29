//! Keeps compiled modules in the user's cache, each after a digest.
//!
//! wasmtime's own cache has no checksum, so it would execute damaged machine code.

use std::cmp::Reverse;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use wasmtime::{Engine, Module};

const MAX_FILE_COUNT: usize = 16;

/// Compiles `runner`, unless `directory` has the result. Without a usable `directory`, every process compiles for itself.
pub fn load_or_compile_module(
    engine: &Engine,
    runner: &[u8],
    directory: Option<&Path>,
) -> wasmtime::Result<Module> {
    let Some(directory) = directory else {
        return Module::new(engine, runner);
    };
    let key = compute_key(engine, runner);
    let path = directory.join(key.to_hex().as_str());
    if let Some(module) = read_module(engine, &path, key) {
        return Ok(module);
    }
    let module = Module::new(engine, runner)?;
    if let Ok(artifact) = module.serialize() {
        _ = write_artifact(directory, &path, key, &artifact);
        _ = evict_files(directory);
    }
    Ok(module)
}

fn compute_key(engine: &Engine, runner: &[u8]) -> blake3::Hash {
    let mut settings_hasher = DefaultHasher::new();
    (engine.precompile_compatibility_hash()).hash(&mut settings_hasher);
    let mut hasher = blake3::Hasher::new();
    hasher.update(&settings_hasher.finish().to_le_bytes());
    hasher.update(runner).finalize()
}

#[allow(unsafe_code)]
fn read_module(engine: &Engine, path: &Path, key: blake3::Hash) -> Option<Module> {
    let content = fs::read(path).ok()?;
    let (digest, artifact) = content.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    if blake3::keyed_hash(key.as_bytes(), artifact) != *digest {
        return None;
    }
    _ = File::open(path).and_then(|file| file.set_modified(SystemTime::now()));
    // SAFETY: the digest shows that `artifact` is what `Module::serialize` returned for `key`, and no
    // confined engine can write the user's cache.
    unsafe { Module::deserialize(engine, artifact) }.ok()
}

fn write_artifact(
    directory: &Path,
    path: &Path,
    key: blake3::Hash,
    artifact: &[u8],
) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(blake3::keyed_hash(key.as_bytes(), artifact).as_bytes())?;
    file.write_all(artifact)?;
    file.persist(path)?;
    Ok(())
}

/// Keeps the `MAX_FILE_COUNT` most recently used files.
fn evict_files(directory: &Path) -> io::Result<()> {
    let mut entries = Vec::from_iter(fs::read_dir(directory)?.flatten());
    entries.sort_by_cached_key(|it| Reverse(it.metadata().and_then(|it| it.modified()).ok()));
    (entries.iter().skip(MAX_FILE_COUNT)).try_for_each(|entry| fs::remove_file(entry.path()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    /// Returns a module whose only content is a custom section with the name `name_byte`.
    fn create_runner(name_byte: u8) -> Vec<u8> {
        [b"\0asm\x01\0\0\0\0\x02\x01".as_slice(), &[name_byte]].concat()
    }

    #[test]
    fn damaged_file_is_replaced_and_an_intact_one_is_used() {
        let directory = tempfile::tempdir().unwrap();
        let engine = Engine::default();
        let runner = create_runner(b'a');
        let path = (directory.path()).join(compute_key(&engine, &runner).to_hex().as_str());
        let load_module = || {
            load_or_compile_module(&engine, &runner, Some(directory.path())).unwrap();
            (fs::read(&path).unwrap(), path.metadata().unwrap().ino())
        };
        let (intact_content, inode) = load_module();
        assert_eq!(load_module().1, inode);
        for index in (0..intact_content.len()).step_by(97) {
            let mut content = intact_content.clone();
            content[index] ^= 1;
            for damaged_content in [&content[..], &intact_content[..index]] {
                fs::write(&path, damaged_content).unwrap();
                assert!(load_module().0 == intact_content, "byte {index}");
            }
        }
    }

    #[test]
    fn file_count_is_bounded_and_an_unusable_directory_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let engine = Engine::default();
        for runner in (b'a'..=b'z').map(create_runner) {
            for path in [directory.path(), "/dev/null/wasm".as_ref()] {
                load_or_compile_module(&engine, &runner, Some(path)).unwrap();
            }
        }
        assert_eq!(directory.path().read_dir().unwrap().count(), MAX_FILE_COUNT);
    }
}
