//! Gives each election more time while successive ones fail.
//!
//! An election takes several fsyncs and round trips. If they are slower than the election timeout,
//! the next election would always begin before a leader can commit anything.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::state_machine::Raft;
use crate::error::StoreError;
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// So many terms without a commit can follow from split votes alone.
const UNDELAYED_TERM_COUNT: u32 = 3;
const MIN_ELECTION_DELAY: Duration = Duration::from_secs(2);
const MAX_ELECTION_DELAY: Duration = Duration::from_secs(32);

pub(crate) async fn run_election_backoff(node: &Node, raft: &Raft) -> Result<(), StoreError> {
    let get_term = || node.log.get_vote().map(|vote| vote.leader_id.term);
    let has_commit = || node.state.get_applied_log_id().map(|id| id.leader_id.term) >= get_term();
    let mut term = get_term();
    let mut failed_term_count = 0;
    let mut delay_end = None;
    loop {
        sleep(POLL_INTERVAL).await;
        let was_delayed = delay_end.is_some();
        let previous_term = std::mem::replace(&mut term, get_term());
        if has_commit() {
            (failed_term_count, delay_end) = (0, None);
        } else if term != previous_term {
            failed_term_count += 1;
            if let Some(exponent) = u32::checked_sub(failed_term_count, UNDELAYED_TERM_COUNT + 1) {
                let delay = MIN_ELECTION_DELAY.saturating_mul(2_u32.saturating_pow(exponent));
                let percentage = 100 + (node.draw_random() % 50) as u32;
                delay_end = Some(Instant::now() + delay.min(MAX_ELECTION_DELAY) * percentage / 100);
            }
        }
        delay_end.take_if(|end| *end <= Instant::now());
        if delay_end.is_some() != was_delayed {
            raft.runtime_config().elect(was_delayed);
        }
    }
}
