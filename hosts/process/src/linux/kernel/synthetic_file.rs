//! The files of `/etc`, `/proc` and `/sys` that describe the simulated machine.

use std::fmt::Write;

use super::address::get_service_address;
use super::clock::Clock;
use super::process::{USER_ID, Zombie};
use super::state::{Kernel, MEMORY_BYTES};
use super::thread::PROCESSOR_COUNT;
use super::timer::NANOS_PER_SECOND;
use crate::linux::machine::address_space::STACK_AREA;
use crate::linux::machine::platform::PAGE_BYTES;
use crate::linux::machine::region::Backing;

/// Resolves to the main service in every execution.
pub const BACKEND_HOST_NAME: &str = "backend";
pub const HOME_DIRECTORY: &str = "/home/user";
/// The resident size that every process reports.
pub const RESIDENT_BYTES: u64 = 32 << 20;

/// A path in the directory of a process or of a thread.
pub struct TaskPath<'a> {
    pub process_id: u32,
    /// It equals `process_id` for the main thread, which may have ended.
    pub thread_id: u32,
    /// The path within that directory, which is empty for the directory itself.
    pub name: &'a str,
}

/// Returns `/proc/ID/stat`. `start_time` is in nanoseconds.
fn format_task_stat(
    id: u32,
    state: char,
    parent_id: u32,
    thread_count: usize,
    start_time: u64,
) -> String {
    let [before, after] = [15, 28].map(|count| " 0".repeat(count));
    let start_ticks = start_time / (NANOS_PER_SECOND / 100);
    let page_count = RESIDENT_BYTES / PAGE_BYTES;
    format!(
        "{id} (guest) {state} {parent_id}{before} {thread_count} 0 {start_ticks} {RESIDENT_BYTES} {page_count}{after}\n"
    )
}

/// Splits `path` after its first component.
fn split_first_name(path: &str) -> (&str, &str) {
    path.split_once('/').unwrap_or((path, ""))
}

impl Kernel {
    /// Returns the content of `path` for the process `process_id`, if it is such a file.
    pub fn generate_file(&self, process_id: u32, path: &str) -> Option<String> {
        if let Some(task_path) = self.parse_task_path(process_id, path) {
            return self.generate_task_file(&task_path);
        } else if let Some((owner, "stat")) = path.strip_prefix("/proc/").map(split_first_name)
            && let Some((id, zombie)) = self.find_zombie(owner)
        {
            let parent_id = zombie.parent_id;
            return Some(format_task_stat(id, 'Z', parent_id, 1, zombie.start_time));
        }
        let memory_kibibytes = MEMORY_BYTES >> 10;
        let list_processors =
            |line: fn(u64) -> String| String::from_iter((0..PROCESSOR_COUNT).map(line));
        Some(match path {
            "/etc/hosts" => self.generate_hosts(),
            "/etc/hostname" => format!("{}\n", self.settings.host_name),
            "/etc/nsswitch.conf" => "passwd: files\ngroup: files\nhosts: files\n".into(),
            "/etc/resolv.conf" => "nameserver 127.0.0.1\n".into(),
            "/etc/passwd" => format!(
                "root:x:0:0:root:/root:/bin/sh\nuser:x:{USER_ID}:{USER_ID}::{HOME_DIRECTORY}:/bin/sh\n"
            ),
            "/etc/group" => format!("root:x:0:\nuser:x:{USER_ID}:\n"),
            "/proc/meminfo" => (["MemTotal", "MemFree", "MemAvailable"].iter())
                .map(|name| format!("{name}: {memory_kibibytes} kB\n"))
                .collect(),
            "/proc/cpuinfo" => list_processors(|index| {
                format!("processor\t: {index}\nmodel name\t: x86-64-v3\ncpu MHz\t\t: 1000.000\n\n")
            }),
            "/proc/stat" => {
                let lines = list_processors(|index| format!("cpu{index} 0 0 0 0 0 0 0 0 0 0\n"));
                let boot_time = self.read_clock(Clock::Realtime).saturating_sub(self.now);
                let boot_seconds = boot_time / NANOS_PER_SECOND;
                format!("cpu  0 0 0 0 0 0 0 0 0 0\n{lines}btime {boot_seconds}\n")
            }
            "/proc/loadavg" => format!("0.00 0.00 0.00 1/1 {process_id}\n"),
            "/proc/sys/kernel/random/boot_id" => {
                let digits = format!("{:032x}", self.boot.id);
                let groups = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]);
                groups.join("-") + "\n"
            }
            "/proc/sys/net/core/somaxconn" => "4096\n".into(),
            "/proc/sys/vm/overcommit_memory" => "1\n".into(),
            "/sys/devices/system/cpu/online"
            | "/sys/devices/system/cpu/possible"
            | "/sys/devices/system/cpu/present" => format!("0-{}\n", PROCESSOR_COUNT - 1),
            _ => return None,
        })
    }

    /// Parses `/proc/ID/...` and `/proc/ID/task/ID/...` for the process `process_id`. Returns `None` for
    /// another path, or if the first ID is that of no live process or thread.
    pub fn parse_task_path<'a>(&self, process_id: u32, path: &'a str) -> Option<TaskPath<'a>> {
        let (owner, mut name) = split_first_name(path.strip_prefix("/proc/")?);
        let mut thread_id = match owner {
            "self" => process_id,
            _ => owner.parse().ok()?,
        };
        let process_id = match self.threads.get(&thread_id) {
            Some(thread) => thread.process_id,
            None => self
                .processes
                .contains_key(&thread_id)
                .then_some(thread_id)?,
        };
        if let Some((task, task_name)) = name.strip_prefix("task/").map(split_first_name)
            && let Some(id) = self
                .list_thread_ids(process_id)
                .find(|id| id.to_string() == task)
        {
            (thread_id, name) = (id, task_name);
        }
        Some(TaskPath {
            process_id,
            thread_id,
            name,
        })
    }

    pub fn list_thread_ids(&self, process_id: u32) -> impl Iterator<Item = u32> {
        self.threads
            .iter()
            .filter(move |(_, thread)| thread.process_id == process_id)
            .map(|(&id, _)| id)
    }

    /// Returns the process with that directory in `/proc` if it has ended, and its parent has not waited for it.
    pub fn find_zombie(&self, name: &str) -> Option<(u32, &Zombie)> {
        let id = name.parse().ok()?;
        Some((id, self.zombies.get(&id)?))
    }

    fn generate_task_file(&self, path: &TaskPath<'_>) -> Option<String> {
        let TaskPath {
            process_id,
            thread_id,
            name,
        } = *path;
        let page_count = RESIDENT_BYTES / PAGE_BYTES;
        Some(match name {
            "maps" => self.generate_maps(process_id),
            "statm" => format!("{page_count} {page_count} 0 0 0 0 0\n"),
            "stat" => {
                let process = &self.processes[&process_id];
                // libdispatch starts further workers unless enough of its own are running.
                let state = match self.threads.get(&thread_id) {
                    Some(thread) if thread.is_blocked => 'S',
                    Some(_) => 'R',
                    None => 'Z',
                };
                let thread_count = self.list_thread_ids(process_id).count();
                format_task_stat(
                    thread_id,
                    state,
                    process.parent_id,
                    thread_count,
                    process.start_time,
                )
            }
            "status" => format!("Pid:\t{thread_id}\nVmRSS:\t{} kB\n", RESIDENT_BYTES >> 10),
            _ => return None,
        })
    }

    fn generate_hosts(&self) -> String {
        let settings = &self.settings;
        let main_address = get_service_address(0);
        let services = (settings.service_names.iter().enumerate())
            .filter(|(_, name)| !name.is_empty())
            .map(|(index, name)| (get_service_address(index), name.as_str()));
        let aliases = settings
            .host_names
            .iter()
            .map(String::as_str)
            .chain([BACKEND_HOST_NAME]);
        let own_entry = (settings.address, settings.host_name.as_str());
        let mut text = String::from("127.0.0.1 localhost\n");
        let mut names = Vec::new();
        for (address, name) in services
            .chain(aliases.map(|name| (main_address, name)))
            .chain([own_entry])
        {
            if !names.contains(&name) {
                names.push(name);
                writeln!(text, "{address} {name}").expect("a string can be written");
            }
        }
        text
    }

    fn generate_maps(&self, process_id: u32) -> String {
        let regions = self.processes[&process_id].memory.get_regions();
        let lines = regions.list_regions().map(|region| {
            let permissions: String = [
                (libc::PROT_READ, 'r'),
                (libc::PROT_WRITE, 'w'),
                (libc::PROT_EXEC, 'x'),
            ]
            .iter()
            .map(|&(bit, letter)| {
                if region.protection & bit != 0 {
                    letter
                } else {
                    '-'
                }
            })
            .collect();
            let (sharing, name) = match &region.backing {
                Backing::Image(file) => ('p', file.path.as_str()),
                Backing::Shared(_) => ('s', ""),
                Backing::Anonymous if region.range.end == STACK_AREA.end => ('p', "[stack]"),
                Backing::Anonymous | Backing::Private(_) => ('p', ""),
            };
            let offset = if name.starts_with('/') {
                region.offset
            } else {
                0
            };
            let std::ops::Range { start, end } = region.range;
            format!("{start:08x}-{end:08x} {permissions}{sharing} {offset:08x} 00:00 0 {name}\n")
        });
        lines.collect()
    }
}
