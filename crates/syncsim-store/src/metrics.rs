//! Prometheus metrics. docs/farm/operations.md lists them.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use syncsim_farm::message::{FarmError, Response};

/// The metrics that accumulate. Gauges are read from the node at each scrape.
pub(crate) struct Metrics {
    pub saved_results: Counter,
    pub leaderships: Counter,
    pub snapshot_downloads: Counter,
    pub estimated_campaigns: Counter,
    pub expired_campaigns: Counter,
    pub commit_seconds: Histogram,
    requests: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            saved_results: Counter::default(),
            leaderships: Counter::default(),
            snapshot_downloads: Counter::default(),
            estimated_campaigns: Counter::default(),
            expired_campaigns: Counter::default(),
            commit_seconds: Histogram::new(exponential_buckets(0.001, 2.0, 14)),
            requests: Family::default(),
        }
    }
}

impl Metrics {
    pub fn count_request(&self, result: &Result<Response, FarmError>) {
        let outcome = match result {
            Ok(_) => "ok",
            Err(FarmError::NotLeader { .. }) => "not_leader",
            Err(FarmError::Unavailable(_)) => "unavailable",
            Err(FarmError::Refused(_)) => "refused",
            Err(FarmError::PermissionDenied(_)) => "permission_denied",
            Err(_) => "invalid",
        };
        self.requests.get_or_create(&[("outcome", outcome)]).inc();
    }

    pub fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            (
                "results",
                "Results that this process has applied",
                &self.saved_results,
            ),
            (
                "leaderships",
                "Times that this node became the leader",
                &self.leaderships,
            ),
            (
                "snapshot_downloads",
                "Snapshots copied from peers",
                &self.snapshot_downloads,
            ),
            (
                "estimated_campaigns",
                "Campaigns whose plan sizes this process has estimated",
                &self.estimated_campaigns,
            ),
            (
                "expired_campaigns",
                "Campaigns that this process has expired as the leader",
                &self.expired_campaigns,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register(
            "requests",
            "Requests of clients and workers",
            self.requests.clone(),
        );
        let help = "Time from a proposal until it is durable on a majority and applied";
        registry.register("commit_seconds", help, self.commit_seconds.clone());
    }
}
