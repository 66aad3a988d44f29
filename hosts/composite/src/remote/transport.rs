//! How messages reach a remote engine.

use std::io;

use super::child::ChildRunner;
use super::embedded::{EmbeddedRunner, take_runner};

pub enum Transport {
    /// A coroutine in this address space.
    Embedded(EmbeddedRunner),
    Child(ChildRunner),
}

impl Transport {
    pub fn open(part_index: usize) -> io::Result<Self> {
        match take_runner(part_index) {
            Some(runner) => Ok(Self::Embedded(runner)),
            None => ChildRunner::spawn(part_index).map(Self::Child),
        }
    }

    /// Sends at most one framed message, and returns one or more. The error is the exit status of a child
    /// that has ended without one.
    #[inline(always)]
    pub fn exchange_bytes(&mut self, input: &[u8]) -> Result<&[u8], i32> {
        syncsim::runner::exit_if_inspector_stop_is_pending();
        match self {
            Self::Embedded(runner) => Ok(runner.exchange_bytes(input)),
            Self::Child(child) => child.exchange_bytes(input),
        }
    }

    /// Returns true if the remote engine was aborted, so that it reports its stack.
    pub fn is_hung(&self) -> bool {
        matches!(self, Self::Child(child) if child.is_hung)
    }
}
