//! HTTP over mutual TLS. There is no other transport between farm processes.

mod admitted_peer;
mod chunk_limiter;
mod connection;
mod policy;
mod registry_exchange;
mod registry_files;
mod server;
mod tls;
mod tls_state;
mod verifier;

pub use self::connection::{Connection, HttpTransport};
pub use self::policy::Rejection;
pub use self::registry_exchange::{ExchangeError, fetch_peer_registries, notify_replaced_machines};
pub use self::server::{bind_listener, create_rpc_router, serve_router, serve_store_router};
pub use self::tls::TlsContext;

/// In every response: the tag of the server's registry.
const REGISTRY_HEADER: &str = "syncsim-registry";
/// In the response to a client whose certificate is revoked.
const REVOKED_HEADER: &str = "syncsim-revoked";
const POSTCARD_CONTENT_TYPE: &str = "application/x-postcard";
const JSON_CONTENT_TYPE: &str = "application/json";

/// The HTTP/2 flow-control window, for a stream and for a connection. The default of 64 KiB would
/// limit a transfer to one window for each round trip.
const WINDOW_BYTES: u32 = 8 << 20;

type BoxError = Box<dyn std::error::Error + Send + Sync>;
