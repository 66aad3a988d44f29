//! Feeds the `isolation` oracle with what clients receive and show.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::Checkers;
use super::oracle::digest::{ClientStates, Variant};
use super::oracle::isolation::{
    self, Delivery, IsolationOracle, MAX_ENCODED_VALUE_BYTES, MIN_VALUE_BYTES,
};
use crate::contract::{Check, Contract};
use crate::engine::ConnectionId;
use crate::id::{ClientId, EditId, ItemId, NodeId, NotebookId};
use crate::index::ProcessIndex;
use crate::model::Model;
use crate::plan::Plan;
use crate::result::{UNDECODED_VALUES_COUNTER, VALUELESS_MESSAGES_COUNTER, Violation};
use crate::stage::IsolationControl;
use crate::time::VirtualTime;

pub(super) struct DeliverySearch {
    oracle: IsolationOracle,
    /// In the control run, it searches for the model's spelling of each value, which the engine never gets.
    chance_oracle: Option<IsolationOracle>,
    /// The last bytes that each end of a stream has received, because a segment may end within a value.
    stream_tails: BTreeMap<(ConnectionId, ProcessIndex), Vec<u8>>,
}

impl DeliverySearch {
    /// Returns `None` unless `contract` asks for the oracle.
    pub(super) fn new(plan: &Plan, contract: &Contract) -> Option<Self> {
        (contract.isolates_notebooks && contract.is_check_enabled(Check::Isolation)).then(|| Self {
            oracle: IsolationOracle::new(plan),
            chance_oracle: None,
            stream_tails: BTreeMap::new(),
        })
    }

    /// Records the values of `edit`. The engine gets `json`, and the model has made `model_json`.
    pub(super) fn record_edit(
        &mut self,
        edit: EditId,
        json: &[u8],
        model_json: &[u8],
        is_authorized: bool,
    ) {
        self.oracle.record_edit(edit, json, is_authorized);
        if let Some(oracle) = &mut self.chance_oracle {
            oracle.record_edit(edit, model_json, is_authorized);
        }
    }

    fn check_delivery(&mut self, delivery: Delivery<'_>, bytes: &[u8], hash: u64) {
        self.oracle.check_delivery(delivery, bytes, hash);
        if let Some(oracle) = &mut self.chance_oracle {
            // Bytes that preceded an edit can spell its value, so each edit outdates the cached searches.
            let edit_count = delivery.ledger.get_records().len() as u64;
            oracle.check_delivery(delivery, bytes, hash ^ edit_count);
        }
    }
}

impl Checkers {
    #[inline(always)]
    pub(in crate::execution) fn searches_deliveries(&self) -> bool {
        self.delivery_search.is_some()
    }

    /// Searches the `bytes` that `process` is about to get: a message, or a segment of `stream`.
    /// `get_hash` returns their XXH3.
    #[inline(always)]
    pub(in crate::execution) fn search_delivery(
        &mut self,
        time: VirtualTime,
        process: ProcessIndex,
        stream: Option<ConnectionId>,
        bytes: &[u8],
        get_hash: impl FnOnce() -> u64,
    ) {
        if (stream.is_some() || bytes.len() >= MIN_VALUE_BYTES)
            && let NodeId::Client(receiver) = self.table.rows[process].node
        {
            self.search_client_delivery(
                time,
                receiver,
                stream.map(|stream| (stream, process)),
                bytes,
                get_hash(),
            );
        }
    }

    fn search_client_delivery(
        &mut self,
        time: VirtualTime,
        receiver: ClientId,
        stream_end: Option<(ConnectionId, ProcessIndex)>,
        bytes: &[u8],
        hash: u64,
    ) {
        let Some(search) = &mut self.delivery_search else {
            return;
        };
        let delivery = Delivery {
            receiver,
            time,
            ledger: &self.ledger,
            memberships: &self.memberships,
        };
        let Some(stream_end) = stream_end else {
            return search.check_delivery(delivery, bytes, hash);
        };
        let tail = search.stream_tails.entry(stream_end).or_default();
        let received = [tail, bytes].concat();
        *tail = received[received.len().saturating_sub(MAX_ENCODED_VALUE_BYTES)..].to_vec();
        search.check_delivery(delivery, &received, xxh3_64(&received));
    }

    /// Call it before the first edit of `plan`.
    pub(in crate::execution) fn set_isolation_control(
        &mut self,
        plan: &Plan,
        control: IsolationControl,
    ) {
        if let Some(search) = &mut self.delivery_search {
            search.chance_oracle =
                (control == IsolationControl::Running).then(|| IsolationOracle::new(plan));
            search.oracle.ignores_matches = control == IsolationControl::ChanceMatch;
        }
    }

    /// Returns true if the search has found a forbidden value that other data may spell by chance.
    pub(in crate::execution) fn has_uncertain_leak(&self) -> bool {
        (self.delivery_search.as_ref()).is_some_and(|DeliverySearch { oracle, .. }| {
            oracle.violation.is_some() && !oracle.is_violation_certain
        })
    }

    /// Returns true if the control run has delivered a forbidden value in the model's spelling, and none in
    /// the engine's.
    pub(in crate::execution) fn has_only_chance_matches(&self) -> bool {
        self.delivery_search.as_ref().is_some_and(|search| {
            search.oracle.violation.is_none()
                && (search.chance_oracle.as_ref()).is_some_and(|oracle| oracle.violation.is_some())
        })
    }

    /// Records that `process` shows `item` of `notebook`, which it has left.
    pub(in crate::execution) fn record_revoked_item(
        &mut self,
        time: VirtualTime,
        process: ProcessIndex,
        notebook: NotebookId,
        item: ItemId,
    ) {
        let client = self.get_client_id(process);
        (self.revoked_item)
            .get_or_insert_with(|| isolation::report_revoked_item(time, client, notebook, item));
    }

    /// Returns the violation of the first process that has shown an item of a notebook that it has left.
    pub(in crate::execution) fn take_revoked_item(&mut self) -> Option<Box<Violation>> {
        self.revoked_item.take()
    }

    /// Returns the result of the `isolation` oracle for all deliveries so far, and counts the values of
    /// `settled` that it did not find in them.
    pub(super) fn finish_isolation<M: Model>(
        &mut self,
        settled: &ClientStates<M>,
    ) -> Result<(), Box<Violation>> {
        let Some(DeliverySearch { oracle, .. }) = self.delivery_search.take() else {
            return Ok(());
        };
        let coverage = &mut self.coverage;
        coverage.count_check(&self.contracts, Check::Isolation, oracle.found_value_count);
        if let Some(violation) = oracle.violation {
            return Err(violation);
        }
        if let count @ 1.. = oracle.valueless_message_count {
            (coverage.check_counts).insert(VALUELESS_MESSAGES_COUNTER.into(), count);
        }
        if oracle.has_opaque_message {
            *(coverage.check_counts.entry(UNDECODED_VALUES_COUNTER.into())).or_default() += 1;
        }
        for (_, Variant { state, clients, .. }) in settled.list_variants() {
            if clients.iter().any(|&client| oracle.is_searched(client))
                && let Ok(json) = serde_json::to_vec(state)
                && let count @ 1.. = oracle.count_undelivered_values(clients, &json, &self.ledger)
            {
                *(coverage.check_counts.entry(UNDECODED_VALUES_COUNTER.into())).or_default() +=
                    count;
            }
        }
        Ok(())
    }
}
