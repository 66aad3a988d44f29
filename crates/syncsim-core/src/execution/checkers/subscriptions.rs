//! The queries that each client has had, and the items that they let it drop or show.
//!
//! An earlier query stays relevant: its removals may still be on their way, and a client may cache what
//! it selected. Each answer depends only on the plan's queries and the values that edits have written.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use crate::engine::Query;
use crate::id::{ClientId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::view::{ItemCells, Origin};

/// One query of one member.
struct QueryPeriod {
    /// `None` stands for the whole notebook.
    query: Option<Rc<Query>>,
    /// The number of edits made before any process of the client was last told of the query. It may discard
    /// the items that those created, and download them again. It is 0 for the query of the first start.
    discarded_edit_count: u32,
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    /// Each list is in the order of the changes. A member that never has a query has no entry.
    periods: BTreeMap<(ClientId, NotebookId), Vec<QueryPeriod>>,
    /// The processes that know the current query of each member.
    notified_processes: BTreeMap<(ClientId, NotebookId), BTreeSet<ProcessIndex>>,
}

/// The queries of one member up to some time. It is empty if that has always had the whole notebook.
#[derive(Clone, Copy)]
pub(crate) struct QueryHistory<'a> {
    client: ClientId,
    periods: &'a [QueryPeriod],
}

impl Subscriptions {
    /// Records a new `query`, when `edit_count` edits have been made.
    pub fn record_change(
        &mut self,
        member: (ClientId, NotebookId),
        query: Option<Rc<Query>>,
        has_client_started: bool,
        edit_count: u32,
    ) {
        self.notified_processes.remove(&member);
        let periods = self.periods.entry(member).or_default();
        if !has_client_started {
            // No process has known the earlier queries.
            periods.clear();
        } else if periods.is_empty() {
            periods.push(QueryPeriod {
                query: None,
                discarded_edit_count: 0,
            });
        }
        periods.push(QueryPeriod {
            query,
            discarded_edit_count: if has_client_started { edit_count } else { 0 },
        });
    }

    /// Records that `process` knows the current query. One that was frozen or stopped learns of it late.
    pub fn record_notification(
        &mut self,
        member: (ClientId, NotebookId),
        process: ProcessIndex,
        edit_count: u32,
    ) {
        let Some(periods) = self.periods.get_mut(&member) else {
            return;
        };
        let is_new = self
            .notified_processes
            .entry(member)
            .or_default()
            .insert(process);
        if let [_, .., current] = &periods[..]
            && is_new
            && current.discarded_edit_count < edit_count
        {
            // A new period leaves the reads before this time as strict as they were.
            let query = current.query.clone();
            periods.push(QueryPeriod {
                query,
                discarded_edit_count: edit_count,
            });
        }
    }

    /// Returns the queries that `client` has had in `notebook` so far.
    #[inline]
    pub fn get_history(&self, client: ClientId, notebook: NotebookId) -> QueryHistory<'_> {
        let periods = self.periods.get(&(client, notebook));
        QueryHistory {
            client,
            periods: periods.map_or(&[], Vec::as_slice),
        }
    }
}

impl<'a> QueryHistory<'a> {
    #[inline]
    pub fn get_length(self) -> u32 {
        self.periods.len() as u32
    }

    /// Returns the history as it was when [`Self::get_length`] returned `length`.
    pub fn truncate(self, length: u32) -> Self {
        Self {
            periods: &self.periods[..length as usize],
            ..self
        }
    }

    /// Returns true if the client may lack `item` although it has had it. `is_known` selects the edits that
    /// can have reached the client.
    pub fn may_drop_item(self, item: &ItemCells, is_known: impl Fn(Origin) -> bool) -> bool {
        let Some(current) = self.periods.last() else {
            return false;
        };
        let creation = item.edits[0];
        // A replica may apply the removal that an overwrite implies before its new value, and an empty
        // register has no prefix.
        let may_be_empty =
            |origin: Origin| origin.client != self.client && origin.index != creation.index;
        let is_excluded_by = |query: &Query| {
            let mut writes = item.queried_writes.iter();
            writes.any(|(origin, value)| {
                is_known(*origin) && (!query.matches_value(value) || may_be_empty(*origin))
            })
        };
        creation.index < current.discarded_edit_count
            || self.list_queries().flatten().any(is_excluded_by)
    }

    /// Returns true if `item` can have entered the client's replica by the first `edit_count` edits.
    pub fn may_have_item(self, item: &ItemCells, edit_count: u32) -> bool {
        let is_selected_by = |query: Option<&Query>| {
            let mut writes = item.queried_writes.iter();
            query.is_none_or(|query| {
                writes
                    .any(|(origin, value)| origin.index < edit_count && query.matches_value(value))
            })
        };
        self.periods.is_empty()
            || item.queried_writes.is_empty()
            || item.edits[0].client == self.client
            || self.list_queries().any(is_selected_by)
    }

    fn list_queries(self) -> impl Iterator<Item = Option<&'a Query>> {
        self.periods.iter().map(|period| period.query.as_deref())
    }
}
