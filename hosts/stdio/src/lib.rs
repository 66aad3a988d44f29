//! Runs an engine in any language as a child process, over the protocol of docs/hosts/stdio.md.
//!
//! Each execution starts its own child, which hosts all nodes. A handler is one round trip: the
//! request carries the event, the clocks and a random key, and the response carries the effects.

mod calls;
mod child;
mod coverage;
mod custom_model;
mod declared_calls;
mod engine;
mod exact_json;
mod exit_signal;
mod file_times;
mod late_programs;
mod mailbox;
mod mailbox_mapping;
mod memory;
mod node;
mod overlay;
mod process;
mod protocol;
mod read;
mod responders;
mod schema;
mod session;
mod spawn;
mod streams;
mod usage;

use std::path::Path;

use syncsim::runner::{RunnerError, Task, TaskOutput};
use syncsim_core::model::Model;
use syncsim_core::model::notebook::NotebookModel;
use syncsim_core::model::rich_text::RichTextModel;
use syncsim_core::model::rows::RowModel;
use syncsim_core::model::schema::SchemaModel;

pub use self::child::{ChildSession, start_fork_server};
use self::custom_model::CustomModel;
pub use self::declared_calls::{JsonParameter, JsonResult};
pub use self::engine::{ModelFactory, get_model_name, parse_contract};
pub use self::protocol::ModelName;
pub use self::read::{parse_item, parse_notebook};
pub use self::spawn::pin_to_current_core;

/// What continues a task once the type of its model is known.
pub trait ModelVisitor {
    /// Runs the task with the model that `model_factory` creates.
    fn visit_model<M: Model>(
        self,
        model_factory: ModelFactory<M>,
        checks_convergence_only: bool,
    ) -> Result<TaskOutput, RunnerError>;
}

/// Calls `visitor` with the model `name`. A custom model has the checks of all `children`, which are
/// the engines that named it. It is refused if `children` is empty.
pub fn visit_model(
    name: &str,
    children: &[&ChildSession],
    visitor: impl ModelVisitor,
) -> Result<TaskOutput, RunnerError> {
    match (name, children) {
        (NotebookModel::NAME, _) => visitor.visit_model(Box::new(NotebookModel::new), false),
        (RowModel::NAME, _) => visitor.visit_model(Box::new(RowModel::new), false),
        (SchemaModel::NAME, _) => visitor.visit_model(Box::new(SchemaModel::new), false),
        (RichTextModel::NAME, _) => visitor.visit_model(Box::new(RichTextModel::new), false),
        (CustomModel::NAME, [_, ..]) => {
            let (model_factory, has_no_check) = ChildSession::create_custom_model_factory(children);
            visitor.visit_model(model_factory, has_no_check)
        }
        _ => Err(RunnerError::InvalidInput(format!(
            "the model `{name}` is linked into its engine's runner, so it cannot judge other builds; \
             declare a schema, or link all versions and services into one engine"
        ))),
    }
}

struct SingleChildRun<'a>(Task, &'a ChildSession);

impl ModelVisitor for SingleChildRun<'_> {
    fn visit_model<M: Model>(
        self,
        model_factory: ModelFactory<M>,
        checks_convergence_only: bool,
    ) -> Result<TaskOutput, RunnerError> {
        let Self(task, child) = self;
        let engine = child.create_engine(model_factory, checks_convergence_only);
        task.run(&engine, &child.name)
    }
}

/// Starts the build's command, configures it and runs `task` on it.
pub fn run_task(task: Task) -> Result<TaskOutput, RunnerError> {
    let child = ChildSession::start(
        &task,
        task.get_metadata(),
        task.get_options(),
        Path::new("."),
    )?;
    visit_model(
        child.get_model_name(),
        &[&child],
        SingleChildRun(task, &child),
    )
}
