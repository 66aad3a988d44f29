//! Finds the boundaries of values in postcard bytes, given their layout.

use super::nesting::MAX_DEPTH;
use super::{ConversionError, Definition, Layout, Shape};

/// The limit on the number of values for each byte, which units and empty structs would evade.
const MAX_VALUES_PER_BYTE: usize = 64;
const MIN_VALUE_LIMIT: usize = 1 << 16;
/// Every byte of a variable-length integer but the last has it.
const CONTINUATION_BIT: u8 = 0x80;
const MAX_NUMBER_BYTES: usize = 10;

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

    /// Returns the encoding of the next value, which has `shape`.
    pub(super) fn read_value(
        &mut self,
        shape: &Shape,
        depth: usize,
    ) -> Result<&'a [u8], ConversionError> {
        let start = self.bytes;
        self.skip_value(self.layout, shape, depth)?;
        Ok(&start[..start.len() - self.bytes.len()])
    }
}

impl Input for Reader<'_> {
    fn read_byte(&mut self) -> Result<u8, ConversionError> {
        (self.bytes.split_off_first().copied()).ok_or(ConversionError::Malformed)
    }

    fn skip_bytes(&mut self, count: usize) -> Result<(), ConversionError> {
        self.bytes = self.bytes.get(count..).ok_or(ConversionError::Malformed)?;
        Ok(())
    }

    fn count_value(&mut self, depth: usize) -> Result<(), ConversionError> {
        if depth > MAX_DEPTH || self.remaining_value_count == 0 {
            return Err(ConversionError::Malformed);
        }
        self.remaining_value_count -= 1;
        Ok(())
    }

    fn skip_field(
        &mut self,
        type_name: &str,
        index: usize,
        skip_value: impl FnOnce(&mut Self) -> Result<(), ConversionError>,
    ) -> Result<(), ConversionError> {
        let start = self.bytes;
        skip_value(self)?;
        if let Some(skipped_fields) = &mut self.skipped_fields {
            let value = &start[..start.len() - self.bytes.len()];
            skipped_fields.push((type_name.into(), index, value.into()));
        }
        Ok(())
    }
}

/// A source of postcard bytes.
pub(super) trait Input {
    fn read_byte(&mut self) -> Result<u8, ConversionError>;

    fn skip_bytes(&mut self, count: usize) -> Result<(), ConversionError> {
        (0..count).try_for_each(|_| self.read_byte().map(drop))
    }

    /// Counts a value at `depth` against the limits, which only the layout of a runner needs.
    fn count_value(&mut self, _depth: usize) -> Result<(), ConversionError> {
        Ok(())
    }

    fn skip_field(
        &mut self,
        _type_name: &str,
        _index: usize,
        skip_value: impl FnOnce(&mut Self) -> Result<(), ConversionError>,
    ) -> Result<(), ConversionError> {
        skip_value(self)
    }

    /// Reads a length, the index of a variant or the tag of an option.
    fn read_number(&mut self) -> Result<usize, ConversionError> {
        let mut bytes = [0; MAX_NUMBER_BYTES];
        for byte in &mut bytes {
            *byte = self.read_byte()?;
            if *byte < CONTINUATION_BIT {
                break;
            }
        }
        postcard::from_bytes(&bytes).map_err(|_| ConversionError::Malformed)
    }

    fn skip_value(
        &mut self,
        layout: &Layout,
        shape: &Shape,
        depth: usize,
    ) -> Result<(), ConversionError> {
        self.count_value(depth)?;
        let skip_part = |input: &mut Self, part| input.skip_value(layout, part, depth + 1);
        match shape {
            Shape::Fixed(length) => self.skip_bytes((*length).into()),
            Shape::Unsigned | Shape::Signed => {
                while self.read_byte()? >= CONTINUATION_BIT {}
                Ok(())
            }
            Shape::Bytes => {
                let length = self.read_number()?;
                self.skip_bytes(length)
            }
            Shape::Option(element) | Shape::Sequence(element) => {
                (0..self.read_number()?).try_for_each(|_| skip_part(self, element))
            }
            Shape::Map(key, value) => (0..self.read_number()?).try_for_each(|_| {
                skip_part(self, key)?;
                skip_part(self, value)
            }),
            Shape::Tuple(elements) => (elements.iter()).try_for_each(|part| skip_part(self, part)),
            Shape::Named(type_name) => match layout.get_definition(type_name)? {
                Definition::Struct(fields) => {
                    (fields.iter().enumerate()).try_for_each(|(index, field)| {
                        self.skip_field(type_name, index, |input| skip_part(input, &field.shape))
                    })
                }
                Definition::Enum(variants) => {
                    let variant = variants.get(self.read_number()?);
                    skip_part(self, &variant.ok_or(ConversionError::Malformed)?.content)
                }
            },
        }
    }
}
