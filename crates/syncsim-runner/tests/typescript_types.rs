//! Generates the TypeScript SDK's contract and model types from Rust's, and checks that the committed
//! file is current. With `UPDATE_GENERATED_TYPES` set, it rewrites the file.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use syncsim_core::contract::{Contract, EditKind, FaultKind};
use syncsim_core::engine::{CloseReason, SyncStatus};
use syncsim_core::model::Model;
use syncsim_core::model::notebook::{NoteEdit, NotebookModel};
use syncsim_core::model::rows::{COLUMN_NAMES, RowEdit, RowModel};
use syncsim_runner::layout::{Definition, Layout, Shape};

const HEADER: &str = "\
/**
 * Generated from the Rust types. To update it, run
 * `UPDATE_GENERATED_TYPES=1 cargo test -p syncsim-runner --test typescript_types`.
 */
";

fn resolve_sdk_path(file_name: &str) -> PathBuf {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../hosts/javascript/src");
    directory.join(file_name)
}

fn trace_layout() -> Layout {
    let mut layout = Layout::default();
    layout.add_type::<Contract>();
    layout.add_type::<CloseReason>();
    layout.add_type::<SyncStatus>();
    layout.add_type::<NoteEdit>();
    layout.add_type::<RowEdit>();
    layout
}

fn convert_to_camel_case(name: &str) -> String {
    let mut words = name.split('_');
    let first_word = words.next().unwrap_or_default().to_owned();
    words.fold(first_word, |text, word| {
        text + &word[..1].to_uppercase() + &word[1..]
    })
}

fn format_union(name: &str, comment: &str, members: impl IntoIterator<Item = String>) -> String {
    let members: String = (members.into_iter().map(|member| format!("\n  | {member}"))).collect();
    format!("\n/** {comment} */\nexport type {name} ={members};\n")
}

fn quote_names(names: impl IntoIterator<Item = impl Display>) -> impl Iterator<Item = String> {
    names.into_iter().map(|name| format!("\"{name}\""))
}

/// Returns the type in which the SDK passes the field `name` of an edit.
fn format_field_type(name: &str, shape: &Shape) -> String {
    match shape {
        Shape::Unsigned | Shape::Signed => "number".into(),
        Shape::Named(name) if name == "TextOffset" => "number".into(),
        Shape::Bytes if name == "column" => "ColumnName".into(),
        Shape::Bytes => "string".into(),
        Shape::Option(value) => format!("{} | null", format_field_type(name, value)),
        Shape::Map(_, value) if name == "columns" => {
            format!("Record<ColumnName, {}>", format_field_type(name, value))
        }
        _ => panic!("the field {name} has the shape {shape:?}, which has no TypeScript type yet"),
    }
}

fn format_edit_variant(layout: &Layout, type_name: &str, kind: &str) -> String {
    let Definition::Struct(fields) = &layout.definitions[&format!("{type_name}::{kind}")] else {
        panic!("the variant {kind} of {type_name} has no named fields");
    };
    let fields: String = (fields.iter())
        .map(|field| {
            let field_type = format_field_type(&field.name, &field.shape);
            format!("; {}: {field_type}", convert_to_camel_case(&field.name))
        })
        .collect();
    format!("{{ kind: \"{kind}\"{fields} }}")
}

fn generate_types() -> String {
    let layout = trace_layout();
    let faults: String = (quote_names(FaultKind::ALL).map(|name| format!("  {name},\n"))).collect();
    let mut text = format!(
        "{HEADER}\n/** The faults that an engine survives by default. */\n\
         export const ALL_FAULTS = [\n{faults}] as const;\n"
    );
    for (name, rust_name, comment) in [
        ("FaultKind", "FaultKind", "A fault that syncsim can inject."),
        (
            "AcknowledgementLevel",
            "AcknowledgementLevel",
            "`local`: the edit survives a crash of its device. `backend`: it survives the device's loss.",
        ),
        (
            "CheckName",
            "Check",
            "A check that a contract may switch off.",
        ),
        (
            "TransportMode",
            "TransportMode",
            "Whether a connection delivers in order.",
        ),
        (
            "RegisterPolicy",
            "RegisterPolicy",
            "Which of two writes to one field wins.",
        ),
        (
            "ConflictScope",
            "ConflictScope",
            "The unit that a conflict replaces.",
        ),
        (
            "DeletionPolicy",
            "DeletionPolicy",
            "What a concurrent update does to a deletion.",
        ),
        (
            "UpgradeOrder",
            "UpgradeOrder",
            "Whether a client may get a version before the backend.",
        ),
        (
            "RestorePolicy",
            "RestorePolicy",
            "What clients do when the backend has lost edits in a restore.",
        ),
        ("CloseReason", "CloseReason", "Why a connection ended."),
        (
            "SyncStatus",
            "SyncStatus",
            "What a client tells its user about its synchronization.",
        ),
    ] {
        text += &format_union(name, comment, quote_names(layout.list_members(rust_name)));
    }
    text += &format_union(
        "ColumnName",
        "A column of a row.",
        quote_names(COLUMN_NAMES),
    );
    for (name, model_name) in [
        ("NoteEdit", NotebookModel::NAME),
        ("RowEdit", RowModel::NAME),
    ] {
        let kinds = quote_names(EditKind::list_model_kinds(model_name));
        let comment = format!("The values of `Contract.editKinds` in the `{model_name}` model.");
        text += &format_union(&format!("{name}Kind"), &comment, kinds);
        let variants = layout.list_members(name).into_iter();
        let variants = variants.map(|kind| format_edit_variant(&layout, name, kind));
        let comment = format!("A `{name}` without its ID.");
        text += &format_union(&format!("{name}Content"), &comment, variants);
    }
    text
}

#[test]
fn generated_types_are_current() {
    let path = resolve_sdk_path("generated.ts");
    let expected = generate_types();
    if std::env::var_os("UPDATE_GENERATED_TYPES").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    let actual = std::fs::read_to_string(&path).unwrap();
    assert!(
        actual == expected,
        "{} is outdated:\n{HEADER}",
        path.display()
    );
}
