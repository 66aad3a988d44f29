//! The highest log ID that a farm has confirmed to a client.

use std::path::{Path, PathBuf};
use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use crate::id::{ClusterId, LogId};

const STATE_VERSION: u32 = 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct State {
    version: u32,
    cluster_id: ClusterId,
    log_id: LogId,
}

/// Any confirmed log ID is a valid lower bound. So a state file that is missing, unwritable or
/// overwritten by a concurrent command weakens the check, but never causes a false report.
pub(super) struct Watermark {
    state: Mutex<State>,
    state_file: Option<PathBuf>,
}

impl Watermark {
    pub(super) fn load(cluster_id: ClusterId, state_file: Option<PathBuf>) -> Self {
        let saved = state_file.as_deref().and_then(read_state);
        let state = saved
            .filter(|state| state.version == STATE_VERSION && state.cluster_id == cluster_id)
            .unwrap_or(State {
                version: STATE_VERSION,
                cluster_id,
                log_id: LogId::default(),
            });
        Self {
            state: Mutex::new(state),
            state_file,
        }
    }

    pub(super) fn get_log_id(&self) -> LogId {
        self.state
            .lock()
            .expect("no holder of the lock panics")
            .log_id
    }

    pub(super) fn advance(&self, log_id: LogId) {
        let mut state = self.state.lock().expect("no holder of the lock panics");
        if log_id <= state.log_id {
            return;
        }
        state.log_id = log_id;
        if let Some(path) = &self.state_file
            && let Err(error) = write_state(path, &state)
        {
            tracing::debug!(path = %path.display(), %error, "cannot save the confirmed log ID");
        }
    }
}

fn read_state(path: &Path) -> Option<State> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

fn write_state(path: &Path, state: &State) -> std::io::Result<()> {
    let file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    std::fs::write(file.path(), serde_json::to_vec(state)?)?;
    file.persist(path)?;
    Ok(())
}
