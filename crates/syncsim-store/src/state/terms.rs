//! The term of every applied entry, which outlasts the purged log. Terms are
//! unique (see
//! `recovery::history`), so an index and a term identify a whole history.

use std::ops::ControlFlow;

use openraft::LogIdOptionExt;
use syncsim_farm::encoding::ProtocolVersion;

use super::key;
use super::rows::Rows;
use crate::error::StoreError;
use crate::raft::LogId;

/// The index is inverted, so that a scan from an index finds the last row at or before it.
fn encode_term_start(index: u64) -> Vec<u8> {
    key::append_number(key::TERM_STARTS.to_vec(), !index)
}

impl Rows {
    /// Makes `log_id` the last applied entry. `previous_version` was enabled before that entry.
    pub(super) fn record_applied_entry(
        &mut self,
        log_id: LogId,
        is_blank: bool,
        previous_version: ProtocolVersion,
    ) -> Result<(), StoreError> {
        if self.enabled_version >= ProtocolVersion(4) {
            let term = log_id.leader_id.term;
            let previous_term = (self.applied.last_log_id).map(|id| id.leader_id.term);
            if previous_term != Some(term) || previous_version < ProtocolVersion(4) {
                self.put(encode_term_start(log_id.index), &term);
            }
            if is_blank {
                let last_command = self.find_last_command()?;
                self.put(
                    key::LAST_BLANK_ENTRY.to_vec(),
                    &(log_id.index, last_command),
                );
            }
        }
        self.applied.last_log_id = Some(log_id);
        Ok(())
    }

    /// Returns the last applied entry that is not blank, or before protocol version 4 the last of
    /// all. Each start of a node adds a blank entry, and a restore that drops it loses nothing.
    pub fn find_last_command(&self) -> Result<Option<LogId>, StoreError> {
        let applied = self.applied.last_log_id;
        Ok(
            match self.get::<(u64, Option<LogId>)>(key::LAST_BLANK_ENTRY)? {
                Some((index, last_command)) if Some(index) == applied.index() => last_command,
                _ => applied,
            },
        )
    }

    /// Returns `None` for an entry that is not applied, or that precedes protocol version 4.
    pub fn find_applied_term(&self, index: u64) -> Result<Option<u64>, StoreError> {
        let Some(applied) = (self.applied.last_log_id).filter(|applied| index <= applied.index)
        else {
            return Ok(None);
        };
        let mut term = (index == applied.index).then_some(applied.leader_id.term);
        self.scan(key::TERM_STARTS, &encode_term_start(index), |row| {
            term = Some(row.decode()?);
            Ok(ControlFlow::Break(()))
        })?;
        Ok(term)
    }
}
