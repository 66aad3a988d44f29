//! The `Engine` that forwards to the child.

use std::path::Path;

use serde_json::{Map, Value, json};
use syncsim::runner::report_model_error;
use syncsim_core::contract::schema::{SchemaError, SchemaProblem};
use syncsim_core::contract::{Contract, EditKind};
use syncsim_core::engine::invariant::{Invariant, SystemState};
use syncsim_core::engine::{
    BackendConfig, ClientConfig, Context, Engine, EngineError, EngineOptions, EngineResult,
};
use syncsim_core::model::Model;
use syncsim_core::model::notebook::NotebookModel;
use syncsim_core::model::rich_text::RichTextModel;
use syncsim_core::model::rows::RowModel;
use syncsim_core::model::schema::SchemaModel;
use syncsim_core::plan::Plan;

use crate::custom_model::CustomModel;
use crate::exact_json::ExactJson;
use crate::node::ChildNode;
use crate::protocol::{ModelName, Request};
use crate::schema::load_schema;
use crate::session::SharedSession;

/// Creates the model of an execution.
pub type ModelFactory<M> = Box<dyn Fn(&Plan, &Contract) -> M>;

pub struct ChildEngine<M> {
    pub session: SharedSession,
    pub contract: Contract,
    pub checks_convergence_only: bool,
    pub invariant_names: Vec<String>,
    pub model_factory: ModelFactory<M>,
}

impl<M: Model> Engine for ChildEngine<M> {
    type Model = M;
    type Client = ChildNode;
    type Backend = ChildNode;

    fn configure(_options: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new(
            "a child-process engine is created by `crate::run_task`",
        ))
    }

    fn get_contract(&self) -> Contract {
        self.contract.clone()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<ChildNode> {
        let notebooks = &config.notebooks;
        ChildNode::start(&self.session, context, |data| Request::StartClient {
            notebooks,
            data,
        })
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<ChildNode> {
        let members = &config.members;
        let restore_count = context.get_restore_count();
        ChildNode::start(&self.session, context, |data| Request::StartBackend {
            members,
            restore_count,
            data,
        })
    }

    fn checks_convergence_only(&self) -> bool {
        self.checks_convergence_only
    }

    fn list_invariants(&self) -> Vec<Invariant<'_>> {
        let invariants = self.invariant_names.iter().map(|name| {
            Invariant::new(name, move |system: &SystemState| {
                let system = ExactJson(&json!(system)).to_raw_value();
                let request = Request::CheckInvariant { name, system };
                (self.session.borrow_mut().send_query(&request)).unwrap_or_else(|error| {
                    report_model_error(&format!("the invariant `{name}` failed to run: {error}"))
                })
            })
        });
        invariants.collect()
    }

    fn create_model(&self, plan: &Plan, contract: &Contract) -> M {
        (self.model_factory)(plan, contract)
    }
}

/// Why the contract of a `configure` result is invalid.
#[derive(Debug, thiserror::Error)]
pub enum ContractError {
    #[error(transparent)]
    Malformed(serde_json::Error),
    #[error(transparent)]
    Schema(#[from] SchemaError),
    #[error("invalid edit_kinds: {0}")]
    MalformedEditKinds(serde_json::Error),
    #[error("edit_kinds must name at least one kind of edit")]
    NoEditKind,
    #[error("unknown edit kind {name:?}, expected one of {}", json!(known_names))]
    UnknownEditKind {
        name: String,
        known_names: Vec<String>,
    },
}

/// Returns the `Model::NAME` of `model`.
pub fn get_model_name(model: ModelName) -> &'static str {
    match model {
        ModelName::Notebook => NotebookModel::NAME,
        ModelName::Rows => RowModel::NAME,
        ModelName::Schema => SchemaModel::NAME,
        ModelName::RichText => RichTextModel::NAME,
        ModelName::Custom => CustomModel::NAME,
    }
}

/// Parses the contract of a `configure` result, in which `edit_kinds` is a list of names whose
/// default and meaning depend on `model`. The path of a schema file is relative to `directory`.
pub fn parse_contract(
    model: ModelName,
    mut fields: Map<String, Value>,
    directory: &Path,
) -> Result<Contract, ContractError> {
    let default_kinds: &[EditKind] = match model {
        ModelName::Notebook => &EditKind::NOTEBOOK_KINDS,
        ModelName::Rows => &EditKind::ROW_KINDS,
        ModelName::Schema | ModelName::RichText | ModelName::Custom => &[],
    };
    let model_kinds = EditKind::list_model_kinds(get_model_name(model));
    let declaration = fields.remove("schema").filter(|schema| !schema.is_null());
    let schema = (declaration.map(|schema| load_schema(schema, directory))).transpose()?;
    if matches!(model, ModelName::Schema | ModelName::RichText) && schema.is_none() {
        return Err(SchemaError::from(SchemaProblem::Missing).into());
    }
    let schema_kinds = schema
        .iter()
        .flat_map(|schema| schema.list_model_kinds(get_model_name(model)));
    let default_names: Vec<_> = (default_kinds.iter().cloned().chain(schema_kinds))
        .map(|kind| kind.to_string())
        .collect();
    let declared_names = fields.remove("edit_kinds").unwrap_or(json!(default_names));
    let optional_names = fields.remove("optional_edit_kinds").unwrap_or(json!([]));
    let parse_names = |names| {
        serde_json::from_value::<Vec<String>>(names).map_err(ContractError::MalformedEditKinds)
    };
    let names = [parse_names(declared_names)?, parse_names(optional_names)?].concat();
    if names.is_empty() {
        return Err(ContractError::NoEditKind);
    }
    let parse_kind = |name: String| match model {
        // The schema model checks its kinds itself.
        ModelName::Custom | ModelName::Schema | ModelName::RichText => Ok(EditKind::Custom(name)),
        _ => (model_kinds
            .iter()
            .find(|kind| kind.to_string() == name)
            .cloned())
        .ok_or_else(|| ContractError::UnknownEditKind {
            name,
            known_names: model_kinds.iter().map(ToString::to_string).collect(),
        }),
    };
    Ok(Contract {
        schema,
        edit_kinds: names
            .into_iter()
            .map(parse_kind)
            .collect::<Result<_, _>>()?,
        ..serde_json::from_value(Value::Object(fields)).map_err(ContractError::Malformed)?
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(model: ModelName, fields: Value) -> Result<Contract, String> {
        parse_contract(
            model,
            serde_json::from_value(fields).unwrap(),
            Path::new(""),
        )
        .map_err(|error| error.to_string())
    }

    #[test]
    fn edit_kinds_default_to_those_of_the_model() {
        assert_eq!(
            parse(ModelName::Notebook, json!({})),
            Ok(Contract::default())
        );
        let contract = parse(ModelName::Rows, json!({})).unwrap();
        assert_eq!(contract.edit_kinds, EditKind::ROW_KINDS.into());
        let names = [
            "insert_row",
            "update_row",
            "delete_row",
            "rewrite_value",
            "delete_absent",
            "write_edge_case",
            "write_nul",
            "recreate_item",
        ];
        let contract = parse(ModelName::Rows, json!({"edit_kinds": names})).unwrap();
        assert_eq!(contract.edit_kinds, EditKind::list_model_kinds("rows"));
    }

    #[test]
    fn invalid_contracts_name_the_value() {
        for (model, fields, expected) in [
            (ModelName::Custom, json!({}), "at least one"),
            (
                ModelName::Rows,
                json!({"edit_kinds": ["set_title"]}),
                "\"set_title\"",
            ),
            (
                ModelName::Notebook,
                json!({"max_convergence": "1m"}),
                "max_convergence",
            ),
            (
                ModelName::Notebook,
                json!({"transport_timeout": "soon"}),
                "soon",
            ),
        ] {
            let message = parse(model, fields).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
