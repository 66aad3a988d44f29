//! The `schema` of a contract: a table, or the path of a file of the build.

use std::io::ErrorKind;
use std::path::Path;

use serde_json::Value;
use syncsim::model::{MAX_SCHEMA_BYTES, SchemaDeclaration, parse_schema};
use syncsim_core::contract::schema::{Schema, SchemaError, SchemaProblem};
use syncsim_runner::text_file::read_text_file;

/// `directory` has the files of the build.
pub fn load_schema(declaration: Value, directory: &Path) -> Result<Schema, SchemaError> {
    let Value::String(path) = declaration else {
        let declaration: SchemaDeclaration = serde_json::from_value(declaration)
            .map_err(|error| SchemaProblem::Syntax(error.to_string()))?;
        return declaration.into_schema();
    };
    let text = read_text_file(&directory.join(&path), MAX_SCHEMA_BYTES).map_err(|error| {
        let advice = match error.kind() {
            ErrorKind::FileTooLarge | ErrorKind::InvalidData => "",
            _ => "; it must be among the `files` of the project",
        };
        SchemaProblem::Syntax(format!("cannot read {path:?}: {error}{advice}"))
    })?;
    parse_schema(&path, &text)
}
