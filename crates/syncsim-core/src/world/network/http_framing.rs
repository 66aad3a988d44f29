//! Follows the HTTP/1.1 exchange on a byte stream, to find where a proxy could answer a request. It
//! stops permanently at anything that is not such an exchange.

use crate::http::{Head, MessageParser, Part};

/// What a segment has completed of a request that a proxy could answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RequestProgress {
    pub(super) has_completed_head: bool,
    pub(super) has_completed_request: bool,
}

/// The exchange on one stream.
#[derive(Default)]
pub(super) struct HttpExchange {
    request: MessageParser,
    response: MessageParser,
    /// Whether the head of a request has no final response yet.
    is_unanswered: bool,
    /// The latest request, until its response is complete.
    latest_request: Option<Box<Head>>,
}

impl HttpExchange {
    pub(super) fn get_request(&self) -> Option<&Head> {
        self.latest_request.as_deref()
    }

    pub(super) fn is_head_request(&self) -> bool {
        (self.get_request()).is_some_and(|request| request.start_line.starts_with("HEAD "))
    }

    /// Takes the next bytes that the client has sent.
    pub(super) fn consume_request_bytes(&mut self, mut bytes: &[u8]) -> RequestProgress {
        let mut progress = RequestProgress::default();
        while let Some(part) = self.request.parse_part(&mut bytes) {
            if let Part::Head(head) = part {
                self.begin_request(head);
                progress.has_completed_head = true;
                progress.has_completed_request = false;
            }
            progress.has_completed_request |= self.request.is_between_messages();
        }
        let is_answerable = self.is_unanswered
            && self.response.is_between_messages()
            && !self.request.has_last_message();
        if is_answerable {
            progress
        } else {
            RequestProgress::default()
        }
    }

    /// Takes the next bytes that the client has received. `handle_part` gets the request, each part
    /// of its final response, and whether that part is the last.
    pub(super) fn consume_response_bytes(
        &mut self,
        mut bytes: &[u8],
        mut handle_part: impl FnMut(&Head, Part<'_>, bool),
    ) {
        while let Some(part) = self.response.parse_part(&mut bytes) {
            if let Part::Head(head) = &part {
                self.begin_response(head);
            }
            if let Some(request) = self.get_request()
                && !self.is_unanswered
                && !self.request.has_last_message()
            {
                let is_last = self.response.is_between_messages();
                handle_part(request, part, is_last);
                self.latest_request.take_if(|_| is_last);
            }
        }
        if self.response.has_last_message() {
            self.request.stop_parsing();
        }
    }

    fn begin_request(&mut self, head: Head) {
        // An error would take the position of the response to an earlier request.
        let is_pipelined = self.is_unanswered || !self.response.is_between_messages();
        self.is_unanswered = true;
        if is_pipelined || head.status.is_some() {
            self.request.stop_parsing();
        }
        self.latest_request = Some(Box::new(head));
    }

    fn begin_response(&mut self, head: &Head) {
        match head.status {
            None | Some(101) => self.response.stop_parsing(),
            Some(100..200) => return,
            Some(_) if self.is_head_request() => self.response.skip_body(),
            Some(_) => {}
        }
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
                    exchange.consume_response_bytes(bytes, |_, _, _| {});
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
            exchange.consume_response_bytes(response.as_bytes(), |_, _, _| {});
            let progress = exchange.consume_request_bytes(GET.as_bytes());
            assert_eq!(progress, RequestProgress::default(), "{request}{response}");
        }
    }
}
