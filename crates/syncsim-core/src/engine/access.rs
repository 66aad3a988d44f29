//! Changes of a notebook's members.

use serde::{Deserialize, Serialize};

use crate::id::{ClientId, NotebookId};

/// What [`Node::handle_access_change`](super::Node::handle_access_change) receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessChange {
    /// The client that joins or leaves.
    pub client: ClientId,
    /// The notebook whose members change.
    pub notebook: NotebookId,
    /// True for a grant, and false for a revocation.
    pub is_member: bool,
}
