//! Read receipts that are operations themselves, and so cause further receipts without end.

use std::collections::BTreeSet;
use std::time::Duration;

use syncsim::model::notebook::NoteEdit;
use syncsim::{Context, EditId, ItemId, NotebookId};

use crate::defect::Defect;
use crate::protocol::Operation;

pub const RECEIPT_TIMER: &str = "receipt";
/// Set in the ID of every receipt, and of no edit.
const RECEIPT_ID_BIT: u32 = 1 << 31;

/// The receipts of one client that the backend has not yet returned.
#[derive(Default)]
pub struct Receipts {
    pending_ids: BTreeSet<EditId>,
}

impl Receipts {
    /// `is_own_edit` states whether this client's user made `operation`.
    pub fn schedule_receipt(
        &mut self,
        context: &mut Context<'_>,
        operation: &Operation,
        is_own_edit: bool,
        defect: Defect,
    ) {
        let is_own = self.pending_ids.remove(&operation.id) || is_own_edit;
        let delay_millis = match defect {
            Defect::FastEcho if is_own => 20,
            Defect::SlowEcho if is_own => 500,
            Defect::EchoWithinIdleBudget if is_own => 2_000,
            Defect::EchoOfEveryOperation => 20,
            _ => return,
        };
        let delay = Duration::from_millis(delay_millis);
        context.set_timer(RECEIPT_TIMER, operation.notebook.0.into(), delay);
    }

    /// Returns an operation that changes no note. `token` is that of the timer.
    pub fn create_receipt(&mut self, context: &mut Context<'_>, token: u64) -> Operation {
        let id = EditId(context.generate_random_u64() as u32 | RECEIPT_ID_BIT);
        self.pending_ids.insert(id);
        Operation {
            id,
            notebook: NotebookId(token as u32),
            edit: NoteEdit::DeleteNote {
                note: ItemId(RECEIPT_ID_BIT),
            },
        }
    }
}
