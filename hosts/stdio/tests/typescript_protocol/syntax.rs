//! Converts Rust's names, types and documentation to TypeScript's.

use syn::punctuated::Punctuated;
use syn::{Attribute, Expr, GenericArgument, Lit, Meta, PathArguments, Type};

const COMMENT_WIDTH: usize = 94;

/// Returns `None` if no `#[serde(...)]` has `key`, and otherwise its string value, or "" without one.
pub fn find_serde_value(attributes: &[Attribute], key: &str) -> Option<String> {
    let lists = (attributes.iter()).filter(|attribute| attribute.path().is_ident("serde"));
    let parser = Punctuated::<Meta, syn::Token![,]>::parse_terminated;
    let mut entries = lists.flat_map(|list| list.parse_args_with(parser).unwrap());
    match entries.find(|entry| entry.path().is_ident(key))? {
        Meta::NameValue(pair) => Some(format_literal(&pair.value)),
        _ => Some(String::new()),
    }
}

pub fn format_literal(expression: &Expr) -> String {
    match expression {
        Expr::Lit(literal) => match &literal.lit {
            Lit::Str(text) => text.value(),
            Lit::Int(number) => number.base10_digits().into(),
            _ => panic!("a literal is neither a string nor an integer"),
        },
        _ => panic!("a constant or an attribute's value is not a literal"),
    }
}

pub fn convert_to_snake_case(name: &str) -> String {
    let separated: String = (name.chars())
        .flat_map(|letter| {
            letter
                .is_uppercase()
                .then_some('_')
                .into_iter()
                .chain([letter])
        })
        .collect();
    separated.trim_start_matches('_').to_lowercase()
}

/// Returns the name of a type without its references, and its type arguments.
pub fn split_type(rust_type: &Type) -> (String, Vec<&Type>) {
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

pub fn format_type(rust_type: &Type) -> String {
    let (name, arguments) = split_type(rust_type);
    let arguments: Vec<_> = arguments.into_iter().map(format_type).collect();
    match name.as_str() {
        "u16" | "u32" | "u64" | "u128" | "usize" | "i32" | "i64" => "number".into(),
        "ClientId" | "EditId" | "ItemId" | "NotebookId" | "Duration" => "number".into(),
        "str" | "String" => "string".into(),
        "bool" => "boolean".into(),
        "Bytes" => "Buffer".into(),
        "Value" | "RawValue" => "unknown".into(),
        "EngineOptions" => "Record<string, string>".into(),
        "AcknowledgementLevel"
        | "CloseReason"
        | "ConflictScope"
        | "FaultKind"
        | "SyncStatus"
        | "TransportMode"
        | "UpgradeOrder" => format!("Core.{name}"),
        "DeletionPolicy" | "RegisterPolicy" | "RestorePolicy" => format!("Core.{name}"),
        "VirtualDuration" => "Duration".into(),
        "Box" | "StorageResult" => arguments[0].clone(),
        "Option" if arguments[0] == "unknown" => "unknown".into(),
        "Option" => format!("{} | null", arguments[0]),
        "Vec" if arguments[0] == "u8" => "string".into(),
        "Vec" | "BTreeSet" => format!("{}[]", arguments[0]),
        "BTreeMap" | "Map" => format!("Record<string, {}>", arguments[1]),
        "()" if arguments.is_empty() => "null".into(),
        "()" => format!("[{}]", arguments.join(", ")),
        _ => name,
    }
}

pub fn convert_to_camel_case(name: &str) -> String {
    let mut words = name.split('_').filter(|word| !word.is_empty());
    let first_word = words.next().unwrap_or_default().to_owned();
    words.fold(first_word, |text, word| {
        text + &word[..1].to_uppercase() + &word[1..]
    })
}

/// Returns the documentation as one line. Each name of a method or a field is TypeScript's.
pub fn read_documentation(attributes: &[Attribute]) -> String {
    let lines = attributes
        .iter()
        .filter_map(|attribute| match &attribute.meta {
            Meta::NameValue(pair) if pair.path.is_ident("doc") => Some(format_literal(&pair.value)),
            _ => None,
        });
    let text = String::from_iter(lines)
        .replace("[`", "`")
        .replace("`]", "`");
    let contract = serde_json::json!(syncsim_core::contract::Contract::default());
    let parts = text
        .trim()
        .split('`')
        .map(|part| match part.strip_prefix("Context::") {
            Some(method) => convert_to_camel_case(method),
            None if contract.get(part).is_some() => convert_to_camel_case(part),
            None => part.into(),
        });
    Vec::from_iter(parts).join("`")
}

/// Returns the comment of a member of an interface.
pub fn format_comment(text: &str) -> String {
    let mut lines = vec![String::new()];
    for word in text.split_whitespace() {
        match lines
            .last_mut()
            .filter(|line| line.len() + word.len() < COMMENT_WIDTH)
        {
            Some(line) => *line += &format!(" {word}"),
            None => lines.push(format!(" {word}")),
        }
    }
    match &lines[..] {
        [line] => format!("  /**{line} */\n"),
        _ => format!("  /**\n   *{}\n   */\n", lines.join("\n   *")),
    }
}
