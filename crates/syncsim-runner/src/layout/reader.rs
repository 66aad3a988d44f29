//! Finds the boundaries of values in postcard bytes, given their layout.

use super::{ConversionError, Definition, Layout, Shape};

/// The limit on the nesting of values. It bounds the recursion for a layout from a runner.
pub(super) const MAX_DEPTH: usize = 64;
/// The limit on the number of values for each byte, which units and empty structs would evade.
const MAX_VALUES_PER_BYTE: usize = 64;
const MIN_VALUE_LIMIT: usize = 1 << 16;

/// The name of a struct, the index of one of its fields, and that field's encoded value.
pub(super) type FieldValue = (String, usize, Vec<u8>);

pub(super) struct Reader<'a> {
    pub(super) layout: &'a Layout,
    pub(super) bytes: &'a [u8],
    remaining_value_count: usize,
    /// If present, it receives every field that is skipped.
    pub(super) skipped_fields: Option<Vec<FieldValue>>,
}

impl Layout {
    pub(super) fn get_definition(&self, type_name: &str) -> Result<&Definition, ConversionError> {
        (self.definitions.get(type_name)).ok_or(ConversionError::Malformed)
    }
}

impl<'a> Reader<'a> {
    pub(super) fn new(layout: &'a Layout, bytes: &'a [u8]) -> Self {
        Self {
            layout,
            bytes,
            remaining_value_count: (bytes.len().saturating_mul(MAX_VALUES_PER_BYTE))
                .saturating_add(MIN_VALUE_LIMIT),
            skipped_fields: None,
        }
    }

    /// Counts a value at `depth` against the limits.
    pub(super) fn count_value(&mut self, depth: usize) -> Result<(), ConversionError> {
        if depth > MAX_DEPTH || self.remaining_value_count == 0 {
            return Err(ConversionError::Malformed);
        }
        self.remaining_value_count -= 1;
        Ok(())
    }

    /// Reads a length, the index of a variant or the tag of an option.
    pub(super) fn read_number(&mut self) -> Result<usize, ConversionError> {
        let (number, rest) =
            postcard::take_from_bytes(self.bytes).map_err(|_| ConversionError::Malformed)?;
        self.bytes = rest;
        Ok(number)
    }

    fn skip_bytes(&mut self, count: usize) -> Result<(), ConversionError> {
        self.bytes = self.bytes.get(count..).ok_or(ConversionError::Malformed)?;
        Ok(())
    }

    /// Returns the encoding of the next value, which has `shape`.
    pub(super) fn read_value(
        &mut self,
        shape: &Shape,
        depth: usize,
    ) -> Result<&'a [u8], ConversionError> {
        self.count_value(depth)?;
        let start = self.bytes;
        match shape {
            Shape::Fixed(length) => self.skip_bytes((*length).into())?,
            Shape::Unsigned | Shape::Signed => {
                let last_index = start.iter().position(|byte| *byte < 0x80);
                self.skip_bytes(last_index.ok_or(ConversionError::Malformed)? + 1)?;
            }
            Shape::Bytes => {
                let length = self.read_number()?;
                self.skip_bytes(length)?;
            }
            Shape::Option(element) | Shape::Sequence(element) => {
                for _ in 0..self.read_number()? {
                    self.read_value(element, depth + 1)?;
                }
            }
            Shape::Map(key, value) => {
                for _ in 0..self.read_number()? {
                    self.read_value(key, depth + 1)?;
                    self.read_value(value, depth + 1)?;
                }
            }
            Shape::Tuple(elements) => {
                for element in elements {
                    self.read_value(element, depth + 1)?;
                }
            }
            Shape::Named(type_name) => self.skip_named_value(type_name, depth + 1)?,
        }
        Ok(&start[..start.len() - self.bytes.len()])
    }

    fn skip_named_value(&mut self, type_name: &str, depth: usize) -> Result<(), ConversionError> {
        match self.layout.get_definition(type_name)? {
            Definition::Struct(fields) => {
                for (index, field) in fields.iter().enumerate() {
                    let value = self.read_value(&field.shape, depth)?;
                    if let Some(skipped_fields) = &mut self.skipped_fields {
                        skipped_fields.push((type_name.into(), index, value.into()));
                    }
                }
            }
            Definition::Enum(variants) => {
                let variant = variants.get(self.read_number()?);
                self.read_value(&variant.ok_or(ConversionError::Malformed)?.content, depth)?;
            }
        }
        Ok(())
    }
}
