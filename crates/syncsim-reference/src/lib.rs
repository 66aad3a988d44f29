//! The reference sync engine of syncsim, with injectable bugs.
