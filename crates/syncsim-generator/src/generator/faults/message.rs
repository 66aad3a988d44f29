//! Loss bursts and faults of single messages. Random faults on all links are in `conditions`.

use syncsim_core::contract::FaultKind;
use syncsim_core::distribution::Distribution;
use syncsim_core::id::{ClientId, NodeId};
use syncsim_core::plan::{
    Action, MAX_MESSAGE_DELAY, MessageFault, MessageFaultPlan, MessageSelector, NetworkCondition,
    action,
};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::VirtualDuration;

use super::FaultGenerator;
use crate::generator::{Generator, choose_value};
use crate::scenario::{NetworkOverride, Scenario};

pub(super) const MESSAGE_LOSS: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        !scenario.network.loss_probability.is_zero()
            || !scenario.network.loss_burst_count.is_zero()
            || !scenario.network.one_way_loss_count.is_zero()
            || !scenario.network.dropped_message_count.is_zero()
            || is_stated_by_phase(scenario, |network| &network.loss_probability)
    },
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| {
        generator.add_loss_bursts();
        let count = &generator.scenario.network.dropped_message_count;
        generator.add_message_faults("dropped_messages", FaultKind::MessageLoss, count, |_| {
            MessageFault::Drop
        });
    }),
};

pub(super) const MESSAGE_DUPLICATION: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        !scenario.network.duplicate_probability.is_zero()
            || !scenario.network.duplicated_message_count.is_zero()
            || is_stated_by_phase(scenario, |network| &network.duplicate_probability)
    },
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| {
        let count = &generator.scenario.network.duplicated_message_count;
        generator.add_message_faults(
            "duplicated_messages",
            FaultKind::MessageDuplication,
            count,
            MessageFault::Duplicate,
        );
    }),
};

pub(super) const MESSAGE_REORDERING: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        !scenario.network.reorder_probability.is_zero()
            || !scenario.network.delayed_message_count.is_zero()
            || is_stated_by_phase(scenario, |network| &network.reorder_probability)
    },
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| {
        let count = &generator.scenario.network.delayed_message_count;
        generator.add_message_faults(
            "delayed_messages",
            FaultKind::MessageReordering,
            count,
            MessageFault::Delay,
        );
    }),
};

/// Returns whether some phase overrides a rate with one that is not always 0.
fn is_stated_by_phase(
    scenario: &Scenario,
    get_rate: fn(&NetworkOverride) -> &Option<Distribution<Probability>>,
) -> bool {
    let mut rates = scenario
        .phases
        .iter()
        .flat_map(|phase| get_rate(&phase.network));
    rates.any(|rate| !rate.is_zero())
}

impl Generator<'_> {
    /// Adds periods of heavy loss on both directions of a client's links, and of total loss on one.
    fn add_loss_bursts(&mut self) {
        let network = &self.scenario.network;
        for (name, count, is_one_way) in [
            ("loss_bursts", &network.loss_burst_count, false),
            ("one_way_loss", &network.one_way_loss_count, true),
        ] {
            for key in self.draw_fault_keys(name, FaultKind::MessageLoss, count) {
                let duration = network
                    .loss_burst_duration
                    .sample(key.derive_named("duration"));
                let target = self
                    .targeting
                    .draw_period(FaultKind::MessageLoss, duration, key);
                let percent = if is_one_way {
                    100
                } else {
                    choose_value(key, &[50, 80, 100])
                };
                let client = Some(NodeId::from(target.client));
                let links = [(client, None), (None, client)];
                let links = if is_one_way {
                    &[choose_value(key, &links)][..]
                } else {
                    &links
                };
                for &(from, to) in links {
                    let condition = NetworkCondition::Loss(Probability::from_percent(percent));
                    self.add_step(
                        target.time,
                        Action::Network(action::Network {
                            from,
                            to,
                            duration: Some(duration),
                            condition,
                        }),
                    );
                }
                self.targeting
                    .record_return(target.time + duration, target.client);
            }
        }
    }

    fn add_message_faults(
        &mut self,
        name: &str,
        kind: FaultKind,
        count: &Distribution<u32>,
        create_fault: fn(VirtualDuration) -> MessageFault,
    ) {
        let network = &self.scenario.network;
        for key in self.draw_fault_keys(name, kind, count) {
            let target = self.targeting.draw_target(kind, key);
            let delay = network.message_delay.sample(key.derive_named("delay"));
            let (from, to) = draw_link(target.client, key.derive_named("link"));
            let skip_count = choose_value(key, &[0, 0, 0, 0, 1, 1, 2, 3]);
            let plan = MessageFaultPlan {
                from,
                to,
                message: MessageSelector::Next { skip_count },
                fault: create_fault(delay.min(MAX_MESSAGE_DELAY)),
            };
            self.add_step(target.start, Action::MessageFault(plan));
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
