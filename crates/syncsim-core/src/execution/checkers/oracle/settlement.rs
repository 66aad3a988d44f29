//! The `settlement` oracle: after the timeout the state is constant, messages come to an end, and
//! timers stay within the idle budget.

use std::collections::BTreeMap;
use std::ops::Range;

use super::difference::attach_difference;
use super::digest::ClientStates;
use crate::contract::Check;
use crate::id::{ClientId, NodeId};
use crate::index::ProcessIndex;
use crate::ledger::Ledger;
use crate::model::Model;
use crate::result::{Oracle, Violation};
use crate::time::{VirtualDuration, VirtualTime};

/// One kind for all limits, because shrinking changes which of them a loop reaches first.
const ENDLESS_MESSAGES: &str = "endless_messages";
const CONNECTION_LEAK: &str = "connection_leak";
const TIMER_LEAK: &str = "timer_leak";
/// For what no finite execution can tell from a design with a very high bound.
const DISABLING_ADVICE: &str = "add `endless_activity` to the contract's `disabled_checks`";

/// Checks that each process in `later` shows what it showed in `earlier`, at the timeout.
pub(crate) fn check_unchanged<M: Model>(
    model: &M,
    ledger: &Ledger,
    earlier: &ClientStates<M>,
    later: &ClientStates<M>,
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
                [
                    (&previous.state, "at the timeout"),
                    (&variant.state, "later"),
                ],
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

pub(crate) fn report_endless_restarts(client: ClientId, attempt_count: u64) -> Box<Violation> {
    let message = format!(
        "{client} keeps ending its own process without a fault: it was stopped at each of {attempt_count} attempts to read it"
    );
    let mut violation = Violation::new(Oracle::Settlement, "endless_restarts", message);
    violation.witness.clients.push(client);
    violation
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

pub(crate) fn report_growing_queue(
    client: ClientId,
    time: VirtualTime,
    byte_count: u64,
    activity: &str,
) -> Box<Violation> {
    let message = format!(
        "messages are sent faster than the link of {client} transmits them: at {time}, {byte_count} bytes are in its queue; {activity}"
    );
    create_node_violation(client.into(), ENDLESS_MESSAGES, message)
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
    /// It outlasted the timeout, and is absent from another client of the same notebooks.
    QuietPeer,
    /// It outlasted the timeout, and is a loop of more than requests and their responses.
    Loop,
    /// It outlasted the timeout and ended later, and its messages contain an edit.
    Resend,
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
    let late = || "the settlement timeout".to_owned();
    let (length, reason) = match end {
        ActivityEnd::Timeout(timeout) => (format!("more than {timeout}"), &*budget),
        ActivityEnd::EventCount(event_count) => (format!("{event_count} events"), &*budget),
        ActivityEnd::Control => (
            late(),
            "it is no poll, because it does not do so on new or restarted clients",
        ),
        ActivityEnd::QuietPeer => (
            late(),
            "it is no poll, because another client of its notebooks does not do so",
        ),
        ActivityEnd::Loop => (
            late(),
            "it is a loop that needs an edit, reaches other clients or makes the backend write",
        ),
        ActivityEnd::Resend => (late(), "it is no poll, because its messages repeat an edit"),
    };
    let advice = match admitted_count {
        0 => DISABLING_ADVICE,
        _ => "raise the contract's `idle_budget`",
    };
    let message = format!(
        "{node} was still active at {time}, after {length} without an edit or fault: its timer \
         `{timer_name}` sent or wrote {firing_count} times in {window}, and {reason}. If that is \
         intended, {advice}"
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

pub(crate) fn report_retry_loop(
    node: NodeId,
    period: Range<VirtualTime>,
    retry_count: u64,
    min_pause: VirtualDuration,
) -> Box<Violation> {
    let message = format!(
        "{node} retried {retry_count} error responses or portal pages from {} to {} without a \
         backoff; the contract's `idle_budget` requires a pause of {min_pause}",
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
         without an edit or fault. If that is a larger pool, {DISABLING_ADVICE}",
        connection_counts.start, period.start, connection_counts.end, period.end
    );
    create_node_violation(node, CONNECTION_LEAK, message)
}

pub(crate) fn report_abandoned_connections(
    node: NodeId,
    round_count: u32,
    connection_counts: Range<usize>,
) -> Box<Violation> {
    let message = format!(
        "{node} does not close the connections that have failed or timed out: it had {}, and {} after \
         {round_count} rounds of resets or delays on one client, and kept them for a day",
        connection_counts.start, connection_counts.end
    );
    create_node_violation(node, CONNECTION_LEAK, message)
}

pub(crate) fn report_edit_connections(
    node: NodeId,
    round_count: u32,
    connection_counts: Range<usize>,
) -> Box<Violation> {
    let message = format!(
        "{node} does not close the connections that edits cause: it had {}, and {} after \
         {round_count} rounds of updates on one client, and kept them for a day",
        connection_counts.start, connection_counts.end
    );
    create_node_violation(node, CONNECTION_LEAK, message)
}

pub(crate) fn report_edit_timers(
    node: NodeId,
    round_count: u32,
    timer_counts: Range<usize>,
) -> Box<Violation> {
    let message = format!(
        "{node} does not cancel the periodic timers that edits start: it had {}, and {} after \
         {round_count} rounds of updates on one client, and kept them for a day",
        timer_counts.start, timer_counts.end
    );
    create_node_violation(node, TIMER_LEAK, message)
}

pub(crate) fn report_stale_sends(
    node: NodeId,
    peer: NodeId,
    connection_count: usize,
) -> Box<Violation> {
    let message = format!(
        "{node} does not forget closed connections: it kept sending on {connection_count} to {peer} \
         for more than a day after their close"
    );
    create_node_violation(node, CONNECTION_LEAK, message)
}

/// `timer_names` has one entry for each pending timer of `node`.
pub(crate) fn report_timer_leak(
    node: NodeId,
    timer_counts: Range<usize>,
    timer_names: impl Iterator<Item = &'static str>,
) -> Box<Violation> {
    let mut name_counts = BTreeMap::<_, usize>::new();
    timer_names.for_each(|name| *name_counts.entry(name).or_default() += 1);
    let most_frequent = name_counts.into_iter().max_by_key(|entry| entry.1);
    let (name, name_count) = most_frequent.unwrap_or_default();
    let message = format!(
        "{node} does not cancel the timers of a closed connection: it had {} periodic timers, and {} \
         a day after several reconnections of one client; {name_count} are named `{name}`",
        timer_counts.start, timer_counts.end
    );
    create_node_violation(node, TIMER_LEAK, message)
}

pub(crate) fn report_storage_leak(
    node: NodeId,
    period: Range<VirtualTime>,
    byte_counts: Range<u64>,
) -> Box<Violation> {
    let message = format!(
        "the storage of {node} keeps growing without an edit or fault: it had {} bytes at {} and has {} \
         at {}. If it is compacted only at a larger size, {DISABLING_ADVICE}",
        byte_counts.start, period.start, byte_counts.end, period.end
    );
    create_node_violation(node, "storage_leak", message)
}

pub(crate) fn report_growing_messages(
    node: NodeId,
    time: VirtualTime,
    length: usize,
    max_length: u64,
) -> Box<Violation> {
    let message = format!(
        "messages keep growing: at {time}, one of {node} has {length} bytes, and all edits so far \
         explain at most {max_length}"
    );
    create_node_violation(node, ENDLESS_MESSAGES, message)
}

fn create_node_violation(node: NodeId, kind: &str, message: String) -> Box<Violation> {
    let mut violation = Violation::new(Oracle::Settlement, kind, message);
    if let NodeId::Client(client) = node {
        violation.witness.clients = vec![client];
    }
    violation
}
