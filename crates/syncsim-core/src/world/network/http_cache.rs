//! The responses to one client that a shared cache may repeat without asking the backend (RFC 9111).
//!
//! Where the rules would need a validation, a date or a range, this cache forwards the request.

use std::collections::VecDeque;

use crate::engine::ConnectionId;
use crate::http::{Head, Part};
use crate::time::{VirtualDuration, VirtualTime};

const MAX_ENTRY_COUNT: usize = 64;
const MAX_BODY_BYTES: usize = 1 << 20;
/// The freshness lifetime of a response that states none (section 4.2.2).
const HEURISTIC_LIFETIME_SECONDS: u64 = 600;
/// A request with one of these is always forwarded, and its response is not stored.
const BYPASSING_FIELDS: [&str; 11] = [
    "cache-control",
    "content-length",
    "if-match",
    "if-modified-since",
    "if-none-match",
    "if-range",
    "if-unmodified-since",
    "pragma",
    "range",
    "transfer-encoding",
    "upgrade",
];
/// A repeated response has its own values of these, or none.
const REPLACED_FIELDS: [&str; 6] = [
    "age",
    "connection",
    "content-length",
    "keep-alive",
    "trailer",
    "transfer-encoding",
];

/// The latest `GET` of one resource.
struct Entry {
    connection: ConnectionId,
    request: Head,
    request_time: VirtualTime,
    response: Option<Head>,
    body: Vec<u8>,
    is_complete: bool,
}

#[derive(Default)]
pub(super) struct HttpCache {
    /// The oldest first.
    entries: VecDeque<Entry>,
}

pub(super) struct StoredResponse<'a> {
    head: &'a Head,
    body: &'a [u8],
    age_seconds: u64,
}

impl HttpCache {
    /// Records that `request` is forwarded to the backend.
    pub(super) fn record_request(
        &mut self,
        connection: ConnectionId,
        request: &Head,
        now: VirtualTime,
    ) {
        // This also invalidates the target of an unsafe method (section 4.4).
        self.remove_resource(request);
        if !is_cacheable_request(request) {
            return;
        }
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry {
            connection,
            request: request.clone(),
            request_time: now,
            response: None,
            body: Vec::new(),
            is_complete: false,
        });
    }

    /// Records the next part of the backend's final response to `request`.
    pub(super) fn record_response_part(
        &mut self,
        connection: ConnectionId,
        request: &Head,
        part: Part<'_>,
        is_last: bool,
    ) {
        if !is_cacheable_request(request) {
            // A `GET` on another connection may have passed meanwhile.
            return self.remove_resource(request);
        }
        let is_pending = |entry: &Entry| entry.connection == connection && !entry.is_complete;
        let Some(index) = self.entries.iter().rposition(is_pending) else {
            return;
        };
        let entry = &mut self.entries[index];
        match part {
            Part::Head(head) => entry.response = Some(head),
            Part::Body(bytes) => entry.body.extend(bytes),
            Part::EndOfChunks => {}
        }
        entry.is_complete = is_last;
        if entry.body.len() > MAX_BODY_BYTES {
            self.entries.remove(index);
        }
    }

    /// Returns the response that may answer `request` at `now` (section 4).
    pub(super) fn find_response(
        &self,
        request: &Head,
        now: VirtualTime,
    ) -> Option<StoredResponse<'_>> {
        let entry =
            (self.entries.iter()).find(|entry| is_same_resource(&entry.request, request))?;
        let head = entry.response.as_ref().filter(|_| entry.is_complete)?;
        let initial_age = (head.list_values(b"age").next()).map_or(Some(0), parse_seconds)?;
        let resident_seconds = (now - entry.request_time).0 / VirtualDuration::from_secs(1).0;
        let age_seconds = initial_age.saturating_add(resident_seconds);
        let is_same_value = |name: &[u8]| {
            name != b"*"
                && entry
                    .request
                    .list_values(name)
                    .eq(request.list_values(name))
        };
        let is_reusable = is_cacheable_request(request)
            && is_same_value(b"authorization")
            && list_elements(head, "vary").all(is_same_value)
            && age_seconds < find_lifetime_seconds(request, head)?;
        is_reusable.then_some(StoredResponse {
            head,
            body: &entry.body,
            age_seconds,
        })
    }

    fn remove_resource(&mut self, request: &Head) {
        (self.entries).retain(|entry| !is_same_resource(&entry.request, request));
    }
}

impl StoredResponse<'_> {
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = format!("{}\r\n", self.head.start_line).into_bytes();
        for (name, value) in self.head.list_fields() {
            let is_name = |other: &&str| name.eq_ignore_ascii_case(other.as_bytes());
            if !REPLACED_FIELDS.iter().any(is_name) {
                bytes.extend([name, b": ", value, b"\r\n"].concat());
            }
        }
        let fields = format!(
            "Age: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
            self.age_seconds,
            self.body.len()
        );
        [&bytes, fields.as_bytes(), self.body].concat()
    }
}

fn is_same_resource(first: &Head, second: &Head) -> bool {
    first.start_line.split(' ').nth(1) == second.start_line.split(' ').nth(1)
        && first.list_values(b"host").eq(second.list_values(b"host"))
}

fn is_cacheable_request(request: &Head) -> bool {
    request.start_line.starts_with("GET ")
        && !BYPASSING_FIELDS.iter().any(|name| has_field(request, name))
}

/// Returns `None` if a shared cache must not reuse `response` (sections 3, 3.5 and 4.2.1).
fn find_lifetime_seconds(request: &Head, response: &Head) -> Option<u64> {
    let has_any_directive =
        |names: [&str; 3]| (names.iter()).any(|name| find_directive(response, name).is_some());
    let is_storable = matches!(response.status, Some(200 | 404))
        && !has_any_directive(["no-store", "no-cache", "private"])
        && list_elements(response, "transfer-encoding").all(|coding| coding == b"chunked")
        && (!has_field(request, "authorization")
            || has_any_directive(["public", "s-maxage", "must-revalidate"]));
    let lifetime =
        find_directive(response, "s-maxage").or_else(|| find_directive(response, "max-age"));
    match lifetime {
        _ if !is_storable => None,
        Some(seconds) => parse_seconds(seconds),
        None if has_field(response, "expires") || has_field(response, "pragma") => None,
        None => Some(HEURISTIC_LIFETIME_SECONDS),
    }
}

fn has_field(head: &Head, name: &str) -> bool {
    head.list_values(name.as_bytes()).next().is_some()
}

/// Returns the comma-separated elements of the fields with `name`.
fn list_elements<'a>(head: &'a Head, name: &'a str) -> impl Iterator<Item = &'a [u8]> {
    (head.list_values(name.as_bytes()))
        .flat_map(|value| value.split(|&byte| byte == b','))
        .map(<[u8]>::trim_ascii)
}

/// Returns the argument of the `Cache-Control` directive `name`, which is empty if it has none.
fn find_directive<'a>(head: &'a Head, name: &str) -> Option<&'a [u8]> {
    list_elements(head, "cache-control").find_map(|directive| {
        let mut parts = directive.splitn(2, |&byte| byte == b'=');
        let is_match = (parts.next()?.trim_ascii()).eq_ignore_ascii_case(name.as_bytes());
        is_match.then(|| parts.next().unwrap_or_default())
    })
}

fn parse_seconds(text: &[u8]) -> Option<u64> {
    str::from_utf8(text).ok()?.parse().ok()
}
