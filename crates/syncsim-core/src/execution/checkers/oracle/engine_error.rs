//! The `engine_error` oracle for returned errors, failed assertions and misuse of the context.
//! The runner reports panics, signals and exits.

use crate::id::NodeId;
use crate::result::{Oracle, Violation};
use crate::time::VirtualTime;

pub(crate) fn create_violation(
    node: NodeId,
    process_name: &str,
    time: VirtualTime,
    kind: &str,
    message: &str,
) -> Box<Violation> {
    let mut lines = message.lines().skip_while(|line| line.trim().is_empty());
    let summary = format!(
        "{process_name} at {time}: {}",
        lines.next().unwrap_or_default()
    );
    let mut violation = Violation::new(Oracle::EngineError, kind, summary);
    violation.details = lines.map(str::to_owned).collect();
    if let NodeId::Client(client) = node {
        violation.witness.clients = vec![client];
    }
    violation
}
