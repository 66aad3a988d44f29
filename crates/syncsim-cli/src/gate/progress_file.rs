//! The judgements of an unfinished gate that runs without a farm, from which the same command resumes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use syncsim_farm::id::Digest;
use syncsim_gate::Judgement;

use crate::error::{CliError, CliResult};
use crate::output::write_file_atomically;

#[derive(Serialize, Deserialize)]
struct Line {
    /// The digest of everything that the judgement depends on, including the version of the gate.
    key: Digest,
    judgement: Judgement,
    /// The digest of the other two fields.
    checksum: Digest,
}

/// It is never synced and a failed write is ignored, because a lost or damaged line is only computed again.
pub struct ProgressFile {
    file: File,
}

impl ProgressFile {
    /// Also returns the judgements of the intact lines, by key.
    pub fn open(path: &Path) -> CliResult<(Self, BTreeMap<Digest, Judgement>)> {
        let mut judgements = BTreeMap::new();
        let lines = File::open(path)
            .into_iter()
            .flat_map(|file| BufReader::new(file).split(b'\n'));
        for bytes in lines.map_while(Result::ok) {
            if let Ok(line) = serde_json::from_slice::<Line>(&bytes)
                && line.checksum == compute_digest(&(line.key, &line.judgement))
            {
                judgements.insert(line.key, line.judgement);
            }
        }
        // Replacing the file drops a torn last line, and does not write through a symbolic link.
        let lines = (judgements.iter()).flat_map(|(&key, judgement)| encode_line(key, judgement));
        write_file_atomically(path, &Vec::from_iter(lines))?;
        let file = File::options()
            .append(true)
            .open(path)
            .map_err(CliError::from_io("open", path))?;
        Ok((Self { file }, judgements))
    }

    pub fn save_judgement(&mut self, key: Digest, judgement: &Judgement) {
        _ = self.file.write_all(&encode_line(key, judgement));
    }
}

pub fn compute_digest(value: &impl Serialize) -> Digest {
    Digest::from_content(
        &serde_json::to_vec(value).expect("the gate's inputs have a JSON encoding"),
    )
}

fn encode_line(key: Digest, judgement: &Judgement) -> Vec<u8> {
    let line = Line {
        key,
        judgement: judgement.clone(),
        checksum: compute_digest(&(key, judgement)),
    };
    let mut bytes = serde_json::to_vec(&line).expect("a judgement has a JSON encoding");
    bytes.push(b'\n');
    bytes
}
