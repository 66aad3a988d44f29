//! The messages between clients and the backend. They are JSON, so traces show them as text.

use serde::{Deserialize, Serialize};
use syncsim::model::notebook::NoteEdit;
use syncsim::{ConnectionId, Context, EditId, EngineResult, NotebookId};

#[derive(Clone, Serialize, Deserialize)]
pub struct Operation {
    /// Globally unique, as a UUID would be. It does not tell which of two clients' edits came first.
    pub id: EditId,
    pub notebook: NotebookId,
    pub edit: NoteEdit,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks for the notebook's log from index `cursor` on, and for all later operations.
    Subscribe {
        notebook: NotebookId,
        cursor: usize,
    },
    Push(Operation),
}

/// The backend's only message: the next operations of a subscribed notebook's log.
#[derive(Serialize, Deserialize)]
pub enum Response {
    Committed(Vec<Operation>),
}

pub fn send_message(
    context: &mut Context<'_>,
    connection: ConnectionId,
    message: &impl Serialize,
) -> EngineResult<()> {
    context.send(connection, &serde_json::to_vec(message)?);
    Ok(())
}
