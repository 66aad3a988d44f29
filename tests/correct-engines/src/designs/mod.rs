//! The designs: each is a contract and a configured protocol.

mod adaptive_polling;
mod client_reset;
mod coalescing;
mod compaction;
mod connection_pool;
mod debounced;
mod gossip;
mod hybrid_clock;
mod item_polling;
mod last_writer_wins_columns;
mod last_writer_wins_rows;
mod lazy_loading;
mod live_query;
mod live_query_server_wins;
mod long_backoff;
mod memory_only;
mod partial_replication;
mod peer_to_peer;
mod pessimistic;
mod polling;
mod rebase;
mod server_wins;
mod shape_refetch;
mod silent_server_wins;
mod slow_start;
mod state_reupload;
mod truncation;
mod update_wins;
mod validating;
mod waiting_edits;
mod whole_records;

use std::collections::BTreeSet;
use std::time::Duration;

use syncsim::model::Model;
use syncsim::model::notebook::NotebookModel;
use syncsim::model::rows::RowModel;
use syncsim::{Contract, FaultKind};

use crate::background_client::BackgroundTraffic;
use crate::gossip::BackendRole;
use crate::log_sync::{LogOptions, Persistence};
use crate::record_sync::QueryChangePolicy;

const ALL_MODELS: &[&str] = &[NotebookModel::NAME, RowModel::NAME];
const ROW_MODEL: &[&str] = &[RowModel::NAME];

#[derive(Clone, Copy)]
pub enum Protocol {
    Log(LogOptions),
    /// `StoredRecords`, with a client that needs this time to start.
    SlowStart(Duration),
    /// The default `Log`, with a client that also makes requests of another service.
    Background(BackgroundTraffic),
    /// `StoredRecords`, with a client that defers each edit.
    WaitingEdits,
    StoredRecords,
    /// `StoredRecords`, of which a client has only those that its query selects.
    StoredSubset(QueryChangePolicy),
    CachedRecords,
    Delta,
    Gossip(BackendRole),
}

impl Protocol {
    /// Returns whether several clients can run on one disk: they share all their state there, or none.
    pub fn allows_tabs(self) -> bool {
        match self {
            Self::Log(options) => {
                !matches!(options.persistence, Persistence::Debounced(_))
                    && !options.coalesces_outbox
            }
            protocol => matches!(protocol, Self::StoredRecords | Self::StoredSubset(_)),
        }
    }
}

pub struct Design {
    /// The engine replaces `edit_kinds` with all kinds of its model, the optional ones included.
    pub contract: Contract,
    pub protocol: Protocol,
}

pub struct DesignEntry {
    /// The value of the engine option `design`.
    pub name: &'static str,
    /// The names of the models for which the design is correct.
    pub models: &'static [&'static str],
    pub(crate) build_design: fn() -> Design,
}

macro_rules! list_designs {
    ($($name:ident: $models:expr,)*) => {
        &[$(DesignEntry { name: stringify!($name), models: $models, build_design: $name::build_design }),*]
    };
}

pub const DESIGNS: &[DesignEntry] = list_designs! {
    adaptive_polling: ALL_MODELS,
    client_reset: ALL_MODELS,
    coalescing: ALL_MODELS,
    compaction: ALL_MODELS,
    connection_pool: ALL_MODELS,
    debounced: ALL_MODELS,
    gossip: ALL_MODELS,
    hybrid_clock: ALL_MODELS,
    item_polling: ALL_MODELS,
    last_writer_wins_columns: ROW_MODEL,
    last_writer_wins_rows: ROW_MODEL,
    lazy_loading: ALL_MODELS,
    live_query: ALL_MODELS,
    live_query_server_wins: ALL_MODELS,
    long_backoff: ALL_MODELS,
    memory_only: ALL_MODELS,
    partial_replication: ALL_MODELS,
    peer_to_peer: ALL_MODELS,
    pessimistic: ALL_MODELS,
    polling: ALL_MODELS,
    rebase: ALL_MODELS,
    server_wins: ALL_MODELS,
    shape_refetch: ALL_MODELS,
    silent_server_wins: ALL_MODELS,
    slow_start: ROW_MODEL,
    state_reupload: ALL_MODELS,
    truncation: ALL_MODELS,
    update_wins: ALL_MODELS,
    validating: ALL_MODELS,
    waiting_edits: ROW_MODEL,
    whole_records: ALL_MODELS,
};

fn list_faults_except(excluded_faults: &[FaultKind]) -> BTreeSet<FaultKind> {
    let mut faults = Contract::default().survived_faults;
    faults.retain(|fault| !excluded_faults.contains(fault));
    faults
}
