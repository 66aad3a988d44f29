//! Random network conditions, loss bursts and faults of single messages.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::{
    Action, MAX_MESSAGE_DELAY, MessageFault, MessageFaultPlan, MessageSelector, NetworkCondition,
};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::{Generator, choose_value};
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
    }

    /// Adds a step on all links for each condition that `conditions` states.
    pub(super) fn add_global_conditions(
        &mut self,
        at: VirtualTime,
        duration: Option<VirtualDuration>,
        conditions: &NetworkOverride,
        key: RandomKey,
    ) {
        let network = &self.scenario.network;
        let draw_rate = |name, kind, rate: Option<&Distribution<Probability>>| {
            let probability = rate?.sample(key.derive_named(name));
            // In a phase, a probability of 0 overrides the scenario's own.
            let has_effect = probability > Probability::ZERO || duration.is_some();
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
                Action::Network {
                    from: None,
                    to: None,
                    duration,
                    condition,
                },
            );
        }
    }

    /// Adds periods of heavy loss on both directions of a client's links, and of total loss on one.
    pub(super) fn add_loss_bursts(&mut self) {
        let network = &self.scenario.network;
        for (name, count, is_one_way) in [
            ("loss_bursts", &network.loss_burst_count, false),
            ("one_way_loss", &network.one_way_loss_count, true),
        ] {
            for key in self.draw_fault_keys(name, FaultKind::MessageLoss, count) {
                let duration = network
                    .loss_burst_duration
                    .sample(key.derive_named("duration"));
                let moment = self.moments.draw_period(duration, key);
                let percent = if is_one_way {
                    100
                } else {
                    choose_value(key, &[50, 80, 100])
                };
                let client = Some(NodeId::from(moment.client));
                let links = [(client, None), (None, client)];
                let links = if is_one_way {
                    &[choose_value(key, &links)][..]
                } else {
                    &links
                };
                for &(from, to) in links {
                    let condition = NetworkCondition::Loss(Probability::from_percent(percent));
                    self.add_step(
                        moment.time,
                        Action::Network {
                            from,
                            to,
                            duration: Some(duration),
                            condition,
                        },
                    );
                }
                self.moments
                    .record_return(moment.time + duration, moment.client);
            }
        }
    }

    pub(super) fn add_message_faults(&mut self) {
        type CreateFault = fn(VirtualDuration) -> MessageFault;
        let network = &self.scenario.network;
        let features: [(_, _, _, CreateFault); 3] = [
            (
                "dropped_messages",
                FaultKind::MessageLoss,
                &network.dropped_message_count,
                |_| MessageFault::Drop,
            ),
            (
                "duplicated_messages",
                FaultKind::MessageDuplication,
                &network.duplicated_message_count,
                MessageFault::Duplicate,
            ),
            (
                "delayed_messages",
                FaultKind::MessageReordering,
                &network.delayed_message_count,
                MessageFault::Delay,
            ),
        ];
        for (name, kind, count, create_fault) in features {
            for key in self.draw_fault_keys(name, kind, count) {
                let moment = self.moments.draw_moment(key);
                let delay = network.message_delay.sample(key.derive_named("delay"));
                let (from, to) = draw_link(moment.client, key.derive_named("link"));
                let skip_count = choose_value(key, &[0, 0, 0, 0, 1, 1, 2, 3]);
                let plan = MessageFaultPlan {
                    from,
                    to,
                    message: MessageSelector::Next { skip_count },
                    fault: create_fault(delay.min(MAX_MESSAGE_DELAY)),
                };
                self.add_step(moment.start, Action::MessageFault(plan));
            }
        }
    }
}

fn draw_link(client: ClientId, key: RandomKey) -> (NodeId, NodeId) {
    choose_value(
        key,
        &[
            (client.into(), NodeId::Backend),
            (NodeId::Backend, client.into()),
        ],
    )
}
