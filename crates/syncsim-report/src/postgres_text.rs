//! Decodes the messages of PostgreSQL's protocol 3, for traces and diagrams.

use std::collections::BTreeMap;

use crate::payload_text::decode_text_payload;

/// The high half of the code of each request that may precede the startup message.
const REQUEST_PREFIX: u32 = 1234;
const CANCEL_CODE: u32 = REQUEST_PREFIX << 16 | 5678;
/// A connection that prepares more statements without closing them has them shown by name.
const MAX_STATEMENT_COUNT: usize = 10_000;

/// Follows one direction of a connection.
pub(crate) struct PostgresDecoder {
    is_client: bool,
    /// Whether each further message begins with a type.
    has_started: bool,
    /// The text of each prepared statement, by its name.
    statements: BTreeMap<String, String>,
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    fn read_integer(&mut self, length: usize) -> Option<u32> {
        Some((self.read_bytes(length)?.iter()).fold(0, |value, &byte| value << 8 | u32::from(byte)))
    }

    fn read_string(&mut self) -> Option<String> {
        let length = self.0.iter().position(|&byte| byte == 0)?;
        Some(String::from_utf8_lossy(&self.read_bytes(length + 1)?[..length]).into())
    }

    /// Reads the parameters of a statement or the columns of a row. A binary value is hexadecimal.
    fn read_values(&mut self) -> Option<String> {
        let values = (0..self.read_integer(2)?).map(|_| {
            let bytes = match self.read_integer(4)? {
                u32::MAX => return Some("NULL".into()),
                0 => return Some("''".into()),
                length => self.read_bytes(length as usize)?,
            };
            Some(match decode_text_payload(bytes, usize::MAX) {
                Some(text) => format!("'{text}'"),
                None => format!("0x{}", hex::encode(bytes)),
            })
        });
        Some(values.collect::<Option<Vec<_>>>()?.join(", "))
    }
}

impl PostgresDecoder {
    /// Returns a decoder if `bytes` are the start of a direction of this protocol.
    pub(crate) fn detect_protocol(bytes: &[u8]) -> Option<Self> {
        // A server refuses encryption with a single `N`.
        let refusal_count = bytes
            .iter()
            .take(2)
            .take_while(|&&byte| byte == b'N')
            .count();
        let is_client = match (bytes, &bytes[refusal_count..]) {
            // A length, and then a version or the code of a request.
            ([0, 0, _, _, 0, 3, 0, 0..=2, ..] | [0, 0, 0, _, 0x04, 0xd2, 0x16, _, ..], _) => true,
            (_, [b'R', 0, 0, 0, _, 0, 0, 0, ..] | [b'E', 0, 0, _, _, b'S', ..]) => false,
            _ => return None,
        };
        Some(Self {
            is_client,
            has_started: false,
            statements: BTreeMap::new(),
        })
    }

    /// Returns the text and the length of the first message, or `None` if that is incomplete.
    pub(crate) fn decode_message(&mut self, bytes: &[u8]) -> Option<(Vec<u8>, usize)> {
        let mut reader = Reader(bytes);
        let kind = reader.read_integer(usize::from(self.has_started || !self.is_client))? as u8;
        if kind == b'N' && !self.has_started {
            return Some((b"[no encryption]".into(), 1));
        }
        let length = reader.read_integer(4)?.saturating_sub(4);
        let mut body = Reader(reader.read_bytes(length as usize)?);
        let description = match (self.is_client, self.has_started) {
            (true, false) => self.describe_first_request(&mut body),
            (true, true) => self.describe_request(kind, &mut body),
            (false, _) => {
                self.has_started = true;
                describe_response(kind, &mut body)
            }
        };
        let text = match description {
            Some((name, details)) => format!("[{name}] {details}"),
            None => format!("[message {}]", kind.escape_ascii()),
        };
        Some((text.trim_end().into(), bytes.len() - reader.0.len()))
    }

    fn describe_first_request(&mut self, body: &mut Reader<'_>) -> Option<(&'static str, String)> {
        let code = body.read_integer(4)?;
        if code >> 16 == REQUEST_PREFIX {
            let name = if code == CANCEL_CODE {
                "CancelRequest"
            } else {
                "encryption request"
            };
            return Some((name, String::new()));
        }
        self.has_started = true;
        let settings = std::iter::from_fn(|| {
            Some(format!("{}={} ", body.read_string()?, body.read_string()?))
        });
        Some(("Startup", settings.collect()))
    }

    fn describe_request(
        &mut self,
        kind: u8,
        body: &mut Reader<'_>,
    ) -> Option<(&'static str, String)> {
        let name = match kind {
            b'Q' => return Some(("Query", body.read_string()?)),
            b'P' => {
                let (name, statement) = (body.read_string()?, body.read_string()?);
                if self.statements.len() == MAX_STATEMENT_COUNT {
                    self.statements.clear();
                }
                self.statements.insert(name, statement.clone());
                return Some(("Parse", statement));
            }
            b'B' => {
                let (_portal, name) = (body.read_string()?, body.read_string()?);
                let format_count = body.read_integer(2)?;
                body.read_bytes(2 * format_count as usize)?;
                let statement = self.statements.get(&name).unwrap_or(&name);
                let values = body.read_values()?;
                let separator = if values.is_empty() { "" } else { " with " };
                return Some(("Bind", format!("{statement}{separator}{values}")));
            }
            b'C' => "Close",
            b'D' => "Describe",
            b'E' => "Execute",
            b'H' => "Flush",
            b'S' => "Sync",
            b'X' => "Terminate",
            b'f' => "CopyFail",
            b'p' => "Password",
            _ => return describe_copy_message(kind, body),
        };
        Some((name, String::new()))
    }
}

fn describe_response(kind: u8, body: &mut Reader<'_>) -> Option<(&'static str, String)> {
    let name = match kind {
        b'A' => {
            body.read_integer(4)?;
            return Some((
                "Notification",
                format!("{} {}", body.read_string()?, body.read_string()?),
            ));
        }
        b'C' => return Some(("CommandComplete", body.read_string()?)),
        b'D' => return Some(("DataRow", body.read_values()?)),
        b'E' | b'N' => {
            // The severity, the SQLSTATE and the message.
            let fields = std::iter::from_fn(|| body.read_string())
                .filter_map(|field| Some(format!("{} ", field.strip_prefix(['S', 'C', 'M'])?)));
            return Some((
                if kind == b'E' { "Error" } else { "Notice" },
                fields.collect(),
            ));
        }
        b'Z' => match body.0 {
            b"T" => "Ready in a transaction",
            b"E" => "Ready in a failed transaction",
            _ => "Ready",
        },
        b'1' => "ParseComplete",
        b'2' => "BindComplete",
        b'3' => "CloseComplete",
        b'G' | b'H' | b'W' => "CopyResponse",
        b'I' => "EmptyQuery",
        b'K' => "BackendKeyData",
        b'R' if body.read_integer(4)? == 0 => "AuthenticationOk",
        b'R' => "Authentication",
        b'S' => "ParameterStatus",
        b'T' => "RowDescription",
        b'n' => "NoData",
        b's' => "PortalSuspended",
        b't' => "ParameterDescription",
        _ => return describe_copy_message(kind, body),
    };
    Some((name, String::new()))
}

fn describe_copy_message(kind: u8, body: &Reader<'_>) -> Option<(&'static str, String)> {
    match kind {
        b'c' => Some(("CopyDone", String::new())),
        b'd' => Some(("CopyData", body.0.escape_ascii().to_string())),
        _ => None,
    }
}
