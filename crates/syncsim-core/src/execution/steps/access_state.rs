//! The members of each notebook, and what each device and process knows about them.

use std::collections::{BTreeMap, BTreeSet};

use crate::engine::AccessChange;
use crate::id::{ClientId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::QueriedRegister;
use crate::time::VirtualTime;

#[derive(Default)]
pub(crate) struct AccessState {
    /// Steps overlap, so this is the number of reasons for which a client is no member.
    exclusion_counts: BTreeMap<(ClientId, NotebookId), u32>,
    /// The changes that the device of each client has not been told of, in their order.
    pub(super) undelivered_changes: BTreeMap<ClientId, Vec<AccessChange>>,
    /// The clients whose undelivered changes are all revocations that wait for the next message.
    pub(in crate::execution) unnotified_clients: BTreeSet<ClientId>,
    /// The exclusions that the device of each client has learned of.
    pub(super) device_exclusions: BTreeSet<(ClientId, NotebookId)>,
    /// The exclusions that the engine of each process has learned of since its start.
    pub(super) process_exclusions: BTreeSet<(ProcessIndex, NotebookId)>,
    /// When the device of each client, or any of its processes, last learned of each exclusion.
    pub(in crate::execution) notification_times: BTreeMap<(ClientId, NotebookId), VirtualTime>,
    /// The changes that an `Input::AccessChanged` refers to.
    pub(super) delivered_changes: Vec<AccessChange>,
    /// `None` unless the plan has a `Subscribe` step, and the model a register.
    pub(in crate::execution) queried_register: Option<QueriedRegister>,
}

impl AccessState {
    pub(in crate::execution) fn new(queried_register: Option<QueriedRegister>) -> Self {
        Self {
            queried_register,
            ..Self::default()
        }
    }

    /// Returns false if the engine of `process` knows that it is no member of `notebook`.
    #[inline]
    pub(in crate::execution) fn is_accessible(
        &self,
        process: ProcessIndex,
        notebook: NotebookId,
    ) -> bool {
        !self.process_exclusions.contains(&(process, notebook))
    }

    pub(in crate::execution) fn is_member(&self, client: ClientId, notebook: NotebookId) -> bool {
        (self.exclusion_counts.get(&(client, notebook))).is_none_or(|&count| count == 0)
    }

    /// Begins one exclusion, or with `is_member` ends one. Returns true if that changes the members.
    pub(super) fn count_exclusion(
        &mut self,
        client: ClientId,
        notebook: NotebookId,
        is_member: bool,
    ) -> bool {
        let count = self.exclusion_counts.entry((client, notebook)).or_default();
        *count = match is_member {
            true => (count.checked_sub(1)).expect("an exclusion ends after it began"),
            false => *count + 1,
        };
        *count == u32::from(!is_member)
    }

    /// Excludes `client` before any process has started.
    pub(super) fn withhold_access(&mut self, client: ClientId, notebook: NotebookId) {
        self.count_exclusion(client, notebook, false);
        self.device_exclusions.insert((client, notebook));
    }

    /// Gives `process`, which is starting, the knowledge of its device about `notebooks`.
    pub(in crate::execution) fn record_start(
        &mut self,
        process: ProcessIndex,
        client: ClientId,
        notebooks: &[NotebookId],
    ) {
        for &notebook in notebooks {
            let is_excluded = self.device_exclusions.contains(&(client, notebook));
            update_set(
                &mut self.process_exclusions,
                (process, notebook),
                is_excluded,
            );
        }
    }
}

pub(super) fn update_set<T: Ord>(set: &mut BTreeSet<T>, element: T, is_contained: bool) {
    if is_contained {
        set.insert(element);
    } else {
        set.remove(&element);
    }
}
