//! A task list with its own schema. docs/reference/schemas.md describes it.

mod node;
mod operation;

use syncsim::invariant::{Invariant, SystemState, json};
use syncsim::model::schema::{
    Collection, ElementType, Field, FieldType, Schema, SchemaError, SchemaModel,
};
use syncsim::{
    AcknowledgementLevel, BackendConfig, ClientConfig, Context, Contract, Engine, EngineError,
    EngineOptions, EngineResult, OptionalEditKind,
};

use crate::node::{TaskBackend, TaskClient};

fn create_schema() -> Result<Schema, SchemaError> {
    let task_fields = [
        Field::new("title", FieldType::Register),
        Field::new("labels", FieldType::Set),
        Field::new("votes", FieldType::Counter),
        Field::new("steps", FieldType::List(ElementType::Register)),
        Field::new("project", FieldType::Reference("project".into())),
    ];
    Schema::new([
        Collection::new("project", [Field::new("name", FieldType::Register)]),
        Collection::new("task", task_fields),
    ])
}

fn check_acknowledged_edits(system: &SystemState) -> Option<String> {
    let stored_ids = system.backend.as_ref()?.as_array()?;
    let edit = system.edits.iter().find(|edit| {
        edit.acknowledgement == Some(AcknowledgementLevel::Backend)
            && !stored_ids.contains(&json!(edit.id))
    })?;
    Some(format!("the backend lacks {}", edit.id))
}

/// Its only option is `bug=early_acknowledgement`.
pub struct TaskEngine {
    schema: Schema,
    stored_level: AcknowledgementLevel,
}

impl Engine for TaskEngine {
    type Model = SchemaModel;
    type Client = TaskClient;
    type Backend = TaskBackend;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        let mut stored_level = AcknowledgementLevel::Local;
        for (key, value) in options {
            if key != "bug" || value != "early_acknowledgement" {
                return Err(EngineError::new(format!("unknown option {key}={value}")));
            }
            stored_level = AcknowledgementLevel::Backend;
        }
        Ok(Self {
            schema: create_schema()?,
            stored_level,
        })
    }

    fn get_contract(&self) -> Contract {
        let mut contract = Contract::from_schema(self.schema.clone());
        contract
            .edit_kinds
            .insert(OptionalEditKind::RecreateItem.into());
        contract
    }

    fn list_invariants(&self) -> Vec<Invariant<'_>> {
        vec![Invariant::new(
            "acknowledged_edits_are_stored",
            check_acknowledged_edits,
        )]
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        _: &ClientConfig,
    ) -> EngineResult<TaskClient> {
        TaskClient::start(context, self.stored_level)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<TaskBackend> {
        TaskBackend::start(context, config)
    }
}
