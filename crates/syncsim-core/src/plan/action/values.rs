//! Descriptions and simplifications of the values that several kinds of action have.

use crate::distribution::Distribution;
use crate::id::NodeId;
use crate::random::Probability;
use crate::time::{VirtualDuration, list_round_durations};

pub(super) fn describe_probability(probability: Probability) -> String {
    format!("with probability {}", probability.to_fraction())
}

pub(super) fn describe_node(node: NodeId) -> String {
    match node {
        NodeId::Backend => "the backend".to_owned(),
        NodeId::Client(client) => client.to_string(),
    }
}

pub(super) fn describe_service(name: &str) -> String {
    format!("the service {name}")
}

/// Counts occurrences from the step's time on: `next`, `2nd subsequent` and so on.
pub(super) fn format_ordinal(number: u64) -> String {
    let suffix = match (number % 100, number % 10) {
        _ if number == 1 => return "next".to_owned(),
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    };
    format!("{number}{suffix} subsequent")
}

/// Returns the round constants below the highest parameter of `latency`, then that one.
pub(super) fn list_constant_latencies(
    latency: &Distribution<VirtualDuration>,
) -> impl Iterator<Item = Distribution<VirtualDuration>> {
    let highest = latency.get_parameter_range().1;
    list_round_durations(VirtualDuration::from_millis(1), highest)
        .chain([highest])
        .map(Distribution::Constant)
}
