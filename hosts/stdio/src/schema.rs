//! The `schema` of a contract: a table, or the path of a file of the build.

use std::path::Path;

use serde_json::Value;
use syncsim::model::{SchemaDeclaration, parse_schema};
use syncsim_core::contract::schema::{Schema, SchemaError, SchemaProblem};

/// `directory` has the files of the build.
pub fn load_schema(declaration: Value, directory: &Path) -> Result<Schema, SchemaError> {
    let Value::String(path) = declaration else {
        let declaration: SchemaDeclaration = serde_json::from_value(declaration)
            .map_err(|error| SchemaProblem::Syntax(error.to_string()))?;
        return declaration.into_schema();
    };
    let text = std::fs::read_to_string(directory.join(&path)).map_err(|error| {
        SchemaProblem::Syntax(format!(
            "cannot read {path:?}: {error}; it must be among the `files` of the project"
        ))
    })?;
    parse_schema(&path, &text)
}
