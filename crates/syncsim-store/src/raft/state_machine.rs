//! openraft's state machine traits on [`State`].

use std::io;

use futures_util::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::alias::{SnapshotOf, StoredMembershipOf};
use openraft::storage::{EntryResponder, RaftStateMachine};

use super::{LogId, SnapshotMeta, TypeConfig};
use crate::state::State;
use crate::state::checkpoint::Checkpoint;
use crate::state::staging::StagedSnapshot;

/// Readers and replies wait for a whole batch, so a backlog is applied in batches of this size.
const MAX_BATCH_SIZE: usize = 32;

pub(crate) enum SnapshotData {
    /// This node's own checkpoint.
    Local(Checkpoint),
    /// A complete download from another node.
    Staged(StagedSnapshot),
}

pub(crate) type Snapshot = SnapshotOf<TypeConfig, SnapshotData>;

impl From<Checkpoint> for Snapshot {
    fn from(checkpoint: Checkpoint) -> Self {
        Self {
            meta: checkpoint.meta.clone(),
            snapshot: SnapshotData::Local(checkpoint),
        }
    }
}

#[derive(Clone)]
pub(crate) struct StateMachine(pub State);

impl RaftStateMachine<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, StoredMembershipOf<TypeConfig>)> {
        let meta = self.0.get_applied_meta();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let mut batches = entries.try_chunks(MAX_BATCH_SIZE);
        while let Some(batch) = batches.try_next().await.map_err(|error| error.1)? {
            let (entries, responders): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let replies = self.0.apply_entries(entries).await?;
            for (responder, reply) in responders.into_iter().zip(replies) {
                if let Some(responder) = responder {
                    responder.send(reply);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, data: SnapshotData) -> io::Result<()> {
        match data {
            SnapshotData::Staged(snapshot) => Ok(self.0.install_snapshot(snapshot).await?),
            SnapshotData::Local(_) => Err(io::Error::other(
                "Raft tried to install a snapshot that this node has already applied",
            )),
        }
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let checkpoint = self.0.get_checkpoint();
        Ok(checkpoint.meta.last_log_id.map(|_| checkpoint.into()))
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateMachine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(self.0.write_checkpoint().await?.into())
    }
}

pub(crate) type Raft = openraft::Raft<TypeConfig, StateMachine>;
