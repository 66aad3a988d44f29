//! The crashes of one process that are due, or that wait for its effects.

use crate::plan::{CrashTrigger, EffectKind, UnsyncedWrites};
use crate::time::VirtualDuration;
use crate::world::scheduler::pending::Cause;

#[derive(Clone, Copy)]
pub(crate) struct Crash {
    pub(crate) unsynced_writes: UnsyncedWrites,
    pub(crate) downtime: VirtualDuration,
    pub(crate) cause: Cause,
    /// Whether the process has asked for it.
    pub(crate) is_exit: bool,
}

#[derive(Default)]
pub(crate) struct PendingCrashes {
    /// The process has crashed inside its current handler, whose further effects are discarded.
    triggered: Option<Crash>,
    /// Each trigger's count is the number of effects that remain.
    armed: Vec<(CrashTrigger, Crash)>,
}

impl PendingCrashes {
    #[inline(always)]
    pub(crate) fn is_triggered(&self) -> bool {
        self.triggered.is_some()
    }

    #[inline(always)]
    pub(in crate::world) fn is_armed(&self) -> bool {
        !self.armed.is_empty()
    }

    /// Makes `crash` due, in place of any other.
    pub(crate) fn trigger_crash(&mut self, crash: Crash) {
        self.triggered = Some(crash);
    }

    pub(crate) fn arm_crash(&mut self, trigger: CrashTrigger, crash: Crash) {
        self.armed.push((trigger, crash));
    }

    #[inline(always)]
    pub(crate) fn take_triggered(&mut self) -> Option<Crash> {
        self.triggered.take()
    }

    pub(crate) fn disarm_all(&mut self) {
        self.armed.clear();
    }

    /// Counts an effect of the process, which may trigger an armed crash.
    pub(in crate::world) fn count_effect(&mut self, kind: EffectKind) {
        let is_storage = matches!(
            kind,
            EffectKind::Write
                | EffectKind::FileStart
                | EffectKind::Delete
                | EffectKind::SyncStart
                | EffectKind::SyncCompletion
        );

        self.armed.retain_mut(|(trigger, crash)| {
            let expected = trigger.after_effect;
            if expected == kind
                || expected == EffectKind::Any
                || expected == EffectKind::Write && kind == EffectKind::FileStart
                || expected == EffectKind::Storage && is_storage
            {
                trigger.count = trigger.count.saturating_sub(1);
                // A power loss that coincides with a process crash waits for the next process.
                let follows_process_crash = crash.unsynced_writes != UnsyncedWrites::Keep
                    && (self.triggered)
                        .is_some_and(|first| first.unsynced_writes == UnsyncedWrites::Keep);
                if trigger.count == 0 && !follows_process_crash {
                    self.triggered.get_or_insert(*crash);
                    return false;
                }
            }
            true
        });
    }
}
