//! Which clients are members of which notebooks, as the steps of a plan change that.
//!
//! A plan lists every notebook that a client ever has. A step excludes the client from one of them.

use std::collections::BTreeMap;

use crate::excuse::{Excuse, ExcuseReason};
use crate::id::{ClientId, NotebookId};
use crate::index::ProcessIndex;
use crate::ledger::EditRecord;
use crate::time::VirtualTime;

/// The history of one membership that some step changes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Membership {
    is_excluded: bool,
    /// The number of edits made before the latest revocation.
    pub revoked_edit_count: u32,
    /// The same for the latest time at which any process of the client learned of a revocation. It
    /// may have discarded these edits from its cache.
    pub discarded_edit_count: u32,
}

impl Membership {
    pub fn is_excluded(self) -> bool {
        self.is_excluded
    }
}

struct Revocation {
    time: VirtualTime,
    /// Whether the client's device has been told.
    is_delivered: bool,
    /// For each process that knows of it, the number of edits made before that process learned it.
    edit_counts: BTreeMap<ProcessIndex, u32>,
}

#[derive(Default)]
pub(crate) struct Memberships {
    entries: BTreeMap<(ClientId, NotebookId), Membership>,
    /// Each list is ascending by time.
    revocations: BTreeMap<(ClientId, NotebookId), Vec<Revocation>>,
}

impl Memberships {
    /// `notebook` must be one that the plan lists for `client`.
    #[inline]
    pub fn get_membership(&self, client: ClientId, notebook: NotebookId) -> Membership {
        self.entries
            .get(&(client, notebook))
            .copied()
            .unwrap_or_default()
    }

    pub fn has_revocation(&self) -> bool {
        !self.revocations.is_empty()
    }

    /// Records that `client` ceases to be a member, when `edit_count` edits have been made.
    pub fn begin_exclusion(&mut self, client: ClientId, notebook: NotebookId, edit_count: u32) {
        let membership = Membership {
            is_excluded: true,
            revoked_edit_count: edit_count,
            discarded_edit_count: edit_count,
        };
        self.entries.insert((client, notebook), membership);
    }

    pub fn end_exclusion(&mut self, client: ClientId, notebook: NotebookId) {
        self.entries
            .entry((client, notebook))
            .or_default()
            .is_excluded = false;
    }

    /// Records that the backend has revoked the access of `client` at `time`.
    pub fn record_revocation(&mut self, client: ClientId, notebook: NotebookId, time: VirtualTime) {
        let revocations = self.revocations.entry((client, notebook)).or_default();
        revocations.push(Revocation {
            time,
            is_delivered: false,
            edit_counts: BTreeMap::new(),
        });
    }

    /// Records that `process`, or for `None` the device of `client`, has learned of its next revocation.
    pub fn record_notification(
        &mut self,
        client: ClientId,
        notebook: NotebookId,
        process: Option<ProcessIndex>,
        edit_count: u32,
    ) {
        let membership = self.entries.entry((client, notebook)).or_default();
        membership.discarded_edit_count = edit_count;
        let mut revocations = self
            .revocations
            .get_mut(&(client, notebook))
            .into_iter()
            .flatten();
        let next = revocations.find(|revocation| match process {
            Some(process) => !revocation.edit_counts.contains_key(&process),
            None => !revocation.is_delivered,
        });
        if let Some(revocation) = next {
            revocation.is_delivered = true;
            (revocation.edit_counts).extend(process.map(|process| (process, edit_count)));
        }
    }

    /// Records that `process` starts with the revocations that the device of `client` has learned of.
    pub fn record_start(
        &mut self,
        client: ClientId,
        notebook: NotebookId,
        process: ProcessIndex,
        edit_count: u32,
    ) {
        let revocations = self
            .revocations
            .get_mut(&(client, notebook))
            .into_iter()
            .flatten();
        for revocation in revocations.filter(|revocation| revocation.is_delivered) {
            revocation.edit_counts.entry(process).or_insert(edit_count);
        }
    }

    /// Returns the first revocation that the process of `record`, with the ledger index `index`, did
    /// not know when it made that edit. What another process learns later excuses nothing.
    pub fn find_excuse(&self, index: u32, record: &EditRecord) -> Option<Excuse> {
        let revocations = self.revocations.get(&(record.client, record.notebook))?;
        let revocation = revocations.iter().find(|revocation| {
            (revocation.edit_counts.get(&record.process)).is_none_or(|&count| index < count)
        })?;
        Some(Excuse {
            reason: ExcuseReason::Revocation,
            start: revocation.time,
        })
    }
}
