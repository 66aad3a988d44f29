//! The worker's Prometheus metrics.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use syncsim_farm::http::TlsContext;
use syncsim_farm::record::RecordBatch;
use syncsim_runner::Attempt;

use crate::backend::{ExchangeEvent, JobOutput, TaskOutcome};

#[derive(Clone, Default)]
pub(super) struct WorkerMetrics {
    executions: Counter,
    execution_cpu_seconds: Counter<f64, AtomicU64>,
    failed_attempts: Counter,
    shrinks: Counter,
    gate_tasks: Counter,
    queue_tasks: Counter,
    confirmed_records: Counter,
    failed_exchanges: Counter,
    leases: Gauge,
    idle_jobs: Gauge,
    pub peer_download_bytes: Counter,
    pub store_download_bytes: Counter,
    pub corrupt_cached_builds: Counter,
    pub rejected_builds: Counter,
}

impl WorkerMetrics {
    pub fn record_job(&self, output: &JobOutput) {
        for (_, outcome) in &output.outcomes {
            let counter = match outcome {
                TaskOutcome::Attempt(Attempt::Completed(report))
                | TaskOutcome::SharedExecution(report) => {
                    self.execution_cpu_seconds
                        .inc_by(report.cpu_micros as f64 / 1e6);
                    &self.executions
                }
                TaskOutcome::Attempt(Attempt::Failed(_)) => &self.failed_attempts,
                TaskOutcome::Shrink(_) => &self.shrinks,
                TaskOutcome::Output(_) => &self.queue_tasks,
                TaskOutcome::FileCheck(_)
                | TaskOutcome::Judgement(_)
                | TaskOutcome::Precomputation(_) => &self.gate_tasks,
            };
            counter.inc();
        }
    }

    pub fn record_exchange(&self, event: ExchangeEvent<'_>) {
        match event {
            ExchangeEvent::Sent(request) => {
                self.leases.set(request.worker.leases.len() as i64);
                self.idle_jobs.set(request.worker.idle_job_count.into());
            }
            ExchangeEvent::Confirmed(request, _) => {
                let record_count: usize =
                    request.batches.iter().map(RecordBatch::count_records).sum();
                self.confirmed_records.inc_by(record_count as u64);
            }
            ExchangeEvent::Failed(_) => _ = self.failed_exchanges.inc(),
        }
    }

    /// Returns the metrics in the OpenMetrics text format.
    pub fn encode_text(&self, tls: &TlsContext) -> String {
        let mut registry = Registry::with_prefix("syncsim_worker");
        for (name, help, counter) in [
            (
                "executions",
                "Executions that gave a result",
                &self.executions,
            ),
            ("queue_tasks", "Finished tasks of queues", &self.queue_tasks),
            (
                "failed_attempts",
                "Tasks that ended without a result",
                &self.failed_attempts,
            ),
            (
                "gate_tasks",
                "Finished file checks and judgements",
                &self.gate_tasks,
            ),
            ("shrinks", "Finished shrink tasks", &self.shrinks),
            (
                "confirmed_records",
                "Records that the farm has saved",
                &self.confirmed_records,
            ),
            (
                "failed_exchanges",
                "Requests that had to be resent",
                &self.failed_exchanges,
            ),
            (
                "peer_download_bytes",
                "Build content from other workers",
                &self.peer_download_bytes,
            ),
            (
                "store_download_bytes",
                "Build content from store nodes",
                &self.store_download_bytes,
            ),
            (
                "corrupt_cached_builds",
                "Cached builds with a wrong digest",
                &self.corrupt_cached_builds,
            ),
            (
                "rejected_builds",
                "Builds that could not be started",
                &self.rejected_builds,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        let cpu_seconds = self.execution_cpu_seconds.clone();
        registry.register(
            "execution_cpu_seconds",
            "CPU time of executions",
            cpu_seconds,
        );
        registry.register("leases", "Held leases", self.leases.clone());
        registry.register(
            "idle_jobs",
            "Job slots without a lease",
            self.idle_jobs.clone(),
        );
        registry.register(
            "certificate_expiry_timestamp_seconds",
            "When the worker's certificate expires",
            ConstGauge::new(tls.get_own_expiry().get_unix_seconds() as i64),
        );
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a string does not fail");
        text
    }
}
