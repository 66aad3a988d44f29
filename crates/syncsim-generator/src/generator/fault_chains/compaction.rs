//! A power loss tears a file that is being written, and another crash follows the next rename.
//!
//! The second start reads what the compaction after the first has made of the torn file, before a
//! third compaction replaces it. An engine without files fires neither trigger.

use syncsim_core::contract::FaultKind;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{CrashTrigger, EffectKind, UnsyncedWrites, action};
use syncsim_core::random::RandomKey;

use crate::generator::{Generator, choose_value};

/// One seed in this many has the chain.
const SEEDS_PER_CHAIN: u64 = 4;

impl Generator<'_> {
    pub(super) fn add_interrupted_compaction(&mut self, key: RandomKey) {
        if key.draw_below(SEEDS_PER_CHAIN) != 0 || !self.may_chain_fault(FaultKind::TornWrite) {
            return;
        }
        // Two compactions must follow, so the chain begins in the first half of the edits.
        let index = key
            .derive_named("edit")
            .draw_below(self.edit_count as u64 / 2);
        let Some(step) = self.steps[..self.edit_count].get(index as usize) else {
            return;
        };
        let at = step.at;
        let author = step.action.find_node().expect("an edit has an author");
        let (node, kind) = choose_value(
            key.derive_named("node"),
            &[
                (NodeId::Backend, FaultKind::BackendCrash),
                (author, FaultKind::ClientCrash),
            ],
        );
        if !self.may_chain_fault(kind) {
            return;
        }
        let second_writes = choose_value(
            key.derive_named("writes"),
            &[UnsyncedWrites::Keep, UnsyncedWrites::Tear],
        );
        for (after_effect, unsynced_writes) in [
            (EffectKind::FileStart, UnsyncedWrites::Tear),
            (EffectKind::Delete, second_writes),
        ] {
            let crash = action::Crash {
                node,
                trigger: Some(CrashTrigger {
                    after_effect,
                    count: 1,
                }),
                unsynced_writes,
                downtime: self.draw_downtime(key),
            };
            self.add_step(at, crash.into());
        }
    }
}
