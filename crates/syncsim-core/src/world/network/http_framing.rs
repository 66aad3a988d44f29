//! Finds the boundaries of the HTTP/1.1 messages in both directions of a byte stream (RFC 9112,
//! section 6). It interprets nothing else, and stops permanently at anything that is not such an exchange.

/// A longer head or line ends the tracking.
const MAX_HEAD_BYTES: usize = 64 << 10;

/// The position within one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Position {
    #[default]
    Head,
    /// The bytes that remain.
    Body(u64),
    ChunkSize,
    /// The bytes that remain, with the line end.
    ChunkData(u64),
    Trailer,
    /// Another protocol, or a body that ends with the stream.
    Opaque,
}

#[derive(Default)]
struct Parser {
    position: Position,
    /// The incomplete head or line.
    buffer: Vec<u8>,
}

/// What [`Parser::consume_byte`] has completed.
enum Progress {
    Nothing,
    Head(String),
    Body,
}

impl Parser {
    fn is_between_messages(&self) -> bool {
        self.position == Position::Head && self.buffer.is_empty()
    }

    /// After [`Progress::Head`], the caller sets the position.
    fn consume_byte(&mut self, byte: u8) -> Progress {
        let (position, progress) = match self.position {
            Position::Opaque => return Progress::Nothing,
            Position::Body(1) => (Position::Head, Progress::Body),
            Position::Body(length) => (Position::Body(length - 1), Progress::Nothing),
            Position::ChunkData(1) => (Position::ChunkSize, Progress::Nothing),
            Position::ChunkData(length) => (Position::ChunkData(length - 1), Progress::Nothing),
            Position::Head | Position::ChunkSize | Position::Trailer => self.consume_text(byte),
        };
        self.position = position;
        progress
    }

    fn consume_text(&mut self, byte: u8) -> (Position, Progress) {
        self.buffer.push(byte);
        let terminator: &[u8] = match self.position {
            Position::Head => b"\r\n\r\n",
            _ => b"\r\n",
        };
        if self.buffer.len() > MAX_HEAD_BYTES {
            return (Position::Opaque, Progress::Nothing);
        } else if !self.buffer.ends_with(terminator) {
            return (self.position, Progress::Nothing);
        }
        let text = String::from_utf8_lossy(&std::mem::take(&mut self.buffer)).to_ascii_lowercase();
        match self.position {
            Position::ChunkSize => (parse_chunk_size(&text), Progress::Nothing),
            Position::Trailer if text.len() == terminator.len() => (Position::Head, Progress::Body),
            Position::Trailer => (Position::Trailer, Progress::Nothing),
            _ => (Position::Head, Progress::Head(text)),
        }
    }
}

fn parse_chunk_size(line: &str) -> Position {
    let digits = line.split(';').next().unwrap_or_default();
    match u32::from_str_radix(digits.trim(), 16) {
        Ok(0) => Position::Trailer,
        Ok(length) => Position::ChunkData(u64::from(length) + 2),
        Err(_) => Position::Opaque,
    }
}

/// Returns the position that follows `head`, or `None` if no header delimits a body.
fn find_body_position(head: &str) -> Option<Position> {
    let find_header = |name| head.lines().find_map(|line| line.strip_prefix(name));
    if let Some(codings) = find_header("transfer-encoding:") {
        let is_chunked = codings.trim().ends_with("chunked");
        return Some(match is_chunked {
            true => Position::ChunkSize,
            false => Position::Opaque,
        });
    }
    Some(match find_header("content-length:")?.trim().parse() {
        Ok(0) => Position::Head,
        Ok(length) => Position::Body(length),
        Err(_) => Position::Opaque,
    })
}

/// What a segment has completed of a request that a proxy could answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RequestProgress {
    pub(super) has_completed_head: bool,
    pub(super) has_completed_request: bool,
}

/// The exchange on one stream.
#[derive(Default)]
pub(super) struct HttpExchange {
    request: Parser,
    response: Parser,
    /// Whether the head of a request has no final response yet.
    is_unanswered: bool,
    /// Whether the method of the latest request is `HEAD`.
    pub(super) is_head_request: bool,
}

impl HttpExchange {
    /// Takes the next bytes that the client has sent.
    pub(super) fn consume_request_bytes(&mut self, bytes: &[u8]) -> RequestProgress {
        let mut progress = RequestProgress::default();
        for &byte in bytes {
            match self.request.consume_byte(byte) {
                Progress::Nothing => {}
                Progress::Body => progress.has_completed_request = true,
                Progress::Head(head) => {
                    self.begin_request(&head);
                    progress.has_completed_head = true;
                    progress.has_completed_request = self.request.position == Position::Head;
                }
            }
        }
        let is_answerable = self.is_unanswered
            && self.response.is_between_messages()
            && self.request.position != Position::Opaque;
        if is_answerable {
            progress
        } else {
            RequestProgress::default()
        }
    }

    /// Takes the next bytes that the client has received.
    pub(super) fn consume_response_bytes(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            if let Progress::Head(head) = self.response.consume_byte(byte) {
                self.begin_response(&head);
            }
        }
        if self.response.position == Position::Opaque {
            self.request = Parser::default();
            self.request.position = Position::Opaque;
        }
    }

    fn begin_request(&mut self, head: &str) {
        let request_line = head.lines().next().unwrap_or_default();
        let is_http = request_line.ends_with(" http/1.1") || request_line.ends_with(" http/1.0");
        // An error would take the position of the response to an earlier request.
        let is_pipelined = self.is_unanswered || !self.response.is_between_messages();
        self.is_unanswered = true;
        self.is_head_request = request_line.starts_with("head ");
        self.request.position = match is_http && !is_pipelined {
            true => find_body_position(head).unwrap_or(Position::Head),
            false => Position::Opaque,
        };
    }

    fn begin_response(&mut self, head: &str) {
        let code = head.strip_prefix("http/1.").and_then(|rest| rest.get(2..5));
        self.response.position = match code.and_then(|code| code.parse::<u16>().ok()) {
            None | Some(101) => Position::Opaque,
            Some(100..200) => return,
            Some(204 | 304) => Position::Head,
            Some(_) if self.is_head_request => Position::Head,
            Some(_) => find_body_position(head).unwrap_or(Position::Opaque),
        };
        self.is_unanswered = false;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const GET: &str = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";
    const EMPTY_RESPONSE: &str = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    /// Some bodies look like a request or a response.
    const EXCHANGES: [(&str, &str); 5] = [
        (GET, EMPTY_RESPONSE),
        (
            "POST / HTTP/1.1\r\ncontent-length: 18\r\n\r\nGET / HTTP/1.1\r\n\r\n",
            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n",
        ),
        (
            "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n4;a=b\r\n\r\n\r\n\r\n0\r\nA: b\r\n\r\n",
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip, chunked\r\n\r\nA\r\nHTTP/1.1 1\r\n0\r\n\r\n",
        ),
        (
            "HEAD / HTTP/1.1\r\n\r\n",
            "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n",
        ),
        (GET, "HTTP/1.1 404 Not Found\r\nContent-Length: 2\r\n\r\nno"),
    ];

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn each_request_ends_once_however_it_is_segmented(
            indexes in prop::collection::vec(0..EXCHANGES.len(), 1..6),
            segment_length in 1_usize..90,
        ) {
            let mut exchange = HttpExchange::default();
            for (request, response) in indexes.into_iter().map(|index| EXCHANGES[index]) {
                let segments = request.as_bytes().chunks(segment_length);
                let progress: Vec<_> = segments.map(|bytes| exchange.consume_request_bytes(bytes)).collect();
                let head_index = (request.find("\r\n\r\n").unwrap() + 3) / segment_length;
                for (index, actual) in progress.iter().enumerate() {
                    prop_assert_eq!(actual.has_completed_head, index == head_index);
                    prop_assert_eq!(actual.has_completed_request, index == progress.len() - 1);
                }
                for bytes in response.as_bytes().chunks(segment_length) {
                    exchange.consume_response_bytes(bytes);
                }
            }
        }
    }

    #[test]
    fn no_request_is_found_where_an_error_would_corrupt_the_stream() {
        let prefixes = [
            (GET, "HTTP/1.1 101 Switching Protocols\r\n\r\n"),
            (GET, ""),
            (GET, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nab"),
            (GET, "HTTP/1.1 200 OK\r\n\r\n"),
            ("PRI * HTTP/2.0\r\n\r\n", ""),
            ("GET key\r\n\r\n", "+OK\r\n"),
        ];
        for (request, response) in prefixes {
            let mut exchange = HttpExchange::default();
            exchange.consume_request_bytes(request.as_bytes());
            exchange.consume_response_bytes(response.as_bytes());
            let progress = exchange.consume_request_bytes(GET.as_bytes());
            assert_eq!(progress, RequestProgress::default(), "{request}{response}");
        }
    }
}
