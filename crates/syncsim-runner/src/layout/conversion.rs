//! Converts postcard bytes from one layout to another, matching fields and variants by name.

use super::reader::{FieldValue, Input, Reader};
use super::{Definition, Field, Layout, Shape, Variant};

/// The variant that receives the name of a variant that its enum lacks.
pub(super) const UNKNOWN_VARIANT_NAME: &str = "unknown";
/// Every zero value of a field is a prefix of this, because postcard encodes each zero as 0.
static ZERO_BYTES: [u8; 1024] = [0; 1024];

/// Why a value has no encoding in the target layout.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConversionError {
    #[error("`{0}` is unknown")]
    UnknownMember(String),
    #[error("`{0}` has another type")]
    IncompatibleType(String),
    #[error("the bytes do not match their layout")]
    Malformed,
}

/// A field with a value other than its default, or an element, that the target layout lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Omission {
    /// The names of the enclosing fields and variants and its own, such as `crashes.downtime`.
    pub path: String,
    /// The indexes of the enclosing elements of sequences and maps.
    pub indexes: Vec<usize>,
    /// Its encoding in the source layout.
    pub value: Vec<u8>,
}

/// Returns the encoding in `target` of `bytes`, which are a `type_name` of `source`.
pub(super) fn convert_message(
    bytes: &[u8],
    type_name: &str,
    source: &Layout,
    target: &Layout,
) -> Result<(Vec<u8>, Vec<Omission>), ConversionError> {
    let mut converter = Converter {
        reader: Reader::new(source, bytes),
        target,
        output: Vec::with_capacity(bytes.len()),
        path: Vec::new(),
        indexes: Vec::new(),
        omissions: Vec::new(),
    };
    converter.convert_named_value(type_name, type_name, 0)?;
    Ok((converter.output, converter.omissions))
}

/// Returns every field of every struct in `bytes`, which are a `type_name` of `layout`.
pub(super) fn list_fields(
    layout: &Layout,
    type_name: &str,
    bytes: &[u8],
) -> Result<Vec<FieldValue>, ConversionError> {
    let mut reader = Reader::new(layout, bytes);
    reader.skipped_fields = Some(Vec::new());
    reader.read_value(&Shape::Named(type_name.into()), 0)?;
    Ok(reader.skipped_fields.unwrap_or_default())
}

fn get_default<'a>(layout: &'a Layout, field: &'a Field) -> Result<&'a [u8], ConversionError> {
    match &field.default {
        Some(default) => Ok(default),
        None => Reader::new(layout, &ZERO_BYTES).read_value(&field.shape, 0),
    }
}

struct Converter<'a> {
    reader: Reader<'a>,
    target: &'a Layout,
    output: Vec<u8>,
    path: Vec<&'a str>,
    indexes: Vec<usize>,
    omissions: Vec<Omission>,
}

impl<'a> Converter<'a> {
    fn write_value(&mut self, value: &(impl serde::Serialize + ?Sized)) {
        postcard::to_io(value, &mut self.output).expect("a vector accepts every write");
    }

    fn format_path(&self, last_name: &str) -> String {
        [&self.path[..], &[last_name]].concat().join(".")
    }

    fn report_incompatible_type(&self) -> ConversionError {
        ConversionError::IncompatibleType(self.path.join("."))
    }

    fn record_omission(&mut self, name: &str, value: &[u8]) {
        self.omissions.push(Omission {
            path: self.format_path(name),
            indexes: self.indexes.clone(),
            value: value.into(),
        });
    }

    fn convert_value(
        &mut self,
        source: &'a Shape,
        target: &'a Shape,
        depth: usize,
    ) -> Result<(), ConversionError> {
        self.reader.count_value(depth)?;
        match (source, target) {
            (Shape::Named(source), Shape::Named(target)) => {
                self.convert_named_value(source, target, depth + 1)
            }
            (Shape::Option(source), Shape::Option(target)) => {
                let tag = self.reader.read_number()?;
                self.write_value(&tag);
                match tag {
                    0 => Ok(()),
                    _ => self.convert_value(source, target, depth + 1),
                }
            }
            (Shape::Sequence(source), Shape::Sequence(target)) => {
                self.convert_collection(&[(source, target)], depth + 1)
            }
            (Shape::Map(source_key, source), Shape::Map(target_key, target)) => {
                self.convert_collection(&[(source_key, target_key), (source, target)], depth + 1)
            }
            (Shape::Tuple(sources), Shape::Tuple(targets)) if sources.len() == targets.len() => {
                let mut elements = sources.iter().zip(targets);
                elements
                    .try_for_each(|(source, target)| self.convert_value(source, target, depth + 1))
            }
            _ if source == target => {
                self.output.extend(self.reader.read_value(source, depth)?);
                Ok(())
            }
            _ => Err(self.report_incompatible_type()),
        }
    }

    /// `parts` has the source and target shapes of an element, or of a key and its value.
    fn convert_collection(
        &mut self,
        parts: &[(&'a Shape, &'a Shape)],
        depth: usize,
    ) -> Result<(), ConversionError> {
        let start = self.output.len();
        let mut length = 0_usize;
        for index in 0..self.reader.read_number()? {
            self.indexes.push(index);
            if let Some(name) = self.peek_unknown_variant(parts[0].0, parts[0].1) {
                let mut value = Vec::new();
                for (source, _) in parts {
                    value.extend(self.reader.read_value(source, depth)?);
                }
                self.record_omission(name, &value);
            } else {
                length += 1;
                for (source, target) in parts {
                    self.convert_value(source, target, depth)?;
                }
            }
            self.indexes.pop();
        }
        let end = self.output.len();
        self.write_value(&length);
        let prefix_length = self.output.len() - end;
        self.output[start..].rotate_right(prefix_length);
        Ok(())
    }

    /// Returns the name of the next value if it is a variant that `target` cannot hold.
    fn peek_unknown_variant(&self, source: &Shape, target: &Shape) -> Option<&'a str> {
        let sources = find_variants(self.reader.layout, source)?;
        let targets = find_variants(self.target, target)?;
        let index: usize = postcard::from_bytes(self.reader.bytes).ok()?;
        let name = &sources.get(index)?.name;
        let is_held = |variant: &Variant| variant.name == *name || is_unknown_variant(variant);
        (!targets.iter().any(is_held)).then_some(name)
    }

    fn convert_named_value(
        &mut self,
        source_name: &str,
        target_name: &str,
        depth: usize,
    ) -> Result<(), ConversionError> {
        let source = self.reader.layout.get_definition(source_name)?;
        match (source, self.target.get_definition(target_name)?) {
            (Definition::Struct(sources), Definition::Struct(targets)) => {
                self.convert_struct(sources, targets, depth)
            }
            (Definition::Enum(sources), Definition::Enum(targets)) => {
                self.convert_enum(sources, targets, depth)
            }
            _ => Err(self.report_incompatible_type()),
        }
    }

    fn convert_field(
        &mut self,
        source: &'a Field,
        target: &'a Field,
        depth: usize,
    ) -> Result<(), ConversionError> {
        self.path.push(&source.name);
        self.convert_value(&source.shape, &target.shape, depth)?;
        self.path.pop();
        Ok(())
    }

    fn convert_struct(
        &mut self,
        mut sources: &'a [Field],
        mut targets: &'a [Field],
        depth: usize,
    ) -> Result<(), ConversionError> {
        while let ([source, other_sources @ ..], [target, other_targets @ ..]) = (sources, targets)
            && source.name == target.name
        {
            self.convert_field(source, target, depth)?;
            sources = other_sources;
            targets = other_targets;
        }
        let mut values: Vec<Option<Vec<u8>>> = vec![None; targets.len()];
        for source in sources {
            if let Some(index) = targets.iter().position(|target| target.name == source.name) {
                let start = self.output.len();
                self.convert_field(source, &targets[index], depth)?;
                values[index] = Some(self.output.split_off(start));
                continue;
            }
            let value = self.reader.read_value(&source.shape, depth)?;
            if value != get_default(self.reader.layout, source)? {
                self.record_omission(&source.name, value);
            }
        }
        for (target, value) in targets.iter().zip(values) {
            self.reader.count_value(depth)?;
            match value {
                Some(value) => self.output.extend(value),
                None => self.output.extend(get_default(self.target, target)?),
            }
        }
        Ok(())
    }

    fn convert_enum(
        &mut self,
        sources: &'a [Variant],
        targets: &'a [Variant],
        depth: usize,
    ) -> Result<(), ConversionError> {
        let source = sources.get(self.reader.read_number()?);
        let source = source.ok_or(ConversionError::Malformed)?;
        if let Some(index) = targets.iter().position(|target| target.name == source.name) {
            self.write_value(&index);
            self.path.push(&source.name);
            self.convert_value(&source.content, &targets[index].content, depth)?;
            self.path.pop();
            return Ok(());
        }
        let index = (targets.iter().position(is_unknown_variant))
            .ok_or_else(|| ConversionError::UnknownMember(self.format_path(&source.name)))?;
        self.reader.read_value(&source.content, depth)?;
        self.write_value(&(index, &source.name));
        Ok(())
    }
}

fn find_variants<'a>(layout: &'a Layout, shape: &Shape) -> Option<&'a [Variant]> {
    let Shape::Named(type_name) = shape else {
        return None;
    };
    match layout.definitions.get(type_name)? {
        Definition::Enum(variants) => Some(variants),
        Definition::Struct(_) => None,
    }
}

fn is_unknown_variant(variant: &Variant) -> bool {
    variant.name.eq_ignore_ascii_case(UNKNOWN_VARIANT_NAME) && variant.content == Shape::Bytes
}
