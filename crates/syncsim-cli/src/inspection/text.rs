//! The state of an execution for a terminal.

use std::collections::BTreeMap;

use serde_json::Value;
use syncsim_core::id::{EditId, ItemId, NodeId, NotebookId, StepId};
use syncsim_core::time::VirtualDuration;
use syncsim_core::trace::inspection::{ConnectionState, ProcessState, ProcessStatus};
use syncsim_report::explanation::NumberedSteps;
use syncsim_report::text::{
    escape_control_characters, format_quantity, format_timestamp, get_level_name,
};

use super::state::{Device, ExecutionState, Notebook, Process};
use crate::terminal::{BOLD, apply_style};

/// The first replica of each distinct state of a notebook, by its name.
type Replicas<'a> = BTreeMap<NotebookId, Vec<(String, &'a BTreeMap<ItemId, Value>)>>;

pub fn format_state(state: &ExecutionState, event_count: u64, steps: &NumberedSteps) -> String {
    let heading = format!(
        "After event {} of 0 to {}, at {}",
        state.event_index,
        event_count.saturating_sub(1),
        format_timestamp(state.time.0)
    );
    let mut sections = vec![apply_style(BOLD, heading)];
    let mut replicas = Replicas::new();
    for device in &state.devices {
        for process in &device.processes {
            let name = describe_process(device.state.node, process.state.name.as_deref());
            let mut lines = vec![describe_device(device)];
            lines.extend(list_edits(&process.state, steps));
            lines.extend(
                process
                    .state
                    .timers
                    .iter()
                    .map(|timer| format!("timer {}: in {}", timer.name, timer.remaining_time)),
            );
            lines.extend(process.state.connections.iter().map(describe_connection));
            lines.extend(list_replica(process, &name, &mut replicas));
            let status = describe_status(process.state.status);
            let title = format!("{name}: {status}");
            let mut section = apply_style(BOLD, escape_control_characters(&title));
            for line in lines {
                section += "\n  ";
                section += &escape_control_characters(&line);
            }
            sections.push(section);
        }
    }
    sections.join("\n\n")
}

fn describe_process(node: NodeId, name: Option<&str>) -> String {
    match name {
        Some(name) => format!("{node} [{name}]"),
        None => node.to_string(),
    }
}

fn describe_status(status: ProcessStatus) -> &'static str {
    match status {
        ProcessStatus::Running => "running",
        ProcessStatus::Blocked => "waiting for a blocking sync",
        ProcessStatus::Suspended => "suspended",
        ProcessStatus::Stopped => "stopped",
        ProcessStatus::Closed => "closed",
    }
}

fn describe_device(device: &Device) -> String {
    let state = &device.state;
    let link = if state.is_online { "online" } else { "offline" };
    let changes = if state.has_unsynced_changes {
        "with changes that were not synced"
    } else {
        "all synced"
    };
    let size = format_quantity(state.disk_bytes, "byte");
    format!("device: {link}; {size} on its disk, {changes}")
}

fn list_edits(process: &ProcessState, steps: &NumberedSteps) -> Vec<String> {
    let describe_edit = |id: EditId, status: &str| match steps.find_step(StepId(id.0)) {
        Some((_, step)) => format!("{id}, {status}: {}", steps.describe_step(step)),
        None => format!("{id}, {status}"),
    };
    let handled_edits = process.unacknowledged_edits.iter().map(|edit| {
        let status = match edit.acknowledgement {
            Some(level) => format!("acknowledged only as `{}`", get_level_name(level)),
            None => "not acknowledged".to_owned(),
        };
        describe_edit(edit.id, &status)
    });
    let waiting_edits = process.waiting_edits.iter();
    handled_edits
        .chain(waiting_edits.map(|&id| describe_edit(id, "not handled yet")))
        .collect()
}

fn describe_connection(connection: &ConnectionState) -> String {
    let peer = describe_process(connection.peer, connection.peer_process.as_deref());
    let status = if connection.is_broken {
        "broken"
    } else if connection.is_open {
        "open"
    } else {
        "opening"
    };
    let mut line = format!("connection {} with {peer}: {status}", connection.id.0);
    if connection.incoming_message_count > 0 {
        let count = connection.incoming_message_count.into();
        line += &format!(", {}", format_quantity(count, "incoming message"));
    }
    line
}

fn list_replica<'a>(process: &'a Process, name: &str, replicas: &mut Replicas<'a>) -> Vec<String> {
    let mut lines = Vec::from_iter(
        process
            .exposed_state
            .iter()
            .map(|state| format!("exposed state: {state}")),
    );
    for notebook in &process.notebooks {
        let title = describe_notebook(notebook);
        let earlier_replicas = replicas.entry(notebook.id).or_default();
        let equal_replica = earlier_replicas
            .iter()
            .find(|(_, items)| **items == notebook.items);
        if let Some((other_name, _)) = equal_replica.filter(|_| !notebook.items.is_empty()) {
            lines.push(format!("{title}, equal to those of {other_name}"));
            continue;
        }
        lines.push(title);
        let items = notebook.items.iter();
        lines.extend(items.map(|(id, item)| format!("  {id}: {item}")));
        earlier_replicas.push((name.to_owned(), &notebook.items));
    }
    lines.extend(
        process
            .read_error
            .iter()
            .map(|error| format!("cannot be read: {error}")),
    );
    lines
}

fn describe_notebook(notebook: &Notebook) -> String {
    let count = format_quantity(notebook.items.len() as u64, "item");
    match notebook.wait_time {
        VirtualDuration::ZERO => format!("{}: {count}", notebook.id),
        wait_time => format!("{} (its read waited {wait_time}): {count}", notebook.id),
    }
}
