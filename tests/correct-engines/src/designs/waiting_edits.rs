//! Each edit waits up to 8 s for a lock, and then reads the wall clock.

use super::{Design, Protocol, last_writer_wins_columns};

pub fn build_design() -> Design {
    Design {
        protocol: Protocol::WaitingEdits,
        ..last_writer_wins_columns::build_design()
    }
}
