//! Encodes values in the postcard format into a buffer that the caller owns.

use postcard::ser_flavors::Flavor;
use serde::Serialize;
use syncsim::EngineResult;

/// Appends the encoding of `value` to `buffer`.
#[inline(always)]
pub fn append_encoded(buffer: &mut Vec<u8>, value: &impl Serialize) -> EngineResult<()> {
    Ok(postcard::serialize_with_flavor(value, Appender(buffer))?)
}

/// Unlike postcard's own outputs, it does not call `memcpy` for each short integer.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
