//! The one request and its response, both as JSON.

use serde::{Deserialize, Serialize};
use syncsim::model::rows::RowEdit;
use syncsim::{ItemId, NotebookId};

#[derive(Serialize, Deserialize)]
pub struct Mutation {
    /// Random, so that it stays unique after a wipe or a restore from backup.
    pub id: i64,
    pub notebook: NotebookId,
    pub edit: RowEdit,
    /// For an update, the value that its author saw in the column.
    pub expected_value: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct SyncRequest {
    pub notebooks: Vec<NotebookId>,
    /// The backend's version at the client's last sync.
    pub version: i64,
    /// Oldest first.
    pub mutations: Vec<Mutation>,
}

#[derive(Serialize, Deserialize)]
pub struct SyncResponse {
    pub version: i64,
    /// One for each mutation of the request.
    pub are_accepted: Vec<bool>,
    /// The rows that changed since the request's version.
    pub changes: Vec<RowChange>,
}

#[derive(Serialize, Deserialize)]
pub struct RowChange {
    pub notebook: NotebookId,
    pub row: ItemId,
    /// The row as JSON, or `None` if it is deleted.
    pub content: Option<String>,
}
