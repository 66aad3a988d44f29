//! The TypeScript end of the binary records: their fields come from `define_records!`, and the type of
//! each field from its message's declaration.

use std::collections::{BTreeMap, BTreeSet};

use syn::parse::{Parse, ParseStream};
use syn::{Fields, Ident, Item, LitInt, Token, Type, braced};

use crate::calls::list_declared_calls;
use crate::messages::{BINARY_SOURCE, SOURCES, parse_call_messages};
use crate::syntax::{convert_to_snake_case, format_literal, split_type};

const RECORD_SOURCE: &str = include_str!("../../src/protocol/binary/records.rs");

/// A row of `define_records!`.
struct Record {
    tag: Option<u8>,
    name: String,
    field_names: Vec<Ident>,
}

impl Parse for Record {
    fn parse(input: ParseStream<'_>) -> syn::Result<Self> {
        let tag: Option<LitInt> = input.parse()?;
        input.parse::<Option<Token![=>]>>()?;
        let name = split_type(&input.parse()?).0;
        let mut field_names = Vec::new();
        if !input.peek(Token![,]) {
            let fields;
            braced!(fields in input);
            field_names.extend(fields.parse_terminated(Ident::parse, Token![,])?);
        }
        let tag = tag.map(|tag| tag.base10_parse()).transpose()?;
        Ok(Self {
            tag,
            name,
            field_names,
        })
    }
}

fn parse_sections(input: ParseStream<'_>) -> syn::Result<BTreeMap<String, Vec<Record>>> {
    let mut sections = BTreeMap::new();
    while !input.is_empty() {
        let name: Ident = input.parse()?;
        let rows;
        braced!(rows in input);
        let records = rows.parse_terminated(Record::parse, Token![,])?;
        sections.insert(name.to_string(), records.into_iter().collect());
    }
    Ok(sections)
}

fn get_fixed_tag(name: &str) -> u8 {
    let mut items = syn::parse_file(BINARY_SOURCE).unwrap().items.into_iter();
    let literal = items.find_map(|item| match item {
        Item::Const(item) if item.ident == name => Some(format_literal(&item.expr)),
        _ => None,
    });
    literal.unwrap().parse().unwrap()
}

struct Generator {
    sections: BTreeMap<String, Vec<Record>>,
    /// By the section and the name of a record.
    declarations: BTreeMap<(String, String), Fields>,
}

impl Generator {
    fn new() -> Self {
        let Some(Item::Macro(table)) = syn::parse_file(RECORD_SOURCE).unwrap().items.pop() else {
            panic!("records.rs does not end with `define_records!`");
        };
        let sections = table.mac.parse_body_with(parse_sections).unwrap();
        let mut tags = BTreeSet::from_iter(0..=get_fixed_tag("END_TAG"));
        for tag in sections.values().flatten().filter_map(|record| record.tag) {
            assert!(tags.insert(tag), "two records have the tag {tag}");
        }
        let mut declarations = BTreeMap::new();
        for item in (SOURCES.iter()).flat_map(|source| syn::parse_file(source).unwrap().items) {
            let declared_enum = match item {
                Item::Struct(item) => {
                    declarations.insert(("structs".into(), item.ident.to_string()), item.fields);
                    continue;
                }
                Item::Enum(item) => item,
                Item::Macro(item) => item.mac.parse_body_with(parse_call_messages).unwrap().0,
                _ => continue,
            };
            for variant in declared_enum.variants {
                let key = (declared_enum.ident.to_string(), variant.ident.to_string());
                declarations.insert(key, variant.fields);
            }
        }
        for call in list_declared_calls() {
            let fields = (call.parameters.iter()).map(|(name, _)| format!("{name}: Json,"));
            let fields = syn::parse_str(&format!("{{ {} }}", String::from_iter(fields)));
            declarations.insert(("Effect".into(), call.name), Fields::Named(fields.unwrap()));
        }
        Self {
            sections,
            declarations,
        }
    }

    fn get_declaration(&self, section: &str, record: &Record) -> &Fields {
        &self.declarations[&(section.into(), record.name.clone())]
    }

    /// Returns the names and types of the fields of `record`, in the order of the encoding.
    fn list_fields(&self, section: &str, record: &Record) -> Vec<(String, &Type)> {
        let fields = record.field_names.iter().map(|name| {
            let mut declared = self.get_declaration(section, record).iter();
            let field = declared.find(|field| field.ident.as_ref() == Some(name));
            (name.to_string(), &field.unwrap().ty)
        });
        fields.collect()
    }

    /// Returns each property with the expression that reads it, if `type_name` is a struct of the table.
    fn list_struct_reads(&self, type_name: &str) -> Option<Vec<(String, String)>> {
        let record = (self.sections["structs"].iter()).find(|record| record.name == type_name)?;
        let fields = self.list_fields("structs", record).into_iter();
        // No number in a struct is an ID.
        let reads = fields.map(|(name, field_type)| (name, format_read(field_type, "Number")));
        Some(reads.collect())
    }

    fn format_properties(&self, type_name: &str) -> Option<String> {
        let reads = self.list_struct_reads(type_name)?.into_iter();
        Some(Vec::from_iter(reads.map(|(name, read)| format!("{name}: {read}"))).join(", "))
    }

    fn format_request_cases(&self, section: &str) -> String {
        let mut text = String::new();
        for record in &self.sections[section] {
            let name = convert_to_snake_case(&record.name);
            text += &format!("    case {}: {{\n", record.tag.unwrap());
            text += &format!("      const request = readRequest(reader, \"{name}\");\n");
            for (name, field_type) in self.list_fields(section, record) {
                let reads = (self.list_struct_reads(&split_type(field_type).0))
                    .unwrap_or_else(|| vec![(name, format_read(field_type, "Id"))]);
                for (name, read) in reads {
                    text += &format!("      request.{name} = {read};\n");
                }
            }
            text += "      return request;\n    }\n";
        }
        text
    }

    fn format_result_cases(&self) -> String {
        let cases = self.sections["CallResult"].iter().map(|record| {
            let mut fields = self.get_declaration("CallResult", record).iter();
            let result_type = &fields.next().unwrap().ty;
            let read = match self.format_properties(&split_type(result_type).0) {
                Some(properties) => format!("{{ {properties} }}"),
                None => format_read(result_type, "Id"),
            };
            let tag = record.tag.unwrap();
            format!("    case {tag}:\n      return {{ result: {read} }};\n")
        });
        cases.collect()
    }

    /// `variable` holds a message of the enum `section`.
    fn format_write_cases(&self, section: &str, variable: &str) -> String {
        let mut text = String::new();
        for record in &self.sections[section] {
            text += &format!("    case \"{}\":\n", convert_to_snake_case(&record.name));
            text += &format!("      writer.writeByte({});\n", record.tag.unwrap());
            for (name, field_type) in self.list_fields(section, record) {
                let statements = format_write(&format!("{variable}.{name}"), field_type);
                text += &format!("      {statements}\n");
            }
            text += "      break;\n";
        }
        text
    }
}

fn format_read(field_type: &Type, integer_kind: &str) -> String {
    let kind = match &*split_type(field_type).0 {
        "NodeName" => return "readNode(reader)".into(),
        "bool" => return "reader.readByte() !== 0".into(),
        "i32" | "u16" | "u64" | "u128" | "ItemId" | "NotebookId" => integer_kind,
        "str" => "Text",
        "Bytes" => "Bytes",
        "Vec" => "Entries",
        name => panic!("`MessageReader` has no method for the type `{name}`"),
    };
    format!("reader.read{kind}()")
}

fn format_write(value: &str, field_type: &Type) -> String {
    let (name, arguments) = split_type(field_type);
    match &*name {
        "u64" => format!("writer.writeNumber({value});"),
        "String" | "Bytes" => format!("writer.writePayload({value});"),
        "Json" | "Scope" => format!("writer.writeJson({value});"),
        "Option" => format!(
            "if ({value} === null || {value} === undefined) writer.writeByte(0); \
             else {{ writer.writeByte(1); {} }}",
            format_write(value, arguments[0])
        ),
        "Vec" => {
            let pair_types = split_type(arguments[0]).1;
            format!(
                "writer.writeNumber({value}.length); \
                 for (const {{ 0: key, 1: value }} of {value}) {{ {} {} }}",
                format_write("key", pair_types[0]),
                format_write("value", pair_types[1])
            )
        }
        _ => panic!("`MessageWriter` has no method for the type `{name}`"),
    }
}

pub fn generate_binary_messages() -> String {
    let generator = Generator::new();
    let [json_tag, null_tag, json_effect_tag] =
        ["JSON_TAG", "NULL_TAG", "JSON_EFFECT_TAG"].map(get_fixed_tag);
    let frame_properties = generator.format_properties("Frame").unwrap();
    let request_cases = generator.format_request_cases("Request");
    let client_cases = generator.format_request_cases("ClientRequest");
    let result_cases = generator.format_result_cases();
    let effect_cases = generator.format_write_cases("Effect", "effect");
    let call_cases = generator.format_write_cases("Call", "call");
    format!(
        r#"import type {{ MessageReader, MessageWriter }} from "./message-buffers.js";
import type {{ Call, Effect, NodeName, Request }} from "./messages.js";

function readNode(reader: MessageReader): NodeName {{
  const id = reader.readId();
  return id < 0 ? "backend" : id;
}}

/** Returns the fields that every request has. The caller adds the others, which is cheaper than a copy. */
function readRequest(reader: MessageReader, type: Request["type"]): Record<string, unknown> {{
  return {{ type, id: reader.readId(), {frame_properties} }};
}}

/** Returns a request or the answer to a call. */
export function decodeMessage(reader: MessageReader): unknown {{
  const tag = reader.readByte();
  switch (tag) {{
    case {json_tag}:
      return JSON.parse(reader.readText());
    case {null_tag}:
      return {{ result: null }};
{request_cases}{client_cases}{result_cases}    default:
      throw new Error(`the runner sent the unknown tag ${{tag}}`);
  }}
}}

export function encodeEffect(writer: MessageWriter, effect: Effect): MessageWriter {{
  switch (effect.type) {{
{effect_cases}    default:
      writer.writeByte({json_effect_tag}).writePayload(JSON.stringify(effect));
  }}
  return writer;
}}

/** Writes the record that ends a response to the request `id` with `call`. */
export function encodeCall(writer: MessageWriter, id: number, call: Call): MessageWriter {{
  switch (call.type) {{
{call_cases}    default:
      return writer.writeByte({json_tag}).writePayload(JSON.stringify({{ id, call }}));
  }}
  return writer.writeNumber(id);
}}
"#
    )
}
