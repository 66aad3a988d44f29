//! The encoding of operations, the same in messages and in files.
//!
//! Every replica decodes every operation, so this format is written by hand; all others use
//! postcard. Integers are LEB128, an author is 8 bytes, and text has a length prefix.

use syncsim::{EngineError, EngineResult, ItemId};

use super::{AuthorId, Change, Operation, OperationId, TextAnchor, TextRange};

/// Most operations fit in a buffer of this size.
const TYPICAL_OPERATION_BYTES: usize = 64;

/// The byte that selects the kind of change.
mod tag {
    pub const CREATE: u8 = 0;
    pub const DELETE: u8 = 1;
    pub const UNDELETE: u8 = 2;
    pub const MOVE_TO_TOP_LEVEL: u8 = 3;
    pub const MOVE_TO_PARENT: u8 = 4;
    pub const SET_TITLE: u8 = 5;
    pub const ADD_TAG: u8 = 6;
    pub const REMOVE_TAG: u8 = 7;
    pub const INCREMENT: u8 = 8;
    pub const INSERT_AT_START: u8 = 9;
    pub const INSERT_AT_ANCHOR: u8 = 10;
    pub const DELETE_TEXT: u8 = 11;
    /// It precedes a generation other than 0, which precedes the change.
    pub const GENERATION: u8 = 12;
}

impl<'a> Operation<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let mut writer = Writer(Vec::with_capacity(TYPICAL_OPERATION_BYTES));
        writer.write_id(self.id).write_integer(self.note.0);
        if self.generation > 0 {
            writer
                .write_integer(tag::GENERATION)
                .write_integer(self.generation);
        }
        match &self.change {
            Change::Create { title } => writer.write_integer(tag::CREATE).write_text(title),
            Change::SetDeleted(true) => writer.write_integer(tag::DELETE),
            Change::SetDeleted(false) => writer.write_integer(tag::UNDELETE),
            Change::SetParent(None) => writer.write_integer(tag::MOVE_TO_TOP_LEVEL),
            Change::SetParent(Some(parent)) => writer
                .write_integer(tag::MOVE_TO_PARENT)
                .write_integer(parent.0),
            Change::SetTitle(title) => writer.write_integer(tag::SET_TITLE).write_text(title),
            Change::AddTag(name) => writer.write_integer(tag::ADD_TAG).write_text(name),
            Change::RemoveTag(additions) => {
                writer.write_integer(tag::REMOVE_TAG).write_ids(additions)
            }
            Change::Increment(amount) => {
                writer.write_integer(tag::INCREMENT).write_integer(*amount)
            }
            Change::InsertText { anchor: None, text } => {
                writer.write_integer(tag::INSERT_AT_START).write_bytes(text)
            }
            Change::InsertText {
                anchor: Some(anchor),
                text,
            } => {
                writer
                    .write_integer(tag::INSERT_AT_ANCHOR)
                    .write_id(anchor.insertion);
                writer.write_integer(anchor.offset).write_bytes(text)
            }
            Change::DeleteText(ranges) => {
                writer.write_integer(tag::DELETE_TEXT).write_ranges(ranges)
            }
        };
        writer.0
    }

    pub fn decode(encoded: &'a [u8]) -> EngineResult<Self> {
        let (operation, _) = OperationReader::new(encoded)
            .read_operation()?
            .ok_or_else(create_format_error)?;
        Ok(operation)
    }
}

struct Writer(Vec<u8>);

impl Writer {
    fn write_integer(&mut self, value: impl Into<u64>) -> &mut Self {
        let mut value = value.into();
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
        self
    }

    fn write_id(&mut self, id: OperationId) -> &mut Self {
        self.0.extend(id.author.0);
        self.write_integer(id.timestamp)
    }

    fn write_ids(&mut self, ids: &[OperationId]) -> &mut Self {
        self.write_integer(ids.len() as u64);
        for &id in ids {
            self.write_id(id);
        }
        self
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.write_integer(bytes.len() as u64).0.extend(bytes);
        self
    }

    fn write_text(&mut self, text: &str) -> &mut Self {
        self.write_bytes(text.as_bytes())
    }

    fn write_ranges(&mut self, ranges: &[TextRange]) -> &mut Self {
        self.write_integer(ranges.len() as u64);
        for range in ranges {
            self.write_id(range.insertion)
                .write_integer(range.start)
                .write_integer(range.end);
        }
        self
    }
}

/// Decodes concatenated operations one at a time, without copying their text.
pub struct OperationReader<'a> {
    remainder: &'a [u8],
}

impl<'a> OperationReader<'a> {
    pub fn new(encoded: &'a [u8]) -> Self {
        Self { remainder: encoded }
    }

    /// Returns the next operation and its encoding, or `None` at the end.
    #[inline(always)]
    pub fn read_operation(&mut self) -> EngineResult<Option<(Operation<'a>, &'a [u8])>> {
        let start = self.remainder;
        if start.is_empty() {
            return Ok(None);
        }
        let operation = self.read_fields().ok_or_else(create_format_error)?;
        Ok(Some((
            operation,
            &start[..start.len() - self.remainder.len()],
        )))
    }

    pub fn skip_operations(&mut self, count: u64) -> EngineResult<()> {
        for _ in 0..count {
            self.read_operation()?;
        }
        Ok(())
    }

    /// Returns the encoding of the operations that have not been read.
    pub fn get_remainder(&self) -> &'a [u8] {
        self.remainder
    }

    #[inline(always)]
    fn read_fields(&mut self) -> Option<Operation<'a>> {
        let id = self.read_id()?;
        let note = ItemId(self.read_integer()?);
        let mut generation = 0;
        let mut change_tag = *self.remainder.split_off_first()?;
        if change_tag == tag::GENERATION {
            generation = self.read_integer()?;
            change_tag = *self.remainder.split_off_first()?;
        }
        let change = match change_tag {
            tag::CREATE => Change::Create {
                title: self.read_text()?,
            },
            tag::DELETE => Change::SetDeleted(true),
            tag::UNDELETE => Change::SetDeleted(false),
            tag::MOVE_TO_TOP_LEVEL => Change::SetParent(None),
            tag::MOVE_TO_PARENT => Change::SetParent(Some(ItemId(self.read_integer()?))),
            tag::SET_TITLE => Change::SetTitle(self.read_text()?),
            tag::ADD_TAG => Change::AddTag(self.read_text()?),
            tag::REMOVE_TAG => Change::RemoveTag(self.read_ids()?),
            tag::INCREMENT => Change::Increment(self.read_integer()?),
            tag::INSERT_AT_START => Change::InsertText {
                anchor: None,
                text: self.read_bytes()?,
            },
            tag::INSERT_AT_ANCHOR => Change::InsertText {
                anchor: Some(TextAnchor {
                    insertion: self.read_id()?,
                    offset: self.read_integer()?,
                }),
                text: self.read_bytes()?,
            },
            tag::DELETE_TEXT => Change::DeleteText(self.read_ranges()?),
            _ => return None,
        };
        Some(Operation {
            id,
            note,
            generation,
            change,
        })
    }

    #[inline(always)]
    fn read_integer<T: TryFrom<u64>>(&mut self) -> Option<T> {
        // Lengths of 1 to 4 bytes are decoded without a branch, because they are unpredictable.
        if let Some(&bytes) = self.remainder.first_chunk()
            && let word = u32::from_le_bytes(bytes)
            && let stop_bits @ 1.. = !word & 0x8080_8080
        {
            self.remainder = &self.remainder[stop_bits.trailing_zeros() as usize / 8 + 1..];
            let word = word & (stop_bits ^ (stop_bits - 1));
            let pairs = word & 0x007f_007f | (word & 0x7f00_7f00) >> 1;
            return u64::from(pairs & 0xffff | pairs >> 16 << 14)
                .try_into()
                .ok();
        }
        let mut value = 0;
        let mut shift = 0;
        while shift < u64::BITS {
            let byte = *self.remainder.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return value.try_into().ok();
            }
            shift += 7;
        }
        None
    }

    #[inline(always)]
    fn read_id(&mut self) -> Option<OperationId> {
        let author = AuthorId(self.remainder.split_off(..8)?.try_into().ok()?);
        Some(OperationId {
            timestamp: self.read_integer()?,
            author,
        })
    }

    fn read_ids(&mut self) -> Option<Vec<OperationId>> {
        let count: usize = self.read_integer()?;
        (0..count).map(|_| self.read_id()).collect()
    }

    #[inline(always)]
    fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.read_integer()?;
        self.remainder.split_off(..length)
    }

    #[inline(always)]
    fn read_text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.read_bytes()?).ok()
    }

    #[inline(always)]
    fn read_ranges(&mut self) -> Option<Vec<TextRange>> {
        let mut ranges = Vec::new();
        for _ in 0..self.read_integer::<u32>()? {
            ranges.push(TextRange {
                insertion: self.read_id()?,
                start: self.read_integer()?,
                end: self.read_integer()?,
            });
        }
        Some(ranges)
    }
}

#[cold]
fn create_format_error() -> EngineError {
    EngineError::new("an encoded operation is truncated or malformed")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_of_every_length_round_trip() {
        let values = (0..64).flat_map(|bit| [1 << bit, (1 << bit) - 1, (u64::MAX / 3) >> bit]);
        let mut writer = Writer(Vec::new());
        values
            .clone()
            .for_each(|value| _ = writer.write_integer(value));
        let mut reader = OperationReader::new(&writer.0);
        for value in values {
            assert_eq!(reader.read_integer(), Some(value));
        }
        assert!(reader.get_remainder().is_empty());
    }

    #[test]
    fn every_change_round_trips_and_no_prefix_decodes() {
        let id = OperationId {
            timestamp: u32::MAX,
            author: AuthorId(*b"author-1"),
        };
        let insertion = id;
        let text = "é😀";
        let changes = [
            Change::Create { title: text },
            Change::SetDeleted(true),
            Change::SetDeleted(false),
            Change::SetParent(None),
            Change::SetParent(Some(ItemId(128))),
            Change::SetTitle(""),
            Change::AddTag(text),
            Change::RemoveTag(Vec::new()),
            Change::RemoveTag(vec![id, OperationId::default()]),
            Change::Increment(u64::MAX),
            Change::InsertText {
                anchor: None,
                text: text.as_bytes(),
            },
            Change::InsertText {
                anchor: Some(TextAnchor {
                    insertion,
                    offset: 127,
                }),
                text: text.as_bytes(),
            },
            Change::DeleteText(vec![
                TextRange {
                    insertion,
                    start: 0,
                    end: 1 << 14
                };
                2
            ]),
        ];
        for change in changes {
            let operation = Operation {
                generation: 0,
                id,
                note: ItemId(7),
                change,
            };
            let encoded = operation.encode();
            assert_eq!(Operation::decode(&encoded), Ok(operation));
            assert!(
                (0..encoded.len()).all(|length| Operation::decode(&encoded[..length]).is_err())
            );
        }
    }
}
