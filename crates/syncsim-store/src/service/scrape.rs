//! Answers a Prometheus scrape. docs/farm/operations.md lists the metrics.

use openraft::LogIdOptionExt;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use syncsim_farm::http::TlsContext;
use syncsim_farm::identity::Identity;
use syncsim_farm::message::NodeRole;

use super::leadership::Leadership;
use crate::error::StoreError;
use crate::node::Node;
use crate::state::rows::Rows;

fn register_gauges<const N: usize>(registry: &mut Registry, gauges: [(&str, &str, u64); N]) {
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

fn register_labeled_gauge(
    registry: &mut Registry,
    (name, help, label): (&str, &str, &'static str),
    values: impl Iterator<Item = (String, u64)>,
) {
    let family = Family::<[(&str, String); 1], Gauge>::default();
    for (label_value, value) in values {
        family
            .get_or_create(&[(label, label_value)])
            .set(value as i64);
    }
    registry.register(name, help, family);
}

/// Returns whether `reader` may see the metrics that name `holder`.
fn is_visible(holder: &Identity, reader: &Identity) -> bool {
    !matches!(holder, Identity::Client { .. })
        || holder == reader
        || matches!(reader, Identity::Store(_))
}

fn register_certificate_metrics(registry: &mut Registry, tls: &TlsContext, reader: &Identity) {
    let help = "The version of the certificate registry that this node enforces";
    register_gauges(
        registry,
        [("registry_version", help, tls.get_registry_version())],
    );
    let expiries =
        (tls.list_expiries().into_iter()).filter(|expiry| is_visible(&expiry.identity, reader));
    register_labeled_gauge(
        registry,
        (
            "certificate_expiry_timestamp_seconds",
            "When a certificate expires",
            "holder",
        ),
        expiries.map(|expiry| (expiry.identity.to_dns_name(), expiry.get_unix_seconds())),
    );
}

impl Node {
    pub fn count_snapshot_downloads(&self) -> u64 {
        self.metrics.snapshot_downloads.get()
    }

    /// Returns the node's metrics in the OpenMetrics text format.
    pub(crate) async fn render_metrics(
        &self,
        tls: &TlsContext,
        reader: &Identity,
    ) -> Result<String, StoreError> {
        let mut registry = Registry::with_prefix("syncsim_store");
        self.metrics.register(&mut registry);
        register_certificate_metrics(&mut registry, tls, reader);
        let role = self.get_node_status().role;
        let available_bytes = self
            .disk
            .run(|disk| Ok(disk.get_available_bytes()?))
            .await?;
        let log_index = self.log.get_last_log_id().index().unwrap_or_default();
        let applied_index = self.state.get_applied_log_id().index().unwrap_or_default();
        let term = self.log.get_vote().map_or(0, |vote| vote.leader_id.term);
        let state_bytes = self.state.get_checkpoint().size.current_bytes;
        register_gauges(
            &mut registry,
            [
                (
                    "is_leader",
                    "1 on the leader",
                    u64::from(role == NodeRole::Leader),
                ),
                (
                    "is_recovering",
                    "1 during recovery",
                    u64::from(role == NodeRole::Recovering),
                ),
                ("term", "The Raft term", term),
                ("log_index", "The last log entry", log_index),
                ("applied_index", "The last applied entry", applied_index),
                (
                    "state_bytes",
                    "The size of the rows in the state file",
                    state_bytes,
                ),
                ("disk_available_bytes", "Free disk space", available_bytes),
            ],
        );
        if let Some(leadership) = self.leadership.get() {
            self.register_leader_metrics(&mut registry, &leadership, reader)
                .await?;
        }
        let mut output = String::new();
        text::encode(&mut output, &registry).expect("writing to a string succeeds");
        Ok(output)
    }

    async fn register_leader_metrics(
        &self,
        registry: &mut Registry,
        leadership: &Leadership,
        reader: &Identity,
    ) -> Result<(), StoreError> {
        let Ok(fleet) = leadership.scheduler.get_fleet_status().await else {
            // The term has just ended.
            return Ok(());
        };
        let Ok(work) = leadership.scheduler.estimate_total_work().await else {
            return Ok(());
        };
        register_gauges(
            registry,
            [
                (
                    "remaining_cpu_seconds",
                    "The estimated job slot time of all unfinished campaigns and task queues",
                    work.as_secs_f64().ceil() as u64,
                ),
                ("workers", "Connected workers", fleet.worker_count),
                (
                    "jobs",
                    "Concurrent executions that the workers offer",
                    fleet.job_count,
                ),
                ("leases", "Outstanding leases", fleet.lease_count),
                (
                    "is_leasing_paused",
                    "1 while no lease is granted",
                    leadership.is_leasing_paused().into(),
                ),
                (
                    "is_retention_blocked",
                    "1 while the store nodes do not confirm one retention policy",
                    leadership.retention.get_error().is_some().into(),
                ),
            ],
        );
        for (name, help, count) in [
            (
                "expired_leases",
                "Leases that expired under this leader",
                fleet.expired_lease_count,
            ),
            (
                "hedged_leases",
                "Leases that this leader hedged",
                fleet.hedged_lease_count,
            ),
        ] {
            registry.register(name, help, ConstCounter::new(count));
        }
        let lags = (self.list_replicas().into_iter())
            .filter_map(|replica| Some((replica.id.to_string(), replica.lag_entry_count?)));
        let lag_metric = (
            "replication_lag_entries",
            "Entries that a node lacks",
            "node",
        );
        register_labeled_gauge(registry, lag_metric, lags);
        let (_, mut queues) = self.state.read(Rows::list_team_queues).await?;
        queues.retain(|queue| {
            is_visible(
                &Identity::Client {
                    team: queue.team.clone(),
                },
                reader,
            )
        });
        let campaigns = queues
            .iter()
            .map(|queue| (queue.team.to_string(), queue.campaign_count));
        register_labeled_gauge(
            registry,
            ("campaigns", "Unfinished campaigns", "team"),
            campaigns,
        );
        let seeds = queues
            .iter()
            .map(|queue| (queue.team.to_string(), queue.pending_seed_count));
        register_labeled_gauge(
            registry,
            ("pending_seeds", "Seeds without a verdict", "team"),
            seeds,
        );
        Ok(())
    }
}
