//! The resource usage of another process, from `/proc`.

#[derive(Debug, PartialEq, Eq)]
pub struct Usage {
    /// True if the main thread waits for something other than a core or a disk.
    pub is_sleeping: bool,
    /// The user and system time of all threads.
    pub cpu_ticks: u64,
    pub resident_bytes: u64,
}

/// Returns `None` if the process is gone or the platform has no `/proc`.
pub fn read_usage(process_id: u32) -> Option<Usage> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    parse_usage(&text, rustix::param::page_size() as u64)
}

/// Returns the process that a chain of shells, each with one child, ends in.
pub fn find_innermost_process(mut process_id: u32) -> u32 {
    let find_child = |id: u32| {
        let children = std::fs::read_to_string(format!("/proc/{id}/task/{id}/children")).ok()?;
        let name = std::fs::read_to_string(format!("/proc/{id}/comm")).ok()?;
        name.ends_with("sh\n")
            .then(|| children.trim().parse().ok())?
    };
    while let Some(child_id) = find_child(process_id) {
        process_id = child_id;
    }
    process_id
}

fn parse_usage(text: &str, page_bytes: u64) -> Option<Usage> {
    // The command name, which is field 2 in proc_pid_stat(5), may contain any character.
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    Some(Usage {
        is_sleeping: fields.first() == Some(&"S"),
        cpu_ticks: parse_field(14)? + parse_field(15)?,
        resident_bytes: parse_field(24)? * page_bytes,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_a_command_name_with_parentheses() {
        let text = "7 (a) R (b) S 1 7 7 0 -1 4194304 90 0 0 0 30 12 0 0 20 0 1 0 500 8192 3 0";
        let expected = Usage {
            is_sleeping: true,
            cpu_ticks: 42,
            resident_bytes: 3 * 4096,
        };
        assert_eq!(parse_usage(text, 4096), Some(expected));
        assert_eq!(parse_usage("7 (a) S 1", 4096), None);
    }
}
