//! Finds the processes that a runner or an engine's command has started.
//!
//! Many kernels have no list of a process's children. But a confined runner leads a session that none of its
//! descendants can leave, so only the members of that session are read. Without `/proc`, none is found.

use libc::pid_t;

fn list_session_processes(session_id: pid_t) -> impl Iterator<Item = pid_t> {
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let process_ids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    // SAFETY: the call takes no pointer.
    process_ids.filter(move |&id| unsafe { libc::getsid(id) } == session_id)
}

fn read_parent_id(process_id: pid_t) -> Option<pid_t> {
    let bytes = std::fs::read(format!("/proc/{process_id}/stat")).ok()?;
    // The command name may contain any character. The state and the parent follow it.
    let text = String::from_utf8_lossy(&bytes);
    text.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()
}

/// Returns `root_ids`, which must be in the caller's session, and their descendants. Each precedes its children.
pub fn list_process_trees(root_ids: impl IntoIterator<Item = pid_t>) -> Vec<pid_t> {
    let mut process_ids = Vec::from_iter(root_ids);
    if process_ids.is_empty() {
        return process_ids;
    }
    // SAFETY: the call takes no pointer.
    let members = list_session_processes(unsafe { libc::getsid(0) });
    let mut others = Vec::from_iter(members.filter_map(|id| Some((id, read_parent_id(id)?))));
    let mut index = 0;
    while let Some(&parent_id) = process_ids.get(index) {
        let children = others.extract_if(.., |(_, other_parent_id)| *other_parent_id == parent_id);
        process_ids.extend(children.map(|(id, _)| id));
        index += 1;
    }
    process_ids
}

/// Kills every process of the session that `leader_id` leads, except for that leader and `spared_ids`.
/// Returns their IDs. The leader must not have been reaped, so that its ID is still its own.
pub(super) fn kill_session_members(leader_id: pid_t, spared_ids: &[pid_t]) -> Vec<pid_t> {
    let mut killed_ids = Vec::new();
    // A member may fork between a scan and its signal.
    loop {
        let previous_count = killed_ids.len();
        for id in list_session_processes(leader_id) {
            if id != leader_id && !spared_ids.contains(&id) && !killed_ids.contains(&id) {
                // SAFETY: the call takes no pointer.
                unsafe { libc::kill(id, libc::SIGKILL) };
                killed_ids.push(id);
            }
        }
        if killed_ids.len() == previous_count {
            return killed_ids;
        }
    }
}

/// Returns the highest peak of resident memory among the descendants that this process, or one of
/// those descendants, has reaped.
pub fn read_reaped_peak_bytes() -> u64 {
    // SAFETY: all zeros is a valid `rusage`, and the pointer is valid for writes.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage);
        usage
    };
    usage.ru_maxrss as u64 * super::platform::MAX_RSS_UNIT_BYTES
}
