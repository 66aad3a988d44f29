//! Reads a campaign's timed events from the farm, for `timeline` in `summary.json` and for `costs.jsonl`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use serde::Serialize;
use syncsim_farm::client::FarmClient;
use syncsim_farm::message::CampaignStatus;
use syncsim_task::{DispatchOptions, TaskEnd, TaskPurpose};
use syncsim_timeline::{
    CampaignTotals, Purpose, SeedCost, TaskEvent, TaskStatus, Timeline, TimelineBuilder,
};

use super::directory::OutputDirectory;
use super::file::AtomicFile;
use super::paths::COSTS_FILE_NAME;
use crate::campaign::get_elapsed_seconds;
use crate::error::CliResult;

const COST_LINE_VERSION: u32 = 1;

#[derive(Serialize)]
struct CostLine {
    #[serde(flatten)]
    cost: SeedCost,
    version: u32,
}

/// Some tasks of the command as one, because a gate may have millions.
struct TaskSpan {
    start: Instant,
    end: Instant,
    cpu_micros: u64,
}

/// What this command has done for the campaign, on its own cores or through task queues.
#[derive(Clone, Default)]
pub struct ClientTasks(Arc<Mutex<BTreeMap<(Purpose, TaskStatus), TaskSpan>>>);

impl ClientTasks {
    /// Returns options whose tasks are recorded here.
    pub fn record_tasks(&self, options: DispatchOptions) -> DispatchOptions {
        let tasks = self.clone();
        let add_event = move |event: &syncsim_task::TaskEvent| {
            let purpose = match event.purpose {
                // Of a campaign's shrinks, the client runs only those of the gate.
                TaskPurpose::Shrink | TaskPurpose::Gate | TaskPurpose::MaskedSearch => {
                    Purpose::Gate
                }
                TaskPurpose::Baseline => Purpose::Baseline,
                TaskPurpose::Coverage => Purpose::Coverage,
                TaskPurpose::Analysis => Purpose::Analysis,
            };
            let status = match event.end {
                TaskEnd::Completed => TaskStatus::Completed,
                TaskEnd::Failed => TaskStatus::Failed,
                TaskEnd::Canceled => TaskStatus::Canceled,
            };
            let span = TaskSpan {
                start: event.start_time,
                end: event.start_time + event.duration,
                cpu_micros: event.cpu_micros,
            };
            tasks.add_span(purpose, status, span);
        };
        DispatchOptions {
            event_sink: Some(Arc::new(add_event)),
            ..options
        }
    }

    /// Records that this command has been working for `purpose` from `start` until now.
    pub fn add_phase(&self, purpose: Purpose, start: Instant) {
        let span = TaskSpan {
            start,
            end: Instant::now(),
            cpu_micros: 0,
        };
        self.add_span(purpose, TaskStatus::Completed, span);
    }

    fn add_span(&self, purpose: Purpose, status: TaskStatus, span: TaskSpan) {
        self.lock_spans()
            .entry((purpose, status))
            .and_modify(|total| {
                total.start = total.start.min(span.start);
                total.end = total.end.max(span.end);
                total.cpu_micros = total.cpu_micros.saturating_add(span.cpu_micros);
            })
            .or_insert(span);
    }

    fn lock_spans(&self) -> MutexGuard<'_, BTreeMap<(Purpose, TaskStatus), TaskSpan>> {
        self.0.lock().expect("no holder panics")
    }
}

pub struct CampaignEvents {
    client_tasks: ClientTasks,
    builder: TimelineBuilder,
    /// It stands for the campaign's end on the farm, so a later export has no gap before its own phases.
    export_start: Instant,
}

impl CampaignEvents {
    /// Returns what has arrived by `deadline`. The results do not depend on the events, so no error ends the export.
    pub async fn download(
        client: &FarmClient,
        status: &CampaignStatus,
        client_tasks: ClientTasks,
        export_start: Instant,
        deadline: Option<Instant>,
    ) -> Self {
        let mut builder = TimelineBuilder::new(CampaignTotals {
            submitted_at_unix_millis: status.overview.submitted_at_unix_millis,
            duration_seconds: get_elapsed_seconds(status),
            first_seed: status.spec.seeds.first,
            seed_count: status.spec.seeds.count,
            result_count: status.overview.counts.result_count,
            execution_cpu_seconds: status.execution_cpu_seconds,
        });
        let read = client.read_timeline(status.overview.id, &mut builder);
        match deadline {
            Some(deadline) => _ = tokio::time::timeout_at(deadline.into(), read).await,
            None => _ = read.await,
        }
        Self {
            client_tasks,
            builder,
            export_start,
        }
    }

    pub fn add_phase(&self, purpose: Purpose, start: Instant) {
        self.client_tasks.add_phase(purpose, start);
    }

    /// Returns the timeline, and `costs.jsonl` for the caller to commit.
    pub fn write_costs(
        mut self,
        directory: &OutputDirectory,
    ) -> CliResult<(Option<Timeline>, AtomicFile)> {
        for (&(purpose, status), span) in self.client_tasks.lock_spans().iter() {
            // One of the two differences saturates at zero.
            let [later, earlier] = [
                span.start - self.export_start,
                self.export_start - span.start,
            ];
            self.builder.add_client_task(TaskEvent {
                purpose,
                status,
                slot_index: 0,
                seed: None,
                start_micros: later.as_micros() as i64 - earlier.as_micros() as i64,
                duration_micros: (span.end - span.start).as_micros() as u64,
                cpu_micros: Some(span.cpu_micros),
                cpu_parts: Vec::new(),
                disk_micros: 0,
                executions: Vec::new(),
            });
        }
        let timeline = self.builder.create_timeline();
        let mut file = AtomicFile::create(&directory.path.join(COSTS_FILE_NAME))?;
        for cost in self.builder.list_costs() {
            let version = COST_LINE_VERSION;
            file.write_json_line(&CostLine { cost, version })?;
        }
        Ok((timeline, file))
    }
}
