//! A client shows a loading screen for 45 s after each start. The edits that it queues meanwhile get
//! the wall-clock time at which it applies them.

use std::time::Duration;

use super::{Design, Protocol, last_writer_wins_columns};

pub fn build_design() -> Design {
    Design {
        protocol: Protocol::SlowStart(Duration::from_secs(45)),
        ..last_writer_wins_columns::build_design()
    }
}
