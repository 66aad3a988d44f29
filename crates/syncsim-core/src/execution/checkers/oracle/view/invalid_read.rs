//! The reads that no order of arrival explains.

use super::Evidence;
use crate::contract::Check;
use crate::id::ItemId;
use crate::model::view::{InvalidValue, Origin, Reader};

/// Returns the earliest read with a value that no edit wrote, or with an insertion out of order.
///
/// An engine may position an insertion anywhere if one of its neighbors is rejected or lost, and a client
/// that has not learned of that yet still shows both.
pub(super) fn find_invalid_read<'a>(
    evidence: Evidence<'a>,
) -> Option<(&'a Reader, ItemId, &'a InvalidValue)> {
    let log = evidence.view_log;
    // The backend may have refused an edit long before a fault kept its author from reporting that.
    let may_be_refused = |origin: Origin| {
        let record = &evidence.ledger.get_records()[origin.index as usize];
        evidence.get_contract(record.client).rejects_edits
            && record.acknowledged_backend_at.is_none()
            && record.excuse.is_some()
    };
    let misordered_reads = (log.misordered_reads.iter())
        .filter(|&(&(id, cell), (reader, _))| {
            !log.items[id].list_dependencies(cell).any(|(_, origin)| {
                may_be_refused(origin) || evidence.find_destruction(reader, origin, None).is_some()
            })
        })
        .map(|(&(id, _), (reader, value))| (reader, id, value));
    log.invalid_reads
        .iter()
        .map(|(reader, id, value)| (reader, *id, value))
        .chain(misordered_reads)
        .filter(|(reader, ..)| {
            evidence
                .get_contract(reader.client)
                .is_check_enabled(Check::InvalidRead)
        })
        .min_by_key(|(reader, ..)| reader.time)
}
