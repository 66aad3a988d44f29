//! Names the cause of a wrong settled state, if that is a client which is still starting.
//!
//! Such a client shows nothing and queues its edits, so the other oracles report a lost edit or a
//! difference. A start that never ends is no violation by itself: it may wait for data that no edit
//! of the plan has made.

use super::view::DISPLAY_TIMEOUT;
use crate::execution::checkers::Checkers;
use crate::execution::checkers::activity::ProcessStart;
use crate::id::{ClientId, NodeId};
use crate::result::{Oracle, Violation};
use crate::time::VirtualTime;

impl Checkers {
    /// Returns `violation`, or `unfinished_start` if it concerns a client that is loading at `now`.
    pub(in crate::execution) fn attribute_to_unfinished_start(
        &self,
        violation: Box<Violation>,
        now: VirtualTime,
    ) -> Box<Violation> {
        let is_missing_data = match violation.oracle {
            Oracle::Convergence | Oracle::Durability | Oracle::Recovery => true,
            Oracle::Acknowledgement => violation.kind == "unacknowledged_edit",
            _ => false,
        };
        let Some((client, start)) = self
            .find_unfinished_start(&violation, now)
            .filter(|_| is_missing_data)
        else {
            return violation;
        };
        let message = format!(
            "{} began to start at {} and was still loading at {now}",
            self.table.describe_process(start.process),
            start.started_at
        );
        let mut cause = Violation::new(Oracle::Settlement, "unfinished_start", message);
        cause.details.push(format!(
            "consequence: {}/{}: {}",
            violation.oracle, violation.kind, violation.message
        ));
        cause.witness = violation.witness;
        if !cause.witness.clients.contains(&client) {
            cause.witness.clients.push(client);
        }
        cause.add_hint(
            "a start ends when `startClient` or an async `start_client` completes, or with \
             `report_loading(false)`; look in the trace for what it awaits",
        );
        cause
    }

    /// Returns the overdue start of a client that `violation` names, or of any if it names none.
    fn find_unfinished_start(
        &self,
        violation: &Violation,
        now: VirtualTime,
    ) -> Option<(ClientId, &ProcessStart)> {
        let witness = &violation.witness;
        let record = witness.edit.and_then(|edit| self.ledger.get_record(edit));
        let author = record.map(|record| record.client);
        let is_involved = |client: &ClientId| {
            witness.clients.contains(client)
                || author == Some(*client)
                || (witness.clients.is_empty() && author.is_none())
        };
        let is_overdue = |start: &&ProcessStart| {
            let contract = self
                .contracts
                .get_contract(self.table.rows[start.process].node);
            let timeout = contract.persistence_delay.max(DISPLAY_TIMEOUT);
            start.loaded_at.is_none()
                && start.stopped_at.is_none()
                && self
                    .activity
                    .has_run_for(start.process, start.started_at, now, timeout)
        };
        let clients = self.table.rows.iter().filter_map(|row| match row.node {
            NodeId::Client(client) => Some(client),
            NodeId::Backend => None,
        });
        clients.filter(is_involved).find_map(|client| {
            let mut starts = self.activity.list_starts(client).iter();
            Some((client, starts.find(is_overdue)?))
        })
    }
}
