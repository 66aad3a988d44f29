//! Messages, verdict function, TLS set-up and client of the syncsim farm.
