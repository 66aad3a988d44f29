//! Finds the processes of a runner in `/proc`.

use std::time::Duration;

use rustix::process::{Pid, getpid};
use syncsim_executor::Executor;
use syncsim_runner::ContainmentLevel::Full;

use crate::fixture::*;

fn wait_until<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    for _ in 0..12_000 {
        if let Some(value) = poll() {
            return value;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    panic!("the condition did not hold within a minute");
}

/// Returns the state and the parent of a process, from `/proc`.
fn read_process(process: Pid) -> Option<(char, Pid)> {
    let status = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let mut fields = status.rsplit_once(") ")?.1.split(' ');
    Some((
        fields.next()?.parse().ok()?,
        Pid::from_raw(fields.next()?.parse().ok()?)?,
    ))
}

pub fn list_children(parent: Pid) -> Vec<Pid> {
    let names = std::fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .map(|entry| entry.file_name());
    let processes = names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?));
    let is_child = |&process: &Pid| read_process(process).is_some_and(|(_, id)| id == parent);
    processes.filter(is_child).collect()
}

pub fn wait_for_exit(process: Pid) {
    wait_until(|| {
        read_process(process)
            .is_none_or(|(state, _)| state == 'Z')
            .then_some(())
    });
}

/// Returns the kernel's count of the CPU time of `process`, which has a resolution of 10 ms.
pub fn read_cpu_time(process: Pid) -> Duration {
    let status = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap();
    let fields = status.rsplit_once(") ").unwrap().1.split(' ');
    let tick_counts = fields.skip(11).take(2).map(|it| it.parse::<u64>().unwrap());
    Duration::from_millis(10 * tick_counts.sum::<u64>())
}

pub fn wait_for_cpu_time(process: Pid, cpu_time: Duration) {
    wait_until(|| (read_cpu_time(process) >= cpu_time).then_some(()));
}

pub fn wait_for_child(parent: Pid) -> Pid {
    wait_until(|| list_children(parent).pop())
}

/// Starts an executor, and returns it with its runner's ID.
pub fn start_identified_executor(options: &str) -> (Executor, Pid) {
    // The file distinguishes this runner from those of other tests in this process.
    let marker = format!("marker-{:?}", std::thread::current().id());
    let build = create_build(options);
    let content = syncsim_executor::BuildContent {
        runner: std::fs::read(RUNNER_PATH).unwrap(),
        options: build.get_options().clone(),
        files: [(marker.clone(), Vec::new())].into(),
        ..Default::default()
    };
    let executor =
        Executor::start(&syncsim_executor::Build::new(content).unwrap(), Some(Full)).unwrap();
    let has_marker = |process: &Pid| {
        let executable = std::fs::read_link(format!("/proc/{process}/exe"));
        executable.is_ok_and(|path| path.with_file_name("files").join(&marker).exists())
    };
    (
        executor,
        list_children(getpid())
            .into_iter()
            .find(has_marker)
            .unwrap(),
    )
}
