//! Reads a build of format version 1, which is one blob: the magic bytes, the version, the BLAKE3
//! digest of the rest, a length-prefixed manifest, the runner, and the files.

use std::collections::BTreeMap;

use serde::Deserialize;
use syncsim_blob::{BUILD_MAGIC, Blob};
use syncsim_runner::protocol::EngineConfiguration;

use super::index::{BuildLayout, decode_message};
use super::{FileContent, report_corruption, report_read_error};
use crate::ExecutorError;

/// The key of the metadata whose value is a JSON object from each repeated file to its stored one.
const ALIASES_KEY: &str = "file_aliases";

#[derive(Deserialize)]
struct Manifest {
    configuration: EngineConfiguration,
    runner_bytes: usize,
    /// The length of each file, in the order in which they follow the runner.
    file_bytes: BTreeMap<String, usize>,
}

pub(super) fn decode_build(blob: &Blob) -> Result<BuildLayout, ExecutorError> {
    let bytes = blob.read_content().map_err(report_read_error)?;
    let (_, body) = (bytes.strip_prefix(BUILD_MAGIC))
        .and_then(|rest| rest.strip_prefix(&1_u32.to_le_bytes())?.split_first_chunk())
        .filter(|(checksum, body)| blake3::hash(body) == **checksum)
        .ok_or_else(report_corruption)?;
    let (manifest, rest): (Manifest, _) = decode_message(body)?;
    let mut offset = bytes.len() - rest.len();
    let mut take_content = |length: usize| {
        let range = offset..offset.saturating_add(length);
        offset = range.end;
        let blob = blob.clone();
        FileContent { blob, range }
    };
    let runner = take_content(manifest.runner_bytes);
    let mut files: BTreeMap<_, _> = (manifest.file_bytes.into_iter())
        .map(|(path, length)| (path, take_content(length)))
        .collect();
    if offset != bytes.len() {
        return Err(report_corruption());
    }
    let aliases: BTreeMap<String, String> = (manifest.configuration.metadata.get(ALIASES_KEY))
        .and_then(|text| serde_json::from_str(text).ok())
        .unwrap_or_default();
    for (alias, path) in aliases {
        let content = files.get(&path).ok_or_else(report_corruption)?.clone();
        files.insert(alias, content);
    }
    Ok(BuildLayout {
        configuration: manifest.configuration,
        runner,
        files,
    })
}
