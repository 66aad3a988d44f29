//! After a restore of the backend, a client crashes while it prepares to upload its edits again.
//!
//! That code runs once for each restore, within one round trip, so an independent crash misses it.

use syncsim_core::contract::FaultKind;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, CrashTrigger, EffectKind, UnsyncedWrites, action};
use syncsim_core::random::RandomKey;
use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::generator::moments::EditMoment;
use crate::generator::{Generator, choose_value};

/// The author's peers stay offline this long after the restored backend has started.
const PEER_OFFLINE_TIME: VirtualDuration = VirtualDuration::from_secs(90);
/// With more peers, their outages would take over the plan.
const MAX_OFFLINE_PEER_COUNT: usize = 4;

/// The effects of the author after which it crashes, with their counts.
const STORAGE_TRIGGERS: [(EffectKind, u32); 5] = [
    (EffectKind::Write, 1),
    (EffectKind::Storage, 1),
    (EffectKind::Storage, 2),
    (EffectKind::Storage, 3),
    (EffectKind::SyncCompletion, 1),
];

impl Generator<'_> {
    /// After each restore, the author of the latest edit before it crashes at its next writes.
    pub(super) fn add_interrupted_reuploads(&mut self, key: RandomKey) {
        if !self.may_chain_fault(FaultKind::ClientCrash) {
            return;
        }
        for (index, (edit, restart_time)) in (0..).zip(self.list_edits_before_restores()) {
            let key = key.derive(index);
            self.add_peer_outages(edit, restart_time, key.derive_named("peers"));
            let loses_upload = self.may_chain_fault(FaultKind::BackendCrash)
                && key.derive_named("upload").draw_below(2) == 0;
            let (after_effect, count) = if loses_upload {
                self.add_crash_after_answer(restart_time, key.derive_named("backend"));
                (EffectKind::SyncCompletion, 1)
            } else {
                choose_value(key.derive_named("trigger"), &STORAGE_TRIGGERS)
            };
            let crash = action::Crash {
                node: edit.client.into(),
                trigger: Some(CrashTrigger {
                    after_effect,
                    count,
                }),
                // A power loss would mostly undo the interrupted writes as a whole.
                unsynced_writes: UnsyncedWrites::Keep,
                downtime: self.draw_downtime(key),
            };
            self.add_step(restart_time, crash.into());
        }
    }

    /// Returns, for each restore, the latest edit before it and the time of the backend's next start.
    fn list_edits_before_restores(&self) -> Vec<(EditMoment, VirtualTime)> {
        let (edits, faults) = self.steps.split_at(self.edit_count);
        let restores = faults.iter().filter_map(|step| {
            let Action::RestoreBackend(restore) = step.action else {
                return None;
            };
            let restore_time = step.at + restore.backup_age.unwrap_or_default();
            let edit_step = edits[..edits.partition_point(|edit| edit.at < restore_time)].last()?;
            let edit = edit_step.action.get_edit()?;
            let moment = EditMoment {
                time: edit_step.at,
                client: edit.client,
                notebook: edit.notebook,
            };
            Some((moment, restore_time + restore.downtime))
        });
        restores.collect()
    }

    /// The backend tells a client of the restore, and is gone when that client uploads its edits.
    fn add_crash_after_answer(&mut self, at: VirtualTime, key: RandomKey) {
        let crash = action::Crash {
            node: NodeId::Backend,
            trigger: Some(CrashTrigger {
                after_effect: EffectKind::Send,
                count: choose_value(key.derive_named("trigger"), &[1, 1, 1, 2]),
            }),
            unsynced_writes: UnsyncedWrites::Keep,
            downtime: self.draw_downtime(key),
        };
        self.add_step(at, crash.into());
    }

    /// Keeps `edit` from the peers that could upload it in place of its author.
    fn add_peer_outages(&mut self, edit: EditMoment, restart_time: VirtualTime, key: RandomKey) {
        let peers = self.moments.list_peers(edit.client, edit.notebook);
        if peers.len() > MAX_OFFLINE_PEER_COUNT || !self.may_chain_fault(FaultKind::Offline) {
            return;
        }
        let duration = (restart_time - edit.time) + PEER_OFFLINE_TIME;
        for peer in peers {
            self.add_offline_period(edit.time, peer, duration, key.derive(peer.0.into()));
        }
    }
}
