//! The declared calls that a TypeScript node has as methods.

use syn::{FnArg, Pat, ReturnType, TraitItemFn};

use crate::syntax::{convert_to_camel_case, format_comment, format_type, read_documentation};

/// The host makes these calls for the platform's APIs, whose state a direct call would bypass.
const HOST_CALLS: [&str; 18] = [
    "close_listener",
    "complete_operation",
    "create_directory",
    "delete_file",
    "get_device_session",
    "get_path_metadata",
    "list_directory",
    "list_files",
    "remove_directory",
    "remove_file",
    "rename_file",
    "rename_path",
    "report_loading",
    "report_missing_api",
    "report_queued_edit",
    "watch_locks",
    "report_lock_use",
    "report_shared_memory_read",
];

/// A call that reaches stdio engines.
pub struct DeclaredCall {
    pub name: String,
    documentation: String,
    /// The name and the TypeScript type of each.
    pub parameters: Vec<(String, String)>,
    /// The TypeScript type, for a query.
    pub result: Option<String>,
}

macro_rules! list_sources {
    (
        reports { $($reports:tt)* } effects { $($effects:tt)* } queries { $($queries:tt)* }
        $($other_sections:tt)*
    ) => {
        stringify!(trait Calls { $($reports)* $($effects)* $($queries)* })
    };
}

pub fn list_declared_calls() -> Vec<DeclaredCall> {
    let source = syncsim_core::with_declared_calls!(list_sources);
    let items = syn::parse_str::<syn::ItemTrait>(source).unwrap().items;
    let calls = items.into_iter().map(|item| match item {
        syn::TraitItem::Fn(function) => convert_function(&function),
        _ => panic!("a declaration is no function"),
    });
    calls.collect()
}

fn convert_function(function: &TraitItemFn) -> DeclaredCall {
    let parameters = function.sig.inputs.iter().filter_map(|input| match input {
        FnArg::Typed(input) => match &*input.pat {
            Pat::Ident(name) => Some((name.ident.to_string(), format_type(&input.ty))),
            _ => panic!("a parameter has no name"),
        },
        FnArg::Receiver(_) => None,
    });
    DeclaredCall {
        name: function.sig.ident.to_string(),
        documentation: read_documentation(&function.attrs),
        parameters: parameters.collect(),
        result: match &function.sig.output {
            ReturnType::Default => None,
            ReturnType::Type(_, result) => Some(format_type(result)),
        },
    }
}

/// Returns the member of the interface and its implementation.
fn format_method(call: &DeclaredCall) -> (String, String) {
    let mut parameters = Vec::new();
    let mut fields = vec![format!("type: \"{}\"", call.name)];
    for (field, field_type) in &call.parameters {
        let parameter = convert_to_camel_case(field);
        // Untyped JavaScript may pass any value as a condition.
        fields.push(match field_type.as_str() {
            "boolean" => format!("{field}: Boolean({parameter})"),
            _ => format!("{field}: {parameter}"),
        });
        parameters.push(format!("{parameter}: {field_type}"));
    }
    let name = convert_to_camel_case(&call.name);
    let parameters = parameters.join(", ");
    let message = format!("{{ {} }}", fields.join(", "));
    let (result, body) = match &call.result {
        Some(result) => (
            result.as_str(),
            format!("target.runQuery({message}) as {result}"),
        ),
        None => ("void", format!("target.emitEffect({message})")),
    };
    (
        format!(
            "{}  {name}({parameters}): {result};\n",
            format_comment(&call.documentation)
        ),
        format!("    {name}: ({parameters}) => {body},\n"),
    )
}

pub fn generate_calls() -> String {
    let mut calls = list_declared_calls();
    calls.retain(|call| !HOST_CALLS.contains(&call.name.as_str()));
    let (members, methods): (String, String) = calls.iter().map(format_method).unzip();
    format!(
        r#"import type * as Core from "./generated.js";
import type {{ Call, Effect }} from "./host/messages.js";

/**
 * Selects the items of a notebook that a client replicates. An item of `collection` matches if its
 * register `field` starts with one of `prefixes`. Every item of another collection matches.
 */
export interface Query {{
  readonly collection: string;
  readonly field: string;
  readonly prefixes: readonly string[];
}}

/** The calls that every node can make. */
export interface DeclaredCalls {{
{members}}}

interface CallTarget {{
  emitEffect(effect: Effect): void;
  runQuery(call: Call): unknown;
}}

export function createDeclaredCalls(target: CallTarget): DeclaredCalls {{
  return {{
{methods}  }};
}}
"#
    )
}
