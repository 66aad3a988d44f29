//! Processes of synthetic workers, and the confirmations that they report.

use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::time::sleep;

use crate::child::ChildProcess;
use crate::cluster::Cluster;
use crate::statistics::describe_durations;
use crate::synthetic_backend::MachineProfile;

/// Each worker has an open file for each store node.
const MAX_PROCESS_WORKER_COUNT: u64 = 2000;

struct Confirmation {
    time: Instant,
    result_count: u64,
    latency: Duration,
}

fn parse_confirmation(line: &str) -> Option<Confirmation> {
    let (result_count, latency_micros) = line.split_once(' ')?;
    Some(Confirmation {
        time: Instant::now(),
        result_count: result_count.parse().ok()?,
        latency: Duration::from_micros(latency_micros.parse().ok()?),
    })
}

fn send_command(processes: &[ChildProcess], command: &str) -> Result<()> {
    for process in processes {
        writeln!(process.0.stdin.as_ref().context("no input")?, "{command}")?;
    }
    Ok(())
}

pub struct Fleet {
    processes: Vec<ChildProcess>,
    confirmations: Arc<Mutex<Vec<Confirmation>>>,
}

impl Fleet {
    /// Returns once the leader has heard from every worker.
    pub async fn start(
        cluster: &Cluster,
        worker_count: u64,
        execution_time: Duration,
    ) -> Result<Self> {
        let profile = MachineProfile {
            execution_time,
            ..MachineProfile::default()
        };
        Self::start_machines(cluster, &[(worker_count, profile)]).await
    }

    /// Like [`Self::start`], with the given number of machines of each profile.
    pub async fn start_machines(
        cluster: &Cluster,
        machines: &[(u64, MachineProfile)],
    ) -> Result<Self> {
        let mut fleet = Self {
            processes: Vec::new(),
            confirmations: Arc::default(),
        };
        for &(worker_count, profile) in machines {
            for started_count in (0..worker_count).step_by(MAX_PROCESS_WORKER_COUNT as usize) {
                let count = (worker_count - started_count).min(MAX_PROCESS_WORKER_COUNT);
                fleet.start_process(cluster, count, profile)?;
            }
        }
        let worker_count = machines.iter().map(|&(count, _)| count).sum();
        while cluster.client.get_farm_status().await?.fleet.worker_count < worker_count {
            sleep(Duration::from_millis(100)).await;
        }
        Ok(fleet)
    }

    fn start_process(
        &mut self,
        cluster: &Cluster,
        worker_count: u64,
        profile: MachineProfile,
    ) -> Result<()> {
        let arguments = [
            "workers".into(),
            cluster.directory.get_worker_config_path().into_os_string(),
            worker_count.to_string().into(),
        ];
        let options = profile.list_arguments().map(Into::into);
        let mut process = ChildProcess::start(arguments.into_iter().chain(options))?;
        let output = BufReader::new(process.0.stdout.take().context("no output")?);
        let confirmations = self.confirmations.clone();
        std::thread::spawn(move || {
            for line in output.lines().map_while(Result::ok) {
                confirmations
                    .lock()
                    .unwrap()
                    .extend(parse_confirmation(&line));
            }
        });
        self.processes.push(process);
        Ok(())
    }

    pub fn drop_connections(&self) -> Result<()> {
        send_command(&self.processes, "reconnect")
    }

    /// Kills every worker, and starts as many on new machines.
    pub fn replace_workers(&self) -> Result<()> {
        send_command(&self.processes, "replace")
    }

    /// Replaces a random worker of a random process. With a `notice`, it drains first.
    pub fn preempt_worker(&self, notice: Option<Duration>) -> Result<()> {
        let index = fastrand::usize(..self.processes.len());
        let command = format!("preempt {}", notice.unwrap_or_default().as_micros());
        send_command(&self.processes[index..=index], &command)
    }

    /// Kills the workers, and returns the number of confirmed results.
    pub fn stop(mut self) -> u64 {
        self.processes.clear();
        let confirmations = self.confirmations.lock().unwrap();
        confirmations
            .iter()
            .map(|confirmation| confirmation.result_count)
            .sum()
    }

    /// Returns the time from `start` to the first confirmation of a request that was sent after it.
    pub async fn wait_for_confirmation(&self, start: Instant) -> Duration {
        // A line takes a moment to get here, so its request may be older than it seems.
        let earliest_send_time = start + Duration::from_millis(50);
        loop {
            sleep(Duration::from_millis(100)).await;
            let confirmations = self.confirmations.lock().unwrap();
            let recent = confirmations
                .iter()
                .rev()
                .take_while(|confirmation| confirmation.time > start);
            if let Some(first) = recent
                .filter(|confirmation| {
                    confirmation.time - confirmation.latency > earliest_send_time
                })
                .last()
            {
                return first.time - start;
            }
        }
    }

    pub fn print_period(&self, label: &str, period: Range<Instant>) {
        let confirmations = self.confirmations.lock().unwrap();
        let in_period = || {
            confirmations
                .iter()
                .filter(|confirmation| period.contains(&confirmation.time))
        };
        let seconds = (period.end - period.start).as_secs_f64();
        let result_rate = in_period()
            .map(|confirmation| confirmation.result_count)
            .sum::<u64>() as f64
            / seconds;
        let request_rate = in_period().count() as f64 / seconds;
        let latency = describe_durations(
            in_period()
                .map(|confirmation| confirmation.latency)
                .collect(),
        );
        println!(
            "{label} ({seconds:.1} s): {result_rate:.0} results/s in {request_rate:.0} \
             requests/s, commit {latency}"
        );
    }

    /// Runs `work`, and prints the rate and latency of saving meanwhile.
    pub async fn measure_during<T>(&self, label: &str, work: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let output = work.await;
        self.print_period(label, start..Instant::now());
        output
    }
}
