//! What holds from time 0 or for a phase: random network conditions, the latency of syncs and the
//! engine's fault points.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, NetworkCondition, action};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use crate::generator::Generator;
use crate::scenario::NetworkOverride;

impl Generator<'_> {
    pub(super) fn add_network_conditions(&mut self) {
        let network = &self.scenario.network;
        let get_rate =
            |rate: &Distribution<Probability>| Some(rate.clone()).filter(|rate| !rate.is_zero());
        let conditions = NetworkOverride {
            latency: Some(self.features.vary_latency("latency", &network.latency)),
            loss_probability: get_rate(&network.loss_probability),
            duplicate_probability: get_rate(&network.duplicate_probability),
            reorder_probability: get_rate(&network.reorder_probability),
            reorder_delay: None,
        };
        self.add_global_conditions(
            VirtualTime::default(),
            None,
            &conditions,
            self.key.derive_named("network"),
        );
        for client in self.list_clients() {
            if let Some(class) = self.classes.find_class(client) {
                let node = Some(client.into());
                let key = self.key.derive_named("network").derive_named(&class.name);
                for link in [(node, None), (Some(NodeId::Backend), node)] {
                    self.add_link_conditions(
                        VirtualTime::default(),
                        None,
                        link,
                        &class.network,
                        key,
                    );
                }
            }
        }
    }

    pub(in crate::generator) fn add_service_latency(&mut self) {
        if self.topology.list_services().len() < 2 {
            return;
        }
        let latency = &self.scenario.services.latency;
        let conditions = NetworkOverride {
            latency: Some(self.features.vary_latency("service_latency", latency)),
            ..NetworkOverride::default()
        };
        let link = (Some(NodeId::Backend), Some(NodeId::Backend));
        self.add_link_conditions(VirtualTime::default(), None, link, &conditions, self.key);
    }

    /// Adds a step on all links for each condition that `conditions` states.
    pub(in crate::generator) fn add_global_conditions(
        &mut self,
        at: VirtualTime,
        duration: Option<VirtualDuration>,
        conditions: &NetworkOverride,
        key: RandomKey,
    ) {
        self.add_link_conditions(at, duration, (None, None), conditions, key);
    }

    /// Like `add_global_conditions`, for the links that match. `None` matches every node.
    fn add_link_conditions(
        &mut self,
        at: VirtualTime,
        duration: Option<VirtualDuration>,
        (from, to): (Option<NodeId>, Option<NodeId>),
        conditions: &NetworkOverride,
        key: RandomKey,
    ) {
        let network = &self.scenario.network;
        let draw_rate = |name, kind, rate: Option<&Distribution<Probability>>| {
            let probability = rate?.sample(key.derive_named(name));
            // In a phase or a class, a probability of 0 overrides the scenario's own.
            let has_effect =
                probability > Probability::ZERO || duration.is_some() || from.is_some();
            (has_effect && self.features.is_fault_enabled(name, kind)).then_some(probability)
        };
        let reorder_rate = conditions.reorder_probability.as_ref();
        let reorder_rate = reorder_rate.or(conditions
            .reorder_delay
            .as_ref()
            .map(|_| &network.reorder_probability));
        let conditions = [
            conditions
                .latency
                .clone()
                .filter(|_| self.features.may_vary_latency())
                .map(NetworkCondition::Latency),
            draw_rate(
                "loss",
                FaultKind::MessageLoss,
                conditions.loss_probability.as_ref(),
            )
            .map(NetworkCondition::Loss),
            draw_rate(
                "duplication",
                FaultKind::MessageDuplication,
                conditions.duplicate_probability.as_ref(),
            )
            .map(NetworkCondition::Duplication),
            draw_rate("reordering", FaultKind::MessageReordering, reorder_rate).map(
                |probability| {
                    let delay = conditions
                        .reorder_delay
                        .as_ref()
                        .unwrap_or(&network.reorder_delay)
                        .clone();
                    NetworkCondition::Reordering { probability, delay }
                },
            ),
        ];
        for condition in conditions.into_iter().flatten() {
            self.add_step(
                at,
                Action::Network(action::Network {
                    from,
                    to,
                    duration,
                    condition,
                }),
            );
        }
    }

    pub(in crate::generator) fn add_storage_conditions(&mut self) {
        let latency = self
            .features
            .vary_latency("sync_latency", &self.scenario.storage.sync_latency);
        self.add_step(
            VirtualTime::default(),
            Action::SyncLatency(action::SyncLatency { latency }),
        );
        for name in &self.features.contract.fault_points {
            let key = self.key.derive_named("fault_points").derive_named(name);
            let probability = self.scenario.fault_points.probability.sample(key);
            if probability > Probability::ZERO
                && self.features.is_selected(&format!("fault_point:{name}"))
            {
                self.add_step(
                    VirtualTime::default(),
                    Action::FaultPoint(action::FaultPoint {
                        name: name.clone(),
                        probability,
                    }),
                );
            }
        }
    }
}
