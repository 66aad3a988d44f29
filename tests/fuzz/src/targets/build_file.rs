//! Build files and bare runners.

use syncsim_blob::Blob;
use syncsim_runner::protocol::{MARKER_SECTION_NAME, PROTOCOL_VERSION};

use crate::build::{Build, BuildContent};

/// The length of the magic bytes and the format version.
const CHECKSUM_OFFSET: usize = 18;

pub fn check_input(input: &[u8]) {
    check_build(input.to_vec());
    // The blob list has the digest of the index, which would hide that from the fuzzer.
    let blobs = [b"root", input, &create_wasm_module(), b"content"];
    _ = Build::from_blobs(
        blobs.map(|bytes| Blob::from_content(bytes.into())).into(),
        None,
    );
    // In version 1, a mutation invalidates the checksum, which would hide the manifest from the fuzzer.
    let mut bytes = input.to_vec();
    let rest = bytes.get_mut(CHECKSUM_OFFSET..);
    if let Some((checksum, body)) = rest.and_then(|rest| rest.split_first_chunk_mut()) {
        *checksum = blake3::hash(body).into();
        check_build(bytes);
    }
}

fn check_build(bytes: Vec<u8>) {
    if let Ok(build) = Build::from_bytes(bytes) {
        let _ = build.get_runner_file().check_compatibility();
        for (_, content) in build.list_files() {
            let bytes = content.read_bytes().expect("the build is in memory");
            assert_eq!(bytes.len() as u64, content.get_size());
        }
    }
}

fn create_wasm_module() -> Vec<u8> {
    let marker = [
        MARKER_SECTION_NAME.as_bytes(),
        &PROTOCOL_VERSION.to_le_bytes(),
    ]
    .concat();
    let section_header = [0, marker.len() as u8 + 1, MARKER_SECTION_NAME.len() as u8];
    [&b"\0asm\x01\0\0\0"[..], &section_header, &marker].concat()
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    let wasm_module = create_wasm_module();
    let build = Build::new(BuildContent {
        runner: wasm_module.clone(),
        files: [("engine/main.js".into(), b"content".into())].into(),
        metadata: [("command".into(), "[\"node\"]".into())].into(),
        ..BuildContent::default()
    });
    let build = build.expect("the sample module has the marker section");
    let mut file = Vec::new();
    build.write_to(&mut file).expect("the build is in memory");
    let index = build.list_blobs()[1].read_content();
    let index = index.expect("the build is in memory").to_vec();
    let mut inputs = vec![wasm_module, file, index];
    // A small native executable, where the host has one at this path.
    inputs.extend(std::fs::read("/usr/bin/true"));
    inputs
}
