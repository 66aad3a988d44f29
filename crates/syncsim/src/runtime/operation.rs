//! Reads and edits as tasks. One that its first handler does not finish is deferred.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

use super::executor::AsyncNode;
use crate::ambient::with_context;
use crate::{Context, EngineResult, ItemId, NotebookId};

/// A call of the simulator.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Call {
    ListItems(NotebookId),
    ReadItem(NotebookId, ItemId),
    ReadNotebook(NotebookId),
    ApplyEdit,
}

impl Call {
    fn get_description(self) -> &'static str {
        match self {
            Self::ListItems(_) => "`list_items`",
            Self::ReadItem(..) => "`read_item`",
            Self::ReadNotebook(_) => "`read_notebook`",
            Self::ApplyEdit => "`apply_edit`",
        }
    }
}

struct Operation {
    call: Call,
    is_deferred: Cell<bool>,
    output: RefCell<Option<Box<dyn Any>>>,
}

impl Operation {
    fn take_output<T: 'static>(&self) -> Option<T> {
        Some(*self.output.take()?.downcast().ok()?)
    }
}

#[derive(Default)]
pub(super) struct OperationRunner {
    /// The read that was deferred last, until the simulator's next call.
    deferred_read: Option<Rc<Operation>>,
}

impl OperationRunner {
    /// Returns the output of `future`, or `None` if `call` is deferred. If it repeats a deferred read,
    /// it returns the output of that one instead.
    pub(super) fn run_operation<T: 'static>(
        &mut self,
        node: &AsyncNode,
        context: &mut Context<'_>,
        call: Call,
        future: impl Future<Output = EngineResult<T>> + 'static,
    ) -> EngineResult<Option<T>> {
        if let Some(deferred) = self.deferred_read.take().filter(|read| read.call == call) {
            return Ok(deferred.take_output());
        }
        let operation = Rc::new(Operation {
            call,
            is_deferred: Cell::new(false),
            output: RefCell::new(None),
        });
        let task_operation = Rc::clone(&operation);
        node.run_task(context, async move {
            task_operation.output.replace(Some(Box::new(future.await?)));
            if task_operation.is_deferred.get() {
                with_context(|context| context.complete_operation());
            }
            Ok(())
        })?;
        let output = operation.take_output();
        if output.is_none() {
            operation.is_deferred.set(true);
            context.defer_operation(call.get_description());
            self.deferred_read = (call != Call::ApplyEdit).then_some(operation);
        }
        Ok(output)
    }
}
