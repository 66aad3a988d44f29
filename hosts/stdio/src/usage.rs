//! The resource usage of another process, from `/proc`.

#[derive(Debug, PartialEq, Eq)]
pub struct Usage {
    /// True if the main thread waits for something other than a core or a disk, or has ended.
    pub is_sleeping: bool,
    /// The user and system time of all threads.
    pub cpu_ticks: u64,
}

impl Usage {
    pub fn add_process(self, other: Self) -> Self {
        Self {
            is_sleeping: self.is_sleeping && other.is_sleeping,
            cpu_ticks: self.cpu_ticks + other.cpu_ticks,
        }
    }
}

/// Returns `None` if the process is gone or the platform has no `/proc`.
pub fn read_usage(process_id: i32) -> Option<Usage> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    parse_usage(&text)
}

/// Returns the first of `process_ids` that is no shell, or else the last one.
pub fn find_engine_process(process_ids: &[i32]) -> Option<i32> {
    let is_shell = |id: &&i32| {
        std::fs::read_to_string(format!("/proc/{id}/comm")).is_ok_and(|name| name.ends_with("sh\n"))
    };
    let engine_id = process_ids.iter().find(|id| !is_shell(id));
    engine_id.or(process_ids.last()).copied()
}

/// Returns the path by which a process was started, which may be in a virtual environment, and its executable.
pub fn list_program_paths(process_id: i32) -> impl Iterator<Item = String> {
    let arguments = std::fs::read_to_string(format!("/proc/{process_id}/cmdline")).ok();
    let first_argument = arguments.and_then(|text| Some(text.split_once('\0')?.0.to_owned()));
    let executable = std::fs::read_link(format!("/proc/{process_id}/exe")).ok();
    let executable = executable.and_then(|path| path.into_os_string().into_string().ok());
    first_argument.into_iter().chain(executable)
}

fn parse_usage(text: &str) -> Option<Usage> {
    // The command name, which is field 2 in proc_pid_stat(5), may contain any character.
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    Some(Usage {
        is_sleeping: matches!(fields.first(), Some(&"S" | &"Z")),
        cpu_ticks: parse_field(14)? + parse_field(15)?,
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
        };
        assert_eq!(parse_usage(text), Some(expected));
        assert_eq!(parse_usage("7 (a) S 1"), None);
    }
}
