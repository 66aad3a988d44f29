//! Runs openraft's storage suite on the log and the state machine.

use std::io;
use std::sync::Arc;

use futures_util::Stream;
use openraft::StorageError;
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::log::Log;
use super::state_machine::{Snapshot, SnapshotData, StateMachine};
use super::{LogId, Runtime, SnapshotMeta, TypeConfig};
use crate::disk::{DataDirectory, DiskExecutor};
use crate::settings::Settings;
use crate::state::State;

/// Small enough that each chunk has one row.
const CHUNK_BYTES: usize = 1;

/// The suite hands one node's snapshot directly to another. Real nodes download and stage it in
/// between, which this wrapper does too.
struct StagingStateMachine(StateMachine);

impl RaftStateMachine<TypeConfig> for StagingStateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = StateMachine;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, StoredMembershipOf<TypeConfig>)> {
        self.0.applied_state().await
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        self.0.apply(entries).await
    }

    async fn get_snapshot_builder(&mut self) -> StateMachine {
        self.0.get_snapshot_builder().await
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let SnapshotData::Local(checkpoint) = data else {
            panic!("the suite has only the snapshots that a state machine returns");
        };
        let state = &self.0.0;
        let mut staged = state.begin_staging().await?;
        let mut previous_key = Vec::new();
        loop {
            let chunk = checkpoint.read_chunk(&previous_key, CHUNK_BYTES)?;
            let Some((key, _)) = chunk.last() else {
                break;
            };
            previous_key = key.to_vec();
            staged = state.stage_chunk(staged, chunk).await?;
        }
        let data = SnapshotData::Staged(staged);
        self.0.install_snapshot(meta, data).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.0.get_current_snapshot().await
    }
}

struct Builder {
    log_cache_bytes: u64,
}

impl StoreBuilder<TypeConfig, Log, StagingStateMachine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, Log, StagingStateMachine), StorageError<TypeConfig>> {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(DataDirectory::open(directory.path()).unwrap());
        let disk = DiskExecutor::new(disk, Arc::default());
        let (log, _, writer) = Log::open(&disk, self.log_cache_bytes, true).await.unwrap();
        tokio::spawn(writer.run());
        let state = State::open(disk, Settings::default(), Default::default());
        let state_machine = StateMachine(state.await.unwrap());
        Ok((directory, log, StagingStateMachine(state_machine)))
    }
}

async fn run_suite(log_cache_bytes: u64) {
    let suite = Suite::test_all(Builder { log_cache_bytes });
    Runtime::scope(1, suite).await.unwrap();
}

#[tokio::test]
async fn passes_with_entries_in_memory() {
    run_suite(32 << 20).await;
}

#[tokio::test]
async fn passes_with_entries_only_on_disk() {
    run_suite(0).await;
}
