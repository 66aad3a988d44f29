//! Encodes and decodes messages in the layout of one runner.

use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use super::conversion::convert_message;
use super::{ConversionError, Layout, Message, Omission};
use crate::encoding::encode_value;
use crate::protocol::{LENGTH_PREFIX_BYTES, RunnerError, decode_value};

/// Translates between this release's types and a runner's encoding. Cloning it is cheap.
#[derive(Clone, Debug, Default)]
pub struct Codec {
    /// `None` if the runner has this release's layout.
    runner_layout: Option<Arc<Layout>>,
}

/// A value, and what the other layout could not hold of it.
#[derive(Debug)]
pub struct Converted<T> {
    pub value: T,
    pub omissions: Vec<Omission>,
}

impl Codec {
    /// Returns the codec for a runner with `layout`.
    pub fn new(layout: Layout) -> Self {
        Self {
            runner_layout: (layout != *Layout::get_current()).then(|| layout.into()),
        }
    }

    /// Returns the codec for runners of protocol version 1, and for data in their encoding.
    pub fn for_version_1() -> Self {
        static LAYOUT: LazyLock<Arc<Layout>> =
            LazyLock::new(|| Layout::get_version_1().clone().into());
        Self {
            runner_layout: Some(LAYOUT.clone()),
        }
    }

    /// Returns the codec for a runner of `protocol_version`. `request_layout` sends
    /// [`LAYOUT_REQUEST`](crate::protocol::LAYOUT_REQUEST) and returns the reply.
    pub fn negotiate_layout(
        protocol_version: u32,
        request_layout: impl FnOnce() -> Result<Vec<u8>, RunnerError>,
    ) -> Result<Self, RunnerError> {
        match protocol_version {
            1 => Ok(Self::for_version_1()),
            _ => decode_value(&request_layout()?).map(Self::new),
        }
    }

    pub fn get_runner_layout(&self) -> &Layout {
        (self.runner_layout.as_deref()).unwrap_or_else(|| Layout::get_current())
    }

    /// Returns true if the runner has this release's layout, so that nothing is converted.
    pub fn is_identity(&self) -> bool {
        self.runner_layout.is_none()
    }

    /// Returns the runner's encoding of `message`.
    pub fn encode_message<T: Message + Serialize>(
        &self,
        message: &T,
    ) -> Result<Converted<Vec<u8>>, ConversionError> {
        let bytes = encode_value(message);
        let (value, omissions) = match &self.runner_layout {
            Some(layout) => convert_message(&bytes, T::TYPE_NAME, Layout::get_current(), layout)?,
            None => (bytes, Vec::new()),
        };
        Ok(Converted { value, omissions })
    }

    /// Appends a length prefix and the runner's encoding of `message` to `buffer`. Fields that the
    /// runner lacks are omitted.
    pub fn append_message<T: Message + Serialize>(
        &self,
        buffer: &mut Vec<u8>,
        message: &T,
    ) -> Result<(), RunnerError> {
        let bytes = self.encode_message(message)?.value;
        let length = u32::try_from(bytes.len()).expect("a message is shorter than 4 GiB");
        let prefix: [u8; LENGTH_PREFIX_BYTES] = length.to_le_bytes();
        buffer.extend(prefix);
        buffer.extend(bytes);
        Ok(())
    }

    /// Decodes a message from the runner. The result may borrow from `bytes` or from `buffer`.
    pub fn decode_message<'a, T: Message + Deserialize<'a>>(
        &self,
        bytes: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> Result<Converted<T>, ConversionError> {
        let (bytes, omissions) = match &self.runner_layout {
            Some(layout) => {
                let (converted, omissions) =
                    convert_message(bytes, T::TYPE_NAME, layout, Layout::get_current())?;
                *buffer = converted;
                (&buffer[..], omissions)
            }
            None => (bytes, Vec::new()),
        };
        let value = postcard::from_bytes(bytes).map_err(|_| ConversionError::Malformed)?;
        Ok(Converted { value, omissions })
    }
}

impl<T> Converted<T> {
    /// Returns the value if nothing was omitted.
    pub fn require_complete(self) -> Result<T, ConversionError> {
        match self.omissions.into_iter().next() {
            Some(omission) => Err(ConversionError::UnknownMember(omission.path)),
            None => Ok(self.value),
        }
    }
}

impl From<ConversionError> for RunnerError {
    fn from(error: ConversionError) -> Self {
        Self::IncompatibleHost(format!(
            "the build and this syncsim cannot exchange a message: {error}; rebuild the engine \
             with this version of syncsim, or use the syncsim that built it"
        ))
    }
}
