//! The messages of the stdio protocol.

use syn::parse::ParseStream;
use syn::punctuated::Punctuated;
use syn::{Attribute, Field, Fields, Ident, Item, ItemEnum, Meta, Token};

use crate::calls::{DeclaredCall, list_declared_calls};
use crate::syntax::{
    convert_to_snake_case, find_serde_value, format_literal, format_type, split_type,
};

pub const SOURCES: [&str; 3] = [
    include_str!("../../src/protocol/mod.rs"),
    include_str!("../../src/protocol/call.rs"),
    syncsim_core::boundary::ClientRequest::SOURCE,
];
/// Only its constants are declared.
pub const BINARY_SOURCE: &str = include_str!("../../src/protocol/binary/mod.rs");
/// The protocol has those of its enums whose variants have names for JSON.
const FILE_SYSTEM_SOURCE: &str =
    include_str!("../../../../crates/syncsim-core/src/engine/file_system.rs");
const PRELUDE: &str = r#"import type * as Core from "../generated.js";

/** An engine's project also checks this file, and may lack Node's types. */
type Buffer = typeof globalThis extends { Buffer: { isBuffer(value: unknown): value is infer Type } } ? Type : Uint8Array;
/** A string stands for its UTF-8 encoding. */
export type Payload = Uint8Array | string;
export type NodeName = number | "backend";
"#;

/// `is_from_child` says that the runner deserializes the field, so that an `Option` may be absent.
fn format_field(field: &Field, is_from_child: bool) -> String {
    let has_key = |key| find_serde_value(&field.attrs, key).is_some();
    let may_be_absent = has_key("default")
        || has_key("skip_serializing_if")
        || (is_from_child && split_type(&field.ty).0 == "Option");
    let name = field.ident.as_ref().unwrap();
    let marker = if may_be_absent { "?" } else { "" };
    let bytes_type = if is_from_child { "Payload" } else { "Buffer" };
    let field_type = format_type(&field.ty).replace("Buffer", bytes_type);
    format!("{name}{marker}: {field_type}")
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
            (_, Fields::Unnamed(fields))
                if find_serde_value(&variant.attrs, "untagged").is_some() =>
            {
                format_type(&fields.unnamed[0].ty)
            }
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
        Item::Macro(item) => {
            let (item, has_results) = item.mac.parse_body_with(parse_call_messages).ok()?;
            let calls = list_declared_calls()
                .into_iter()
                .filter(|call| call.result.is_some() == has_results);
            let variants: String = calls.map(|call| format_declared_variant(&call)).collect();
            format!("type {} ={}{variants}", item.ident, format_enum(&item))
        }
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

/// Returns the enum in `define_call_messages!`, and whether it gets the queries instead of the effects.
pub fn parse_call_messages(input: ParseStream<'_>) -> syn::Result<(ItemEnum, bool)> {
    let item = input.parse()?;
    input.parse::<Ident>()?;
    let sections = Punctuated::<Ident, Token![,]>::parse_terminated(input)?;
    Ok((item, sections[0] == "queries"))
}

fn format_declared_variant(call: &DeclaredCall) -> String {
    let fields =
        (call.parameters.iter()).map(|(name, field_type)| format!("; {name}: {field_type}"));
    format!(
        "\n  | {{ type: \"{}\"{} }}",
        call.name,
        String::from_iter(fields)
    )
}

pub fn generate_messages() -> String {
    let items = SOURCES.map(|source| syn::parse_file(source).unwrap().items);
    let binary_items = syn::parse_file(BINARY_SOURCE).unwrap().items;
    let constants = binary_items
        .iter()
        .filter(|item| matches!(item, Item::Const(_)));
    let mut enums = syn::parse_file(FILE_SYSTEM_SOURCE).unwrap().items;
    let is_renamed = |item: &ItemEnum| find_serde_value(&item.attrs, "rename_all").is_some();
    enums.retain(|item| matches!(item, Item::Enum(item) if is_renamed(item)));
    let declarations = items
        .iter()
        .flatten()
        .chain(&enums)
        .chain(constants)
        .filter_map(format_item);
    declarations.fold(PRELUDE.to_owned(), |text, declaration| {
        format!("{text}\nexport {declaration};\n")
    })
}
