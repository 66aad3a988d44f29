//! Decides what happens to each message, from the plan's `Network` and `MessageFault` steps.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use crate::contract::{Contract, FaultKind, NodeContracts, is_fault_allowed};
use crate::distribution::Sampler;
use crate::id::{MessageKey, NodeId, StepId};
use crate::index::ProcessIndex;
use crate::plan::{MessageFault, MessageSelector, NetworkCondition, PROMPT_LATENCY};
use crate::process_table::ProcessTable;
use crate::random::{Probability, RandomKey};
use crate::time::{VirtualDuration, VirtualTime};

const MIN_RETRANSMISSION_DELAY: VirtualDuration = VirtualDuration::from_millis(200);
const MAX_RETRANSMISSION_JITTER: VirtualDuration = VirtualDuration::from_secs(3);
/// In ordered mode, at least this share of losses resets the connection. The others stall it.
const MIN_RESET_PROBABILITY: Probability = Probability(125_000_000);

/// A sender and a receiver. Steps name their nodes, which few messages need to look up.
#[derive(Clone, Copy)]
pub(super) struct Link<'a> {
    pub(super) sender: ProcessIndex,
    pub(super) receiver: ProcessIndex,
    /// Whether the connection delivers in order.
    pub(super) is_ordered: bool,
    pub(super) table: &'a ProcessTable,
}

impl Link<'_> {
    fn get_nodes(self) -> NodePair {
        (
            self.table.rows[self.sender].node,
            self.table.rows[self.receiver].node,
        )
    }
}

/// The nodes of a sender and a receiver.
type NodePair = (NodeId, NodeId);

/// What happens to one message.
#[derive(Clone, Copy, Default)]
pub(super) struct Delivery {
    pub(super) is_dropped: bool,
    /// `None` for prompt delivery.
    pub(super) delay: Option<VirtualDuration>,
    /// The fault that `delay` stands for, if it is more than latency.
    pub(super) delay_fault: Option<FaultKind>,
    pub(super) duplicate_delay: Option<VirtualDuration>,
}

struct Rule<T> {
    step: StepId,
    from: Option<NodeId>,
    to: Option<NodeId>,
    value: T,
}

/// The active steps of one condition kind.
struct Rules<T> {
    /// Oldest first.
    rules: Vec<Rule<T>>,
    /// The value of the newest rule, if that applies to every link.
    universal_value: Option<T>,
}

impl<T> Default for Rules<T> {
    fn default() -> Self {
        Self {
            rules: Vec::new(),
            universal_value: None,
        }
    }
}

impl<T: Clone> Rules<T> {
    #[inline(always)]
    fn find(&self, link: Link<'_>) -> Option<&T> {
        match &self.universal_value {
            None if !self.rules.is_empty() => self.search_rules(link),
            value => value.as_ref(),
        }
    }

    #[cold]
    fn search_rules(&self, link: Link<'_>) -> Option<&T> {
        let (sender, receiver) = link.get_nodes();
        let is_match = |rule: &&Rule<T>| {
            rule.from.is_none_or(|from| from == sender) && rule.to.is_none_or(|to| to == receiver)
        };
        (self.rules.iter().rfind(is_match)).map(|rule| &rule.value)
    }

    fn add(&mut self, step: StepId, from: Option<NodeId>, to: Option<NodeId>, value: T) {
        self.rules.push(Rule {
            step,
            from,
            to,
            value,
        });
        self.update_universal_value();
    }

    fn remove(&mut self, step: StepId) {
        self.rules.retain(|rule| rule.step != step);
        self.update_universal_value();
    }

    fn update_universal_value(&mut self) {
        let newest = (self.rules.last()).filter(|rule| rule.from.is_none() && rule.to.is_none());
        self.universal_value = newest.map(|rule| rule.value.clone());
    }
}

struct PositionalFault {
    at: VirtualTime,
    skip_count: u32,
    fault: MessageFault,
}

pub(crate) struct Conditions {
    contracts: Rc<NodeContracts>,
    /// Whether some kind of client lacks a condition that a step may set for all links.
    has_exempt_links: bool,
    latency: Rules<Sampler<VirtualDuration>>,
    /// Those for the links from the backend to itself. They take precedence over `latency`.
    service_latency: Rules<Sampler<VirtualDuration>>,
    loss: Rules<Probability>,
    duplication: Rules<Probability>,
    reordering: Rules<(Probability, Sampler<VirtualDuration>)>,
    keyed_faults: BTreeMap<(NodePair, MessageKey), Vec<MessageFault>>,
    /// Ascending by time.
    positional_faults: BTreeMap<NodePair, VecDeque<PositionalFault>>,
}

impl Conditions {
    /// Returns conditions without any fault.
    pub(crate) fn new(contracts: Rc<NodeContracts>) -> Self {
        let faults = [
            FaultKind::MessageLoss,
            FaultKind::MessageDuplication,
            FaultKind::MessageReordering,
        ];
        let lacks_fault = |contract: &Contract| {
            !faults
                .iter()
                .all(|&fault| is_fault_allowed(contract, fault))
        };
        Self {
            has_exempt_links: contracts.has_kinds() && contracts.has_any_client(lacks_fault),
            contracts,
            latency: Rules::default(),
            service_latency: Rules::default(),
            loss: Rules::default(),
            duplication: Rules::default(),
            reordering: Rules::default(),
            keyed_faults: BTreeMap::new(),
            positional_faults: BTreeMap::new(),
        }
    }

    /// Returns whether a condition applies to `link`. `is_allowed` selects the contracts that allow it.
    #[inline(always)]
    fn applies_to_link(&self, link: Link<'_>, is_allowed: impl Fn(&Contract) -> bool) -> bool {
        !self.has_exempt_links
            || self
                .contracts
                .holds_for_link(link.get_nodes().into(), is_allowed)
    }

    #[inline(always)]
    fn allows_fault(&self, link: Link<'_>, fault: FaultKind) -> bool {
        self.applies_to_link(link, |contract| is_fault_allowed(contract, fault))
    }

    fn allows_resets(&self, link: Link<'_>) -> bool {
        self.contracts
            .holds_for_link(link.get_nodes().into(), |contract| {
                contract
                    .survived_faults
                    .contains(&FaultKind::ConnectionReset)
            })
    }

    /// Call it in the order of the steps. `at` is the time of this one.
    pub(crate) fn add_message_fault(
        &mut self,
        at: VirtualTime,
        link: NodePair,
        message: MessageSelector,
        fault: MessageFault,
    ) {
        match message {
            MessageSelector::Key(key) => self
                .keyed_faults
                .entry((link, key))
                .or_default()
                .push(fault),
            MessageSelector::Next { skip_count } => {
                let faults = self.positional_faults.entry(link).or_default();
                faults.push_back(PositionalFault {
                    at,
                    skip_count,
                    fault,
                });
            }
        }
    }

    pub(crate) fn activate(
        &mut self,
        step: StepId,
        from: Option<NodeId>,
        to: Option<NodeId>,
        condition: &NetworkCondition,
    ) {
        match condition {
            NetworkCondition::Latency(latency) => {
                let rules = match (from, to) {
                    (Some(NodeId::Backend), Some(NodeId::Backend)) => &mut self.service_latency,
                    _ => &mut self.latency,
                };
                rules.add(step, from, to, Sampler::new(latency))
            }
            NetworkCondition::Loss(probability) => self.loss.add(step, from, to, *probability),
            NetworkCondition::Duplication(probability) => {
                self.duplication.add(step, from, to, *probability)
            }
            NetworkCondition::Reordering { probability, delay } => {
                self.reordering
                    .add(step, from, to, (*probability, Sampler::new(delay)));
            }
        }
    }

    pub(crate) fn deactivate(&mut self, step: StepId) {
        self.latency.remove(step);
        self.service_latency.remove(step);
        self.loss.remove(step);
        self.duplication.remove(step);
        self.reordering.remove(step);
    }

    /// Returns the delay of a message that gets no fault but its latency. Most messages do.
    #[inline(always)]
    pub(super) fn draw_fault_free_delay(
        &self,
        link: Link<'_>,
        key: RandomKey,
    ) -> Option<VirtualDuration> {
        let has_fault = self.has_explicit_faults()
            || self.draw_loss(link, key).is_some()
            || self.draw_reordering(link, key).is_some()
            || self.draw_duplication(link, key);
        (!has_fault).then(|| {
            self.draw_latency(link, key.derive_named("latency"))
                .unwrap_or(PROMPT_LATENCY)
        })
    }

    pub(super) fn decide_delivery(
        &mut self,
        link: Link<'_>,
        key: RandomKey,
        now: VirtualTime,
    ) -> Delivery {
        let mut delivery = self.draw_delivery(link, key);
        if self.has_explicit_faults() {
            self.apply_explicit_faults(link, key, now, &mut delivery);
        }
        delivery
    }

    #[inline(always)]
    fn has_explicit_faults(&self) -> bool {
        !self.keyed_faults.is_empty() || !self.positional_faults.is_empty()
    }

    #[inline(always)]
    fn draw_latency(&self, link: Link<'_>, key: RandomKey) -> Option<VirtualDuration> {
        let sampler = match self.find_service_latency(link) {
            Some(sampler) => sampler,
            None => self.latency.find(link)?,
        };
        self.applies_to_link(link, Contract::allows_latency)
            .then(|| sampler.sample(key))
    }

    /// Returns the delay of a packet without a payload: of a handshake or a window update.
    pub(super) fn draw_control_delay(&self, link: Link<'_>, key: RandomKey) -> VirtualDuration {
        (self.find_service_latency(link)).map_or(PROMPT_LATENCY, |sampler| {
            sampler
                .sample(key.derive_named("latency"))
                .min(PROMPT_LATENCY)
        })
    }

    #[inline(always)]
    fn find_service_latency(&self, link: Link<'_>) -> Option<&Sampler<VirtualDuration>> {
        let rule = self.service_latency.rules.last()?;
        (link.get_nodes() == (NodeId::Backend, NodeId::Backend)).then_some(&rule.value)
    }

    /// Returns the link's probability of loss, if this message is lost.
    #[inline(always)]
    fn draw_loss(&self, link: Link<'_>, key: RandomKey) -> Option<Probability> {
        let &probability = self.loss.find(link)?;
        let is_lost = key.derive_named("loss").draw_bool(probability);
        (is_lost && self.allows_fault(link, FaultKind::MessageLoss)).then_some(probability)
    }

    /// Returns the sampler of the added delay, if this message is reordered.
    #[inline(always)]
    fn draw_reordering(&self, link: Link<'_>, key: RandomKey) -> Option<&Sampler<VirtualDuration>> {
        let (probability, delay) = self.reordering.find(link)?;
        let is_reordered = key.derive_named("reordering").draw_bool(*probability);
        (is_reordered && self.allows_fault(link, FaultKind::MessageReordering)).then_some(delay)
    }

    #[inline(always)]
    fn draw_duplication(&self, link: Link<'_>, key: RandomKey) -> bool {
        !link.is_ordered
            && (self.duplication.find(link))
                .is_some_and(|&probability| key.derive_named("duplication").draw_bool(probability))
            && self.allows_fault(link, FaultKind::MessageDuplication)
    }

    fn draw_delivery(&self, link: Link<'_>, key: RandomKey) -> Delivery {
        let mut delivery = Delivery {
            delay: self.draw_latency(link, key.derive_named("latency")),
            ..Delivery::default()
        };
        if let Some(probability) = self.draw_loss(link, key) {
            let reset_probability = probability.max(MIN_RESET_PROBABILITY);
            if !link.is_ordered
                || self.allows_resets(link)
                    && key.derive_named("reset").draw_bool(reset_probability)
            {
                return Delivery {
                    is_dropped: true,
                    ..Delivery::default()
                };
            }
            let jitter = key
                .derive_named("retransmission")
                .draw_below(MAX_RETRANSMISSION_JITTER.0);
            delivery.add_delay(
                MIN_RETRANSMISSION_DELAY + VirtualDuration(jitter),
                FaultKind::MessageLoss,
            );
        }
        if let Some(delay) = self.draw_reordering(link, key) {
            delivery.add_delay(
                delay.sample(key.derive_named("delay")),
                FaultKind::MessageReordering,
            );
        }
        if self.draw_duplication(link, key) {
            // Late copies are the ones that get past an engine's deduplication.
            let late_key = key.derive_named("late copy");
            let lateness = (self.reordering.find(link))
                .filter(|_| late_key.draw_below(2) == 0)
                .filter(|_| self.allows_fault(link, FaultKind::MessageReordering))
                .map(|(_, delay)| delay.sample(late_key.derive(0)));
            let latency = self.draw_latency(link, key.derive_named("copy"));
            delivery.duplicate_delay =
                Some(latency.unwrap_or(PROMPT_LATENCY) + lateness.unwrap_or_default());
        }
        delivery
    }

    #[cold]
    fn apply_explicit_faults(
        &mut self,
        link: Link<'_>,
        key: RandomKey,
        now: VirtualTime,
        delivery: &mut Delivery,
    ) {
        let nodes = link.get_nodes();
        let mut apply_fault = |fault| match fault {
            MessageFault::Drop => delivery.is_dropped = true,
            MessageFault::Duplicate(delay) => {
                delivery.duplicate_delay = (!link.is_ordered).then_some(delay)
            }
            MessageFault::Delay(delay) => {
                delivery.delay = Some(delay);
                delivery.delay_fault = Some(FaultKind::MessageReordering);
            }
        };
        for &fault in self
            .keyed_faults
            .get(&(nodes, MessageKey(key.0)))
            .into_iter()
            .flatten()
        {
            apply_fault(fault);
        }
        let Some(faults) = self.positional_faults.get_mut(&nodes) else {
            return;
        };
        let mut index = 0;
        while let Some(pending) = faults.get_mut(index).filter(|pending| pending.at <= now) {
            if pending.skip_count == 0 {
                apply_fault(pending.fault);
                faults.remove(index);
            } else {
                pending.skip_count -= 1;
                index += 1;
            }
        }
    }
}

impl Delivery {
    #[inline]
    fn add_delay(&mut self, delay: VirtualDuration, fault: FaultKind) {
        self.delay = Some(self.delay.unwrap_or(PROMPT_LATENCY) + delay);
        self.delay_fault = Some(fault);
    }
}
