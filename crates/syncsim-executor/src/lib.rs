//! Starts a syncsim build and executes plans on it.
