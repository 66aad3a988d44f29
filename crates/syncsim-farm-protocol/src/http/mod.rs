//! HTTP over mutual TLS. There is no other transport between farm processes.

mod connection;
mod server;
mod tls;

pub use self::connection::{Connection, HttpTransport};
pub use self::server::{bind_listener, create_rpc_router, serve_router};
pub use self::tls::TlsContext;

const POSTCARD_CONTENT_TYPE: &str = "application/x-postcard";
const JSON_CONTENT_TYPE: &str = "application/json";

/// The HTTP/2 flow-control window, for a stream and for a connection. The default of 64 KiB would
/// limit a transfer to one window for each round trip.
const WINDOW_BYTES: u32 = 8 << 20;
