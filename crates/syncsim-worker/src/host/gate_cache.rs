//! The inputs and the known failures of recent gates, which a worker fetches and decodes once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::{CampaignId, Digest};
use syncsim_farm::message::GateTaskInput;
use syncsim_gate::KnownFailure;
use syncsim_triage::{FileChecks, GateInputs};
use tokio::sync::OnceCell;

/// The least recently used values of each type are dropped beyond this count.
const MAX_ENTRY_COUNT: usize = 16;

/// A value, or why its bytes cannot be used. Those have a digest, so a retry would fail alike.
pub(super) type Decoded<T> = Result<Arc<T>, String>;

/// What a task of a gate reads besides its lease's input.
#[derive(Clone)]
pub(super) struct GateData {
    pub inputs: Decoded<GateInputs>,
    /// It is empty for the file check.
    pub known_failures: Decoded<Vec<KnownFailure>>,
}

pub(super) struct GateCache {
    client: FarmClient,
    inputs: DigestCache<GateInputs>,
    known_failures: DigestCache<Vec<KnownFailure>>,
}

impl GateCache {
    pub fn new(client: FarmClient) -> Self {
        Self {
            client,
            inputs: DigestCache(Mutex::default()),
            known_failures: DigestCache(Mutex::default()),
        }
    }

    pub async fn fetch_data(
        &self,
        campaign: CampaignId,
        task: &GateTaskInput,
    ) -> Result<GateData, ClientError> {
        let decode_inputs = |bytes: &[u8]| GateInputs::decode(bytes).map_err(|it| it.to_string());
        let inputs = self.fetch_value(&self.inputs, campaign, task.spec.inputs, decode_inputs);
        let inputs = inputs.await?;
        let known_failures = match &task.judgement {
            None => Ok(Arc::default()),
            Some(judgement) => {
                let digest = judgement.file_checks;
                self.fetch_value(
                    &self.known_failures,
                    campaign,
                    digest,
                    decode_known_failures,
                )
                .await?
            }
        };
        Ok(GateData {
            inputs,
            known_failures,
        })
    }

    /// Concurrent calls share one request. A failed one is not cached.
    async fn fetch_value<T: Send + Sync + 'static>(
        &self,
        cache: &DigestCache<T>,
        campaign: CampaignId,
        digest: Digest,
        decode: fn(&[u8]) -> Result<T, String>,
    ) -> Result<Decoded<T>, ClientError> {
        let download = async || {
            let data = self.client.get_gate_data(campaign, digest).await?;
            // Megabytes of JSON must not delay the worker's heartbeat.
            let decoding = tokio::task::spawn_blocking(move || decode(&data.0).map(Arc::new));
            Ok(decoding
                .await
                .unwrap_or_else(|error| Err(error.to_string())))
        };
        let entry = cache.get_entry(digest);
        entry.get_or_try_init(download).await.cloned()
    }
}

fn decode_known_failures(bytes: &[u8]) -> Result<Vec<KnownFailure>, String> {
    let checks = FileChecks::decode(bytes).map_err(|error| error.to_string())?;
    let known_failures = checks.list_known_failures();
    known_failures.ok_or_else(|| "the check of a known failure's file has failed".to_owned())
}

type Entry<T> = Arc<OnceCell<Decoded<T>>>;

/// The most recently used entry is the last.
struct DigestCache<T>(Mutex<VecDeque<(Digest, Entry<T>)>>);

impl<T> DigestCache<T> {
    fn get_entry(&self, digest: Digest) -> Entry<T> {
        let mut entries = self.0.lock().expect("no holder of the lock panics");
        let index = entries.iter().position(|(key, _)| *key == digest);
        let (_, entry) = index
            .and_then(|index| entries.remove(index))
            .unwrap_or((digest, Entry::default()));
        if entries.len() == MAX_ENTRY_COUNT {
            entries.pop_front();
        }
        entries.push_back((digest, entry.clone()));
        entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_drops_only_the_least_recently_used_entry() {
        let cache = DigestCache::<()>(Mutex::default());
        let get_entry = |index: usize| cache.get_entry(Digest([index as u8; 32]));
        for index in (0..MAX_ENTRY_COUNT).chain([0, MAX_ENTRY_COUNT]) {
            _ = get_entry(index).set(Ok(Arc::default()));
        }
        let is_cached = |index| get_entry(index).initialized();
        assert_eq!([0, 2, 1].map(is_cached), [true, true, false]);
    }
}
