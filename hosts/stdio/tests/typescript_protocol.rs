//! Generates the JavaScript host's protocol types from the source of the Rust types, and checks that
//! the committed file is current. With `UPDATE_GENERATED_TYPES` set, it rewrites the file.
//!
//! The messages are internally tagged and serialize in one direction only, so they cannot be traced
//! through serde as the contract is.

use std::path::Path;

use syn::punctuated::Punctuated;
use syn::{Attribute, Expr, Field, Fields, GenericArgument, Item, Lit, Meta, PathArguments, Type};

const SOURCES: [&str; 2] = [
    include_str!("../src/protocol/mod.rs"),
    include_str!("../src/protocol/call.rs"),
];
const HEADER: &str = r#"/**
 * The messages of the stdio protocol, generated from the Rust types. To update them, run
 * `UPDATE_GENERATED_TYPES=1 cargo test -p syncsim-stdio --test typescript_protocol`.
 */

import type * as Core from "../generated.js";

export type Base64 = string;
export type NodeName = number | "backend";
"#;

/// Returns `None` if no `#[serde(...)]` has `key`, and otherwise its string value, or "" without one.
fn find_serde_value(attributes: &[Attribute], key: &str) -> Option<String> {
    let lists = (attributes.iter()).filter(|attribute| attribute.path().is_ident("serde"));
    let parser = Punctuated::<Meta, syn::Token![,]>::parse_terminated;
    let mut entries = lists.flat_map(|list| list.parse_args_with(parser).unwrap());
    match entries.find(|entry| entry.path().is_ident(key))? {
        Meta::NameValue(pair) => Some(format_literal(&pair.value)),
        _ => Some(String::new()),
    }
}

fn format_literal(expression: &Expr) -> String {
    match expression {
        Expr::Lit(literal) => match &literal.lit {
            Lit::Str(text) => text.value(),
            Lit::Int(number) => number.base10_digits().into(),
            _ => panic!("a literal is neither a string nor an integer"),
        },
        _ => panic!("a constant or an attribute's value is not a literal"),
    }
}

fn convert_to_snake_case(name: &str) -> String {
    let separated: String = (name.chars())
        .flat_map(|letter| {
            letter
                .is_uppercase()
                .then_some('_')
                .into_iter()
                .chain([letter])
        })
        .collect();
    separated[1..].to_lowercase()
}

/// Returns the name of a type without its references, and its type arguments.
fn split_type(rust_type: &Type) -> (String, Vec<&Type>) {
    match rust_type {
        Type::Reference(reference) => split_type(&reference.elem),
        Type::Slice(slice) => ("Vec".into(), vec![&slice.elem]),
        Type::Tuple(tuple) => ("()".into(), tuple.elems.iter().collect()),
        Type::Path(path) => {
            let segment = path.path.segments.last().unwrap();
            let mut types = Vec::new();
            if let PathArguments::AngleBracketed(list) = &segment.arguments {
                types.extend(list.args.iter().filter_map(|argument| match argument {
                    GenericArgument::Type(argument) => Some(argument),
                    _ => None,
                }));
            }
            (segment.ident.to_string(), types)
        }
        _ => panic!("a field has a kind of type that has no TypeScript form yet"),
    }
}

fn format_type(rust_type: &Type) -> String {
    let (name, arguments) = split_type(rust_type);
    let arguments: Vec<_> = arguments.into_iter().map(format_type).collect();
    match name.as_str() {
        "u16" | "u32" | "u64" | "u128" | "usize" | "i32" => "number".into(),
        "ClientId" | "EditId" | "ItemId" | "NotebookId" => "number".into(),
        "str" | "String" => "string".into(),
        "bool" => "boolean".into(),
        "Bytes" => "Base64".into(),
        "Value" | "RawValue" => "unknown".into(),
        "EngineOptions" => "Record<string, string>".into(),
        "AcknowledgementLevel" | "CloseReason" => format!("Core.{name}"),
        "Box" => arguments[0].clone(),
        "Option" if arguments[0] == "unknown" => "unknown".into(),
        "Option" => format!("{} | null", arguments[0]),
        "Vec" | "BTreeSet" => format!("{}[]", arguments[0]),
        "BTreeMap" | "Map" => format!("Record<string, {}>", arguments[1]),
        "()" => format!("[{}]", arguments.join(", ")),
        _ => name,
    }
}

/// `is_from_child` says that the runner deserializes the field, so that an `Option` may be absent.
fn format_field(field: &Field, is_from_child: bool) -> String {
    let has_key = |key| find_serde_value(&field.attrs, key).is_some();
    let may_be_absent = has_key("default")
        || has_key("skip_serializing_if")
        || (is_from_child && split_type(&field.ty).0 == "Option");
    let name = field.ident.as_ref().unwrap();
    let marker = if may_be_absent { "?" } else { "" };
    format!("{name}{marker}: {}", format_type(&field.ty))
}

fn format_object(tag: Option<String>, fields: &Fields, is_from_child: bool) -> String {
    let is_flattened = |field: &&Field| find_serde_value(&field.attrs, "flatten").is_some();
    let (flattened, own): (Vec<_>, Vec<_>) = fields.iter().partition(is_flattened);
    let own = own.iter().map(|field| format_field(field, is_from_child));
    let members: Vec<_> = tag.into_iter().chain(own).collect();
    let object = format!("{{ {} }}", members.join("; "));
    (flattened.iter()).fold(object, |text, field| {
        format!("{text} & {}", format_type(&field.ty))
    })
}

fn format_enum(item: &syn::ItemEnum) -> String {
    let tag = find_serde_value(&item.attrs, "tag");
    let is_from_child = is_deserialized(&item.attrs);
    let variants = item.variants.iter().map(|variant| {
        let name = convert_to_snake_case(&variant.ident.to_string());
        let text = match (&tag, &variant.fields) {
            (Some(tag), fields) => {
                format_object(Some(format!("{tag}: \"{name}\"")), fields, is_from_child)
            }
            (None, Fields::Unit) => format!("\"{name}\""),
            (None, Fields::Unnamed(fields)) => {
                format!("{{ {name}: {} }}", format_type(&fields.unnamed[0].ty))
            }
            (None, fields) => {
                format!(
                    "{{ {name}: {} }}",
                    format_object(None, fields, is_from_child)
                )
            }
        };
        format!("\n  | {text}")
    });
    variants.collect()
}

fn is_deserialized(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| {
        matches!(&attribute.meta, Meta::List(list) if list.tokens.to_string().contains("Deserialize"))
    })
}

fn format_item(item: &Item) -> Option<String> {
    Some(match item {
        Item::Const(item) => format!("const {} = {}", item.ident, format_literal(&item.expr)),
        Item::Enum(item) => format!("type {} ={}", item.ident, format_enum(item)),
        // The frame of an envelope depends on its request, which a TypeScript type adds itself.
        Item::Struct(item)
            if matches!(item.fields, Fields::Named(_)) && item.ident != "Envelope" =>
        {
            let object = format_object(None, &item.fields, is_deserialized(&item.attrs));
            format!("type {} = {object}", item.ident)
        }
        _ => return None,
    })
}

#[test]
fn generated_protocol_types_are_current() {
    let items = SOURCES.map(|source| syn::parse_file(source).unwrap().items);
    let declarations = items.iter().flatten().filter_map(format_item);
    let expected = declarations.fold(HEADER.to_owned(), |text, declaration| {
        format!("{text}\nexport {declaration};\n")
    });
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../javascript/src/host/messages.ts");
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
