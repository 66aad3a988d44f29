//! Reads and edits as tasks. One that its first handler does not finish is deferred.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

use syncsim_core::boundary::ClientRequest;

use super::executor::AsyncNode;
use crate::ambient::with_context;
use crate::{Context, EngineResult};

struct Operation {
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
    deferred_read: Option<(ClientRequest, Rc<Operation>)>,
}

impl OperationRunner {
    /// Returns the output of `future`, or `None` if it is deferred. `read` is `None` for an edit. If it
    /// repeats a deferred read, the result is the output of that one instead.
    pub(super) fn run_operation<T: 'static>(
        &mut self,
        node: &AsyncNode,
        context: &mut Context<'_>,
        read: Option<ClientRequest>,
        future: impl Future<Output = EngineResult<T>> + 'static,
    ) -> EngineResult<Option<T>> {
        if let Some((request, deferred)) = self.deferred_read.take()
            && Some(&request) == read.as_ref()
        {
            return Ok(deferred.take_output());
        }
        let operation = Rc::new(Operation {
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
            context.defer_operation(
                read.as_ref()
                    .map_or("`apply_edit`", ClientRequest::get_description),
            );
            self.deferred_read = read.map(|request| (request, operation));
        }
        Ok(output)
    }
}
