//! The `settlement` oracle: after the timeout the state is constant, messages come to an end, and
//! timers stay within the idle budget.

use std::ops::Range;

use super::difference::attach_difference;
use super::digest::Observation;
use crate::contract::Check;
use crate::id::{ClientId, NodeId};
use crate::index::ProcessIndex;
use crate::ledger::Ledger;
use crate::model::Model;
use crate::result::{Oracle, Violation};
use crate::time::{VirtualDuration, VirtualTime};

/// One kind for all limits, because shrinking changes which of them a loop reaches first.
const ENDLESS_MESSAGES: &str = "endless_messages";

/// Checks that each process in `later` shows what it showed in `earlier`, at the timeout.
pub(crate) fn check_unchanged<M: Model>(
    model: &M,
    ledger: &Ledger,
    earlier: &Observation<M>,
    later: &Observation<M>,
    timeout_time: VirtualTime,
    get_client: impl Fn(ProcessIndex) -> ClientId,
    describe_activity: impl Fn() -> String,
) -> Result<(), Box<Violation>> {
    for (notebook, variant) in later.list_variants() {
        for &process in &variant.processes {
            let Some(previous) = earlier
                .find_variant(notebook, process)
                .filter(|previous| previous.digest != variant.digest)
            else {
                continue;
            };
            let client = get_client(process);
            let message = format!(
                "{notebook} still changed on {client} after the settlement timeout at {timeout_time}; {}",
                describe_activity()
            );
            let mut violation = Violation::new(Oracle::Settlement, "state_changed", message);
            violation.witness.clients = vec![client];
            attach_difference(
                &mut violation,
                model,
                ledger,
                notebook,
                [(previous, "at the timeout"), (variant, "later")],
            );
            return Err(violation);
        }
    }
    Ok(())
}

pub(crate) fn report_endless_drain(event_count: u64, activity: &str) -> Box<Violation> {
    let message = format!(
        "messages were still in flight {event_count} events after the timers had stopped; {activity}"
    );
    Violation::new(Oracle::Settlement, ENDLESS_MESSAGES, message)
}

pub(crate) fn report_flood(
    time: VirtualTime,
    message_count: u64,
    min_depth: u32,
    activity: &str,
) -> Box<Violation> {
    let message = format!(
        "messages multiply: at {time}, {message_count} are in flight that each follow from {min_depth} or more events without a timer delay; {activity}"
    );
    Violation::new(Oracle::Settlement, ENDLESS_MESSAGES, message)
}

pub(crate) fn report_endless_chain(
    node: NodeId,
    time: VirtualTime,
    length: u32,
    activity: &str,
) -> Box<Violation> {
    let message = format!(
        "{node} is in a loop at {time}: {length} events each caused the next without a timer delay; {activity}"
    );
    create_node_violation(node, ENDLESS_MESSAGES, message)
}

/// How often a timer sent or wrote in one window, and what the idle budget admits.
#[derive(Clone, Copy)]
pub(crate) struct TimerActivity {
    pub node: NodeId,
    pub timer_name: &'static str,
    pub firing_count: u64,
    pub admitted_count: u64,
    pub window: VirtualDuration,
}

/// The limit that activity above the idle budget has exceeded.
#[derive(Clone, Copy)]
pub(crate) enum ActivityEnd {
    Timeout(VirtualDuration),
    EventCount(u64),
    /// The activity outlasted the timeout, and is absent from an engine that has made no edit.
    Control,
}

pub(crate) fn report_endless_activity(
    activity: &TimerActivity,
    time: VirtualTime,
    end: ActivityEnd,
) -> Box<Violation> {
    let TimerActivity {
        node,
        timer_name,
        firing_count,
        admitted_count,
        window,
    } = activity;
    let budget = format!("the contract's `idle_budget` admits {admitted_count}");
    let (length, reason) = match end {
        ActivityEnd::Timeout(timeout) => (format!("more than {timeout}"), budget),
        ActivityEnd::EventCount(event_count) => (format!("{event_count} events"), budget),
        ActivityEnd::Control => (
            "the settlement timeout".to_owned(),
            "it is no poll, because it does not do so on new clients".to_owned(),
        ),
    };
    let message = format!(
        "{node} was still active at {time}, after {length} without an edit or fault: its timer \
         `{timer_name}` sent or wrote {firing_count} times in {window}, and {reason}"
    );
    create_node_violation(*node, &Check::EndlessActivity.to_string(), message)
}

pub(crate) fn report_reconnect_loop(
    node: NodeId,
    period: Range<VirtualTime>,
    attempt_count: u64,
    min_pause: VirtualDuration,
) -> Box<Violation> {
    let message = format!(
        "{node} made {attempt_count} failed connection attempts from {} to {} without a backoff; \
         the contract's `idle_budget` requires a pause of {min_pause}",
        period.start, period.end
    );
    create_node_violation(node, "reconnect_loop", message)
}

pub(crate) fn report_connection_leak(
    node: NodeId,
    period: Range<VirtualTime>,
    connection_counts: Range<usize>,
) -> Box<Violation> {
    let message = format!(
        "{node} keeps opening connections without closing them: it had {} at {} and has {} at {}, \
         without an edit or fault",
        connection_counts.start, period.start, connection_counts.end, period.end
    );
    create_node_violation(node, "connection_leak", message)
}

fn create_node_violation(node: NodeId, kind: &str, message: String) -> Box<Violation> {
    let mut violation = Violation::new(Oracle::Settlement, kind, message);
    if let NodeId::Client(client) = node {
        violation.witness.clients = vec![client];
    }
    violation
}
