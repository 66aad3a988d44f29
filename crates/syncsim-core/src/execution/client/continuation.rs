//! What follows a read or an edit that waits.

use std::collections::VecDeque;

use crate::id::NotebookId;
use crate::world::scheduler::pending::Cause;

/// What the simulator continues with when an operation has completed.
pub(crate) enum Continuation {
    /// Reads the notebook, and hands over the edit of this step.
    PrepareEdit { step_index: u32, cause: Cause },
    /// The engine has applied an edit of this notebook, which has this index in the ledger.
    FinishEdit { notebook: NotebookId, index: u32 },
    /// Reads these notebooks for the `view` oracle.
    RecordReads {
        notebooks: VecDeque<NotebookId>,
        is_step: bool,
    },
    /// Returns from the event loop to an oracle.
    Observe,
}
