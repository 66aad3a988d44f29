//! Deterministic simulation testing for offline-first sync engines.
