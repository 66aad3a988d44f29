//! Splits one direction of a byte stream into HTTP/1.1 messages (RFC 9112, section 6).
//!
//! The simulated proxy finds the ends of requests with it, and traces show their content.

use httparse::{EMPTY_HEADER, Header, Status};

/// A longer head or line ends the parsing.
const MAX_HEAD_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Position {
    #[default]
    Head,
    /// With the number of bytes that remain, as in the next one.
    Body(u64),
    ChunkData(u64),
    ChunkEnd,
    ChunkSize,
    Trailer,
    /// A body that ends with the stream.
    FinalBody,
    /// Another protocol.
    Stopped,
}

/// The start line and what the headers say about the message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    pub start_line: String,
    /// `None` for a request.
    pub status: Option<u16>,
    pub is_websocket_upgrade: bool,
    /// All lines, as they were sent.
    text: Vec<u8>,
}

impl Head {
    /// Returns the name and the value of each header field.
    pub(crate) fn list_fields(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let lines = self.text.trim_ascii().split(|&byte| byte == b'\n');
        lines.skip(1).filter_map(|line| {
            let index = line.iter().position(|&byte| byte == b':')?;
            Some((&line[..index], line[index + 1..].trim_ascii()))
        })
    }

    /// Returns the values of the header fields with `name`.
    pub(crate) fn list_values(&self, name: &[u8]) -> impl Iterator<Item = &[u8]> {
        (self.list_fields())
            .filter_map(move |(other, value)| other.eq_ignore_ascii_case(name).then_some(value))
    }
}

/// A part of a message.
#[derive(Debug, PartialEq, Eq)]
pub enum Part<'a> {
    Head(Head),
    /// Bytes of the body, without the framing of chunks.
    Body(&'a [u8]),
    /// The empty line that ends a chunked body.
    EndOfChunks,
}

#[derive(Default)]
pub struct MessageParser {
    position: Position,
    /// The incomplete head or line.
    buffer: Vec<u8>,
}

impl MessageParser {
    pub fn is_between_messages(&self) -> bool {
        self.position == Position::Head && self.buffer.is_empty()
    }

    /// Returns true if the stream has no further message.
    pub fn has_last_message(&self) -> bool {
        matches!(self.position, Position::FinalBody | Position::Stopped)
    }

    /// Ignores the rest of the stream.
    pub fn stop_parsing(&mut self) {
        *self = Self {
            position: Position::Stopped,
            buffer: Vec::new(),
        };
    }

    /// Expects another head next, as after that of the response to `HEAD`.
    pub fn skip_body(&mut self) {
        self.position = Position::Head;
    }

    /// Removes the next part from `bytes`. Returns `None` if they end first, or are not HTTP.
    pub fn parse_part<'a>(&mut self, bytes: &mut &'a [u8]) -> Option<Part<'a>> {
        while !bytes.is_empty() {
            match self.position {
                Position::Stopped => break,
                Position::FinalBody => return Some(Part::Body(std::mem::take(bytes))),
                Position::Body(length) => {
                    return Some(Part::Body(self.take_bytes(
                        bytes,
                        length,
                        Position::Body,
                        Position::Head,
                    )));
                }
                Position::ChunkData(length) => {
                    return Some(Part::Body(self.take_bytes(
                        bytes,
                        length,
                        Position::ChunkData,
                        Position::ChunkEnd,
                    )));
                }
                Position::ChunkEnd => {
                    self.position = match self.take_line(bytes)?.is_empty() {
                        true => Position::ChunkSize,
                        false => Position::Stopped,
                    };
                }
                Position::ChunkSize => {
                    self.position = match parse_chunk_size(self.take_line(bytes)?) {
                        Some(0) => Position::Trailer,
                        Some(length) => Position::ChunkData(length),
                        None => Position::Stopped,
                    };
                }
                Position::Trailer => {
                    if self.take_line(bytes)?.is_empty() {
                        self.position = Position::Head;
                        return Some(Part::EndOfChunks);
                    }
                }
                Position::Head => {
                    let parsed = parse_head(&self.take_text(bytes, b"\r\n\r\n")?);
                    self.position = parsed
                        .as_ref()
                        .map_or(Position::Stopped, |(_, position)| *position);
                    return parsed.map(|(head, _)| Part::Head(head));
                }
            }
        }
        None
    }

    /// Takes up to `length` bytes, and continues `within` them with the count of the rest, or `after` them.
    fn take_bytes<'a>(
        &mut self,
        bytes: &mut &'a [u8],
        length: u64,
        within: fn(u64) -> Position,
        after: Position,
    ) -> &'a [u8] {
        let taken;
        (taken, *bytes) = bytes.split_at(length.min(bytes.len() as u64) as usize);
        self.position = match length - taken.len() as u64 {
            0 => after,
            remaining_length => within(remaining_length),
        };
        taken
    }

    /// Returns a line without its LF or CRLF, once it is complete.
    fn take_line(&mut self, bytes: &mut &[u8]) -> Option<Vec<u8>> {
        let mut line = self.take_text(bytes, b"\n")?;
        line.pop();
        line.pop_if(|byte| *byte == b'\r');
        Some(line)
    }

    /// Returns the text up to and including `terminator`, once it is complete.
    fn take_text(&mut self, bytes: &mut &[u8], terminator: &[u8]) -> Option<Vec<u8>> {
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            *bytes = &bytes[line.len()..];
            if self.buffer.len() + line.len() > MAX_HEAD_BYTES {
                self.stop_parsing();
                break;
            }
            self.buffer.extend(line);
            if self.buffer.ends_with(terminator) {
                return Some(std::mem::take(&mut self.buffer));
            }
        }
        None
    }
}

fn parse_chunk_size(mut line: Vec<u8>) -> Option<u64> {
    // `httparse` reads a line without a digit as the size 0.
    line.first().filter(|byte| byte.is_ascii_hexdigit())?;
    line.extend(b"\r\n");
    match httparse::parse_chunk_size(&line) {
        Ok(Status::Complete((_, length))) => Some(length),
        _ => None,
    }
}

/// Returns the head and the position after it, or `None` if `text` is no head of HTTP/1.
fn parse_head(text: &[u8]) -> Option<(Head, Position)> {
    let mut headers = vec![EMPTY_HEADER; text.iter().filter(|&&byte| byte == b'\n').count()];
    let (status, headers): (_, &[Header<'_>]) = if text.starts_with(b"HTTP/") {
        let mut response = httparse::Response::new(&mut headers);
        response.parse(text).ok().filter(Status::is_complete)?;
        (response.code, response.headers)
    } else {
        let mut request = httparse::Request::new(&mut headers);
        request.parse(text).ok().filter(Status::is_complete)?;
        (None, request.headers)
    };
    // The comma-separated elements of all headers `name`, in lower case.
    let list_tokens = |name: &str| -> Vec<String> {
        (headers.iter())
            .filter(|header| header.name.eq_ignore_ascii_case(name))
            .flat_map(|header| header.value.split(|&byte| byte == b','))
            .map(|token| String::from_utf8_lossy(token.trim_ascii()).to_ascii_lowercase())
            .collect()
    };
    let has_token = |name, token: &str| list_tokens(name).iter().any(|other| other == token);
    let mut lengths = list_tokens("content-length");
    lengths.dedup();
    let position = match (status, &lengths[..]) {
        (Some(101), _) => Position::Stopped,
        (Some(100..200 | 204 | 304), _) => Position::Head,
        _ if has_token("transfer-encoding", "chunked") => Position::ChunkSize,
        (None, []) => Position::Head,
        (Some(_), []) => Position::FinalBody,
        (_, [length]) if !length.starts_with('+') => match length.parse() {
            Ok(0) => Position::Head,
            Ok(length) => Position::Body(length),
            Err(_) => Position::Stopped,
        },
        _ => Position::Stopped,
    };
    let start_line = text.split(|&byte| byte == b'\r').next().unwrap_or_default();
    let head = Head {
        start_line: String::from_utf8_lossy(start_line).into(),
        status,
        is_websocket_upgrade: has_token("upgrade", "websocket"),
        text: text.to_vec(),
    };
    Some((head, position))
}
