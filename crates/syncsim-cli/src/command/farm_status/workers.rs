//! `farm status --workers`: what each worker runs.
//!
//! The leader shows a team only its own tasks, so a farm's directory asks with each team's certificate.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use serde::Serialize;
use syncsim_core::id::Seed;
use syncsim_farm::client::{ClientError, FarmClient};
use syncsim_farm::id::WorkerId;
use syncsim_farm::message::{RunningTask, WorkerStatus};
use syncsim_report::text::{
    escape_control_characters, format_count, format_quantity, format_seconds,
};

use super::queues::create_team_client;

#[derive(Serialize)]
pub(super) struct WorkerReport {
    id: WorkerId,
    machine: String,
    job_count: u32,
    /// With the jobs of teams whose tasks are not shown.
    busy_job_count: u32,
    is_preparing_build: bool,
    /// `None` if the worker's release does not report them.
    tasks: Option<Vec<TaskReport>>,
}

#[derive(Serialize)]
struct TaskReport {
    /// `None` for a plan that a client has the farm execute.
    campaign_id: Option<String>,
    purpose: &'static str,
    seed: Option<Seed>,
    seconds: f64,
}

fn convert_tasks(tasks: Vec<RunningTask>) -> impl Iterator<Item = TaskReport> {
    tasks.into_iter().map(|task| TaskReport {
        campaign_id: task.campaign.map(|campaign| campaign.to_string()),
        purpose: task.purpose.get_name(),
        seed: task.seed,
        seconds: (task.seconds * 1e3).round() / 1e3,
    })
}

impl From<WorkerStatus> for WorkerReport {
    fn from(status: WorkerStatus) -> Self {
        Self {
            id: status.id,
            machine: status.machine,
            job_count: status.job_count,
            busy_job_count: status.busy_job_count,
            is_preparing_build: status.is_preparing_build,
            tasks: status.tasks.map(|tasks| convert_tasks(tasks).collect()),
        }
    }
}

/// Lists the workers by machine, with the tasks of the team of `client` and of `other_config_paths`.
pub(super) async fn list_workers(
    client: &FarmClient,
    other_config_paths: &[PathBuf],
    retry_timeout: Duration,
) -> Result<Vec<WorkerReport>, ClientError> {
    let statuses = client.list_workers().await?.into_iter();
    let mut workers =
        BTreeMap::from_iter(statuses.map(|status| (status.id, WorkerReport::from(status))));
    // One team at a time, because each answer lists the whole fleet.
    for path in other_config_paths {
        let Some(client) = create_team_client(path, retry_timeout) else {
            continue;
        };
        for status in client.list_workers().await? {
            if let Some(tasks) = workers
                .get_mut(&status.id)
                .and_then(|worker| worker.tasks.as_mut())
            {
                tasks.extend(convert_tasks(status.tasks.unwrap_or_default()));
            }
        }
    }
    let mut workers = Vec::from_iter(workers.into_values());
    workers.sort_by(|left, right| left.machine.cmp(&right.machine));
    Ok(workers)
}

/// Returns a line for the worker, and one for each of its tasks.
pub(super) fn format_worker(worker: &WorkerReport) -> Vec<String> {
    let mut heading = format!(
        "  {} (worker {}): {} of {} busy",
        escape_control_characters(&worker.machine),
        worker.id,
        format_count(worker.busy_job_count.into()),
        format_quantity(worker.job_count.into(), "job"),
    );
    if worker.is_preparing_build {
        heading += ", preparing a build";
    }
    if worker.tasks.is_none() {
        heading += "; its release does not report tasks";
    }
    let format_task = |task: &TaskReport| {
        let work = match (&task.campaign_id, task.seed) {
            (Some(campaign), Some(seed)) => {
                format!("campaign {campaign}: {} of seed {seed}", task.purpose)
            }
            (Some(campaign), None) => format!("campaign {campaign}: {}", task.purpose),
            (None, _) => "a client's plan".to_owned(),
        };
        format!("    {work}, for {}", format_seconds(task.seconds))
    };
    let tasks = worker.tasks.iter().flatten().map(format_task);
    [heading].into_iter().chain(tasks).collect()
}
