//! The members of each notebook, and what each device and process knows about them.

use std::collections::{BTreeMap, BTreeSet};

use crate::engine::AccessChange;
use crate::execution::checkers::membership::Memberships;
use crate::id::{ClientId, NotebookId};
use crate::index::ProcessIndex;
use crate::result::Violation;
use crate::time::VirtualTime;

#[derive(Default)]
pub(crate) struct AccessState {
    pub(crate) memberships: Memberships,
    /// The changes that the device of each client has not been told of, in their order.
    pub(crate) undelivered_changes: BTreeMap<ClientId, Vec<AccessChange>>,
    /// The clients whose undelivered changes are all revocations that wait for the next message.
    pub(crate) unnotified_clients: BTreeSet<ClientId>,
    /// The exclusions that the device of each client has learned of.
    pub(crate) device_exclusions: BTreeSet<(ClientId, NotebookId)>,
    /// The exclusions that the engine of each process has learned of since its start.
    pub(crate) process_exclusions: BTreeSet<(ProcessIndex, NotebookId)>,
    /// When the device of each client, or any of its processes, last learned of each exclusion.
    pub(crate) notification_times: BTreeMap<(ClientId, NotebookId), VirtualTime>,
    /// The first read that showed an item of a notebook that its process had left.
    pub(crate) revoked_item_violation: Option<Box<Violation>>,
    /// The changes that an `Input::AccessChanged` refers to.
    pub(crate) delivered_changes: Vec<AccessChange>,
}

impl AccessState {
    /// Returns false if the engine of `process` knows that it is no member of `notebook`.
    #[inline]
    pub(crate) fn is_accessible(&self, process: ProcessIndex, notebook: NotebookId) -> bool {
        !self.process_exclusions.contains(&(process, notebook))
    }

    /// Excludes `client` before any process has started.
    pub(crate) fn withhold_access(&mut self, client: ClientId, notebook: NotebookId) {
        self.memberships.begin_exclusion(client, notebook, 0);
        self.device_exclusions.insert((client, notebook));
    }

    /// Gives `process`, which is starting, the knowledge of its device about `notebooks`.
    pub(crate) fn record_start(
        &mut self,
        process: ProcessIndex,
        client: ClientId,
        notebooks: &[NotebookId],
        edit_count: u32,
    ) {
        for &notebook in notebooks {
            (self.memberships).record_start(client, notebook, process, edit_count);
            let is_excluded = self.device_exclusions.contains(&(client, notebook));
            update_set(
                &mut self.process_exclusions,
                (process, notebook),
                is_excluded,
            );
        }
    }
}

pub(crate) fn update_set<T: Ord>(set: &mut BTreeSet<T>, element: T, is_contained: bool) {
    if is_contained {
        set.insert(element);
    } else {
        set.remove(&element);
    }
}
