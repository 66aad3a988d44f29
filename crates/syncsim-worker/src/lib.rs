//! The worker node of the syncsim farm.
