//! The title and the ID of a problem.

use std::collections::BTreeSet;

use syncsim_core::result::{Oracle, Violation};
use xxhash_rust::xxh3::xxh3_64;

use crate::symptom::Symptom;

/// `step_kinds` are those that most of the problem's plans need.
pub fn create_title(violation: &Violation, step_kinds: &BTreeSet<String>) -> String {
    let symptom = Symptom::from(violation).remove_line_numbers();
    let title = match (describe_kind(&symptom.kind), symptom.oracle) {
        (Some(description), _) => description.to_owned(),
        (None, Oracle::EngineError) => format!("The engine fails: {}", symptom.kind),
        (None, oracle) => format!(
            "The {oracle} check fails: {}",
            symptom.kind.replace('_', " ")
        ),
    };
    let step_kinds = Vec::from_iter(step_kinds.iter().map(|kind| kind.replace('_', " ")));
    match step_kinds.is_empty() {
        true => title,
        false => format!("{title} (needs: {})", step_kinds.join(", ")),
    }
}

/// Returns 8 hexadecimal digits that depend on no line number, seed or count.
pub fn create_problem_id(violation: &Violation, step_kinds: &BTreeSet<String>) -> String {
    let Symptom { oracle, kind } = Symptom::from(violation).remove_line_numbers();
    let identity = format!(
        "{oracle}\n{kind}\n{}",
        Vec::from_iter(step_kinds.iter().cloned()).join("\n")
    );
    format!("{:08x}", xxh3_64(identity.as_bytes()) >> 32)
}

fn describe_kind(kind: &str) -> Option<&'static str> {
    Some(match kind {
        "connection_leak" => "Connections are never closed",
        "different_states" => "Clients do not converge",
        "duplicated_item" => "An item is listed twice",
        "duplicated_value" => "An edit takes effect twice",
        "endless_activity" => "The engine never becomes idle",
        "endless_messages" => "Messages multiply without end",
        "foreign_item" => "An item appears in another notebook",
        "impossible_acknowledgement" => "An edit is acknowledged before it can be safe",
        "interleaved_text" => "Concurrent runs of text interleave",
        "late_acknowledgement" => "An edit is acknowledged too late",
        "leaked_state" => "State outlives a crash without being stored",
        "revoked_item" => "A client shows data after it has lost access",
        "leaked_value" => "A client receives data that it may not see",
        "misordered_list" => "A list is in the wrong order",
        "misordered_text" => "Text is in the wrong order",
        "wrong_mark" => "Text has the wrong formatting",
        "wrong_undo" => "An undo has the wrong result",
        "missing_edit" => "An edit is lost",
        "new_client_differs" => "A new client gets another state",
        "own_edit_missing" => "A client does not show its own edit",
        "parent_cycle" => "Items form a cycle",
        "read_regressed" => "A client stops showing what it has shown",
        "reconnect_loop" => "A node reconnects without a backoff",
        "rejected_edit" => "A rejected edit takes effect",
        "restarted_client_differs" => "A client has another state after a restart",
        "resurrected_item" => "A deleted item comes back",
        "resurrected_value" => "Deleted content comes back",
        "state_changed" => "The state changes after it should have settled",
        "unacknowledged_edit" => "An edit is never acknowledged",
        "unfinished_start" => "A client never finishes starting",
        "unknown_item" => "An item appears that nobody created",
        "unknown_value" => "A value appears that nobody wrote",
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn title_and_id_survive_a_moved_line_and_no_other_change() {
        let step_kinds = BTreeSet::from(["client_crash".to_owned()]);
        let identify = |kind: &str, step_kinds| {
            let violation = Violation::new(Oracle::EngineError, kind, "");
            (
                create_title(&violation, step_kinds),
                create_problem_id(&violation, step_kinds),
            )
        };
        let original = identify("panic at src/log.rs:12", &step_kinds);
        assert_eq!(
            original.0,
            "The engine fails: panic at src/log.rs (needs: client crash)"
        );
        assert_eq!(original, identify("panic at src/log.rs:40", &step_kinds));
        assert_ne!(
            original.1,
            identify("panic at src/page.rs:12", &step_kinds).1
        );
        assert_ne!(
            original.1,
            identify("panic at src/log.rs:12", &BTreeSet::new()).1
        );
    }
}
