//! The contract of a TypeScript engine, with the documentation and the defaults of Rust's.

use serde_json::{Value, json};
use syn::{Item, ItemStruct};
use syncsim_core::contract::{ConflictPolicy, Contract, PreviousVersion, Service};

use crate::syntax::{convert_to_camel_case, format_comment, format_type, read_documentation};

const SOURCES: [&str; 2] = [
    include_str!("../../../../crates/syncsim-core/src/contract/mod.rs"),
    include_str!("../../../../crates/syncsim-core/src/contract/deployment.rs"),
];
/// An engine has its schema itself, and only a build of several parts has the others.
const OMITTED_FIELDS: [&str; 4] = [
    "schema",
    "is_separate_build",
    "client_kinds",
    "part_transport_timeouts",
];
/// `parse_contract` merges it into `edit_kinds`.
const OPTIONAL_EDIT_KINDS: &str =
    "  /** Edit kinds in addition to `editKinds` or its default, such as `recreate_item`. */
  optionalEditKinds?: readonly EditKind[];
";

fn describe_default(name: &str, value: &Value) -> String {
    match (name, value) {
        ("edit_kinds", _) => "The default is those of the model that are not optional.".into(),
        ("survived_faults", _) => "The default is `ALL_FAULTS`.".into(),
        // The host's WebSocket and HTTP need it.
        ("transport_mode", _) => "The default is `\"ordered\"`.".into(),
        ("name", _) | (_, Value::Object(_)) => String::new(),
        _ => format!("The default is `{value}`."),
    }
}

fn format_interface(item: &ItemStruct, defaults: &Value) -> String {
    let mut members = String::new();
    for field in &item.fields {
        let name = field.ident.as_ref().unwrap().to_string();
        if OMITTED_FIELDS.contains(&name.as_str()) {
            continue;
        }
        let documentation = read_documentation(&field.attrs);
        members += &format_comment(&format!(
            "{documentation} {}",
            describe_default(&name, &defaults[&name])
        ));
        let field_type = format_type(&field.ty);
        let modifier = if field_type.ends_with("[]") {
            "readonly "
        } else {
            ""
        };
        let marker = if name == "name" { "" } else { "?" };
        members += &format!(
            "  {}{marker}: {modifier}{field_type};\n",
            convert_to_camel_case(&name)
        );
    }
    let (parameters, own_members) = match item.ident == "Contract" {
        true => ("<EditKind extends string = string>", OPTIONAL_EDIT_KINDS),
        false => ("", ""),
    };
    let documentation = read_documentation(&item.attrs);
    format!(
        "\n/** {documentation} */\nexport interface {}{parameters} {{\n{members}{own_members}}}\n",
        item.ident
    )
}

pub fn generate_contract() -> String {
    let defaults = json!({
        "Contract": Contract::default(),
        "ConflictPolicy": ConflictPolicy::default(),
        "Service": Service::default(),
        "PreviousVersion": PreviousVersion::default(),
    });
    let items = SOURCES.map(|source| syn::parse_file(source).unwrap().items);
    let interfaces = items.iter().flatten().filter_map(|item| match item {
        Item::Struct(item) => Some(format_interface(
            item,
            defaults.get(item.ident.to_string())?,
        )),
        _ => None,
    });
    let prelude = r#"import type * as Core from "./generated.js";

/** A length of virtual time, such as `"90s"` or `"1h 30m"`. */
export type Duration = string;
"#;
    // The stdio protocol has a `Check` of its own.
    prelude.to_owned() + &String::from_iter(interfaces).replace(" Check[]", " Core.CheckName[]")
}
