//! The ordered effects of handlers.
//!
//! An effect applies at once, waits behind a blocking sync, or is discarded because the process
//! crashed earlier in the handler. Discarded effects never happened.

use std::borrow::Cow;

use super::process::lifecycle::StopScope;
use super::process::syncs::RunningSync;
use super::scheduler::pending::{
    Cause, Effect, Input, Internal, StorageEffect, StorageOperation, SyncCompletion,
};
use super::storage::{KEY_VALUE_FILE, PageRange, describe_batch};
use super::{World, create_record};
use crate::contract::AcknowledgementLevel;
use crate::engine::SyncScope;
use crate::id::EditId;
use crate::index::ProcessIndex;
use crate::observation::Observation;
use crate::plan::EffectKind;
use crate::time::VirtualTime;
use crate::trace::TraceEvent;
use crate::trace::hasher::Tag;

/// The longest text that names the keys of a batch in a trace.
const MAX_BATCH_DESCRIPTION_BYTES: usize = 512;

impl World {
    /// Emits an effect of the running handler.
    #[inline(always)]
    pub(super) fn emit_effect(&mut self, effect: Effect, cause: Cause) {
        let process = self.handler.process;
        let state = &mut self.processes[process];
        if state.is_blocked() || state.crashes.is_triggered() {
            state.deferred_effects.push_back((effect, cause));
        } else {
            self.apply_effect(process, effect, cause);
        }
    }

    #[inline(always)]
    fn apply_effect(&mut self, process: ProcessIndex, effect: Effect, cause: Cause) {
        let kind = match effect {
            Effect::Storage(effect) => {
                let kind = self.issue_storage_change(process, effect);
                // The order of the stores to different pages is unknown, so no crash falls between them.
                if matches!(effect.operation, StorageOperation::Store) {
                    return;
                }
                kind
            }
            Effect::StartSync {
                scope,
                pages,
                completion,
            } => {
                self.start_sync(process, scope, pages, completion, cause);
                EffectKind::SyncStart
            }
            Effect::Connect(connection) => {
                self.request_connection(process, connection, cause);
                EffectKind::Connect
            }
            Effect::Send(connection, payload) => {
                self.send_message(process, connection, payload, cause);
                EffectKind::Send
            }
            Effect::Close(connection, reason) => {
                let peer = self.get_ends(connection, process).1.process;
                let peer = self.get_node_id(peer);
                self.tracer
                    .hasher
                    .update(Tag::Close, connection.0.into(), 0);
                self.record_trace(process, || TraceEvent::ConnectionClosed {
                    connection,
                    peer,
                    reason: None,
                });
                self.send_close(process, connection, reason, cause);
                EffectKind::Any
            }
            Effect::Acknowledge(edit, level) => {
                self.record_answer(process, edit, Some(level));
                EffectKind::Acknowledgement
            }
            Effect::Notify(payload) => {
                self.send_notification(process, payload, cause);
                EffectKind::Any
            }
            Effect::Exit => return self.trigger_exit(process, cause),
            Effect::Reject(edit) => {
                self.record_answer(process, edit, None);
                EffectKind::Acknowledgement
            }
        };
        if self.processes[process].crashes.is_armed() && !self.handler.is_read {
            self.processes[process].crashes.count_effect(kind);
        }
    }

    /// Completes the oldest sync of `process` that is due, and applies the effects that waited for it.
    pub(crate) fn complete_sync(&mut self, process: ProcessIndex, cause: Cause) {
        let sync = self.processes[process].running_syncs.take_due(self.now);
        let sync = sync.expect("each completion of a running process has its sync");
        if self.fail_sync(process, &sync, cause) {
            return;
        }
        let state = &mut self.processes[process];
        let disk = &mut self.devices[state.get_device()].disk;
        disk.commit_pages(sync.scope, sync.pages, sync.end_sequence);
        match sync.completion {
            SyncCompletion::Ordered(sync_number) | SyncCompletion::Unordered(sync_number) => {
                let start_count = state.get_start_count();
                state.inbox.push_back((
                    Input::SyncCompleted {
                        start_count,
                        sync_number,
                    },
                    cause,
                ));
            }
            SyncCompletion::Blocking => self.set_device_blocked(process, false),
        }
        self.record_trace(process, || TraceEvent::SyncCompleted);
        self.processes[process]
            .crashes
            .count_effect(EffectKind::SyncCompletion);
        self.handler.is_read = false;
        while let state = &mut self.processes[process]
            && !state.is_blocked()
            && !state.crashes.is_triggered()
            && let Some((effect, cause)) = state.deferred_effects.pop_front()
        {
            self.apply_effect(process, effect, cause);
        }
        self.apply_pending_eviction(process);
    }

    /// Forgets the effects of a stopped process that never happened.
    pub(super) fn discard_deferred_effects(&mut self, process: ProcessIndex, scope: StopScope) {
        for (effect, cause) in std::mem::take(&mut self.processes[process].deferred_effects) {
            match effect {
                Effect::Send(_, payload) | Effect::Notify(payload) => {
                    self.payloads.discard(payload)
                }
                // The engine has forgotten this connection, but its peer must still learn of the stop.
                Effect::Close(connection, _) => self.send_stop(process, connection, scope, cause),
                _ => {}
            }
        }
    }

    #[inline]
    fn issue_storage_change(&mut self, process: ProcessIndex, effect: StorageEffect) -> EffectKind {
        let StorageEffect {
            operation,
            file,
            offset,
            content_hash,
            ..
        } = effect;
        let now = self.now;
        self.get_device_mut(process).disk.issue_change(now);
        self.observe(process, Observation::StorageWritten);
        if self.has_had_operation {
            self.disturb_other_reads(process);
        }
        let label = u64::from(offset) << 24 | u64::from(file.0 & 0x1f_ffff) << 3 | operation as u64;
        self.tracer.hasher.update(Tag::Storage, label, content_hash);
        let (operation, kind) = match operation {
            StorageOperation::Create => ("create", EffectKind::Write),
            StorageOperation::Write if offset == 0 && file != KEY_VALUE_FILE => {
                ("write", EffectKind::FileStart)
            }
            StorageOperation::Write => ("write", EffectKind::Write),
            StorageOperation::WriteWithDeletion => ("write", EffectKind::Delete),
            StorageOperation::Truncate => ("truncate", EffectKind::Delete),
            StorageOperation::Delete => ("delete", EffectKind::Delete),
            StorageOperation::Store => ("store", EffectKind::Write),
            StorageOperation::Rename => ("rename", EffectKind::Delete),
        };
        if self.tracer.get_interest().trace {
            self.trace_storage_change(process, operation, effect);
        }
        kind
    }

    #[cold]
    #[inline(never)]
    fn trace_storage_change(
        &mut self,
        process: ProcessIndex,
        operation: &str,
        effect: StorageEffect,
    ) {
        let state = &self.processes[process];
        let disk = &self.devices[state.get_device()].disk;
        let mut buffer = [0; MAX_BATCH_DESCRIPTION_BYTES];
        let file = if effect.file == KEY_VALUE_FILE {
            // The log already ends with the batches whose effects are still deferred.
            let later_batches = state
                .deferred_effects
                .iter()
                .map(|(effect, _)| match effect {
                    Effect::Storage(later) if later.file == KEY_VALUE_FILE => later.length as usize,
                    _ => 0,
                });
            let log = disk.read_file(KEY_VALUE_FILE);
            let end = log.len() - later_batches.sum::<usize>();
            describe_batch(&log[end - effect.length as usize..end], &mut buffer)
        } else {
            disk.get_name(effect.file)
        };
        let event = TraceEvent::Storage {
            operation: Cow::Borrowed(operation),
            file: Cow::Borrowed(file),
            offset: effect.offset.into(),
            length: effect.length.into(),
            content_hash: effect.content_hash,
        };
        let record = create_record(
            &self.table,
            self.event_count,
            self.now,
            Some(process),
            event,
        );
        self.tracer.observer.record_trace(&record);
    }

    fn start_sync(
        &mut self,
        process: ProcessIndex,
        scope: SyncScope,
        pages: PageRange,
        completion: SyncCompletion,
        cause: Cause,
    ) {
        let latency = self.faults.draw_sync_latency(cause.key);
        let state = &mut self.processes[process];
        let end_sequence = self.devices[state.get_device()].disk.issued_count;
        let start_count = state.get_start_count();
        let is_blocking = completion == SyncCompletion::Blocking;
        let completion_time = state.running_syncs.insert(RunningSync {
            scope,
            pages,
            end_sequence,
            completion,
            completion_time: self.now + latency,
            has_lost_writes: false,
        });
        if is_blocking {
            self.set_device_blocked(process, true);
        }
        self.observe(
            process,
            Observation::SyncStarted {
                end: completion_time,
            },
        );
        self.tracer
            .hasher
            .update(Tag::Sync, is_blocking.into(), end_sequence);
        if self.tracer.get_interest().trace {
            self.record_sync_start(process, scope, is_blocking, completion_time);
        }
        self.schedule_internal(
            completion_time - self.now,
            process,
            cause,
            Internal::CompleteSync { start_count },
        );
    }

    #[cold]
    fn record_sync_start(
        &mut self,
        process: ProcessIndex,
        scope: SyncScope,
        is_blocking: bool,
        end: VirtualTime,
    ) {
        let disk = &self.devices[self.processes[process].get_device()].disk;
        let event = TraceEvent::SyncStarted {
            is_blocking,
            file: match scope {
                SyncScope::File(file) => Some(disk.get_name(file).into()),
                _ => None,
            },
            duration: end - self.now,
        };
        let record = create_record(
            &self.table,
            self.event_count,
            self.now,
            Some(process),
            event,
        );
        self.tracer.observer.record_trace(&record);
    }

    /// Records an acknowledgement, or for `None` a rejection.
    fn record_answer(
        &mut self,
        process: ProcessIndex,
        edit: EditId,
        level: Option<AcknowledgementLevel>,
    ) {
        match level {
            Some(level) => {
                self.tracer
                    .hasher
                    .update(Tag::Acknowledgement, edit.0.into(), level as u64);
                self.record_trace(process, || TraceEvent::Acknowledged { edit, level });
            }
            None => {
                self.tracer.hasher.update(Tag::Rejection, edit.0.into(), 0);
                self.record_trace(process, || TraceEvent::Rejected { edit });
            }
        }
        let logical_start_count = self.processes[process].logical_start_count;
        self.observe(
            process,
            Observation::EditAnswered {
                edit,
                level,
                logical_start_count,
            },
        );
    }
}
