//! The conclusions of an unfinished gate, from which the same command resumes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use syncsim_farm::id::Digest;
use syncsim_gate::Conclusion;

use crate::error::{CliError, CliResult};
use crate::output::write_file_atomically;

#[derive(Serialize, Deserialize)]
struct Line {
    /// The digest of everything that the conclusion depends on, including the version of the gate.
    key: Digest,
    conclusion: Conclusion,
    /// The digest of the other two fields.
    checksum: Digest,
}

/// It is never synced and a failed write is ignored, because a lost or damaged line is only computed again.
pub struct ProgressFile {
    file: File,
}

impl ProgressFile {
    /// Also returns the conclusions of the intact lines, by key.
    pub fn open(path: &Path) -> CliResult<(Self, BTreeMap<Digest, Conclusion>)> {
        let mut conclusions = BTreeMap::new();
        let lines = File::open(path)
            .into_iter()
            .flat_map(|file| BufReader::new(file).split(b'\n'));
        for bytes in lines.map_while(Result::ok) {
            if let Ok(line) = serde_json::from_slice::<Line>(&bytes)
                && line.checksum == compute_digest(&(line.key, &line.conclusion))
            {
                conclusions.insert(line.key, line.conclusion);
            }
        }
        // Replacing the file drops a torn last line, and does not write through a symbolic link.
        let lines =
            (conclusions.iter()).flat_map(|(&key, conclusion)| encode_line(key, conclusion));
        write_file_atomically(path, &Vec::from_iter(lines))?;
        let file = File::options()
            .append(true)
            .open(path)
            .map_err(CliError::from_io("open", path))?;
        Ok((Self { file }, conclusions))
    }

    pub fn save_conclusion(&mut self, key: Digest, conclusion: &Conclusion) {
        _ = self.file.write_all(&encode_line(key, conclusion));
    }
}

pub fn compute_digest(value: &impl Serialize) -> Digest {
    Digest::from_content(
        &serde_json::to_vec(value).expect("the gate's inputs have a JSON encoding"),
    )
}

fn encode_line(key: Digest, conclusion: &Conclusion) -> Vec<u8> {
    let line = Line {
        key,
        conclusion: conclusion.clone(),
        checksum: compute_digest(&(key, conclusion)),
    };
    let mut bytes = serde_json::to_vec(&line).expect("a conclusion has a JSON encoding");
    bytes.push(b'\n');
    bytes
}
