//! The faults that apply to every process.

use std::collections::BTreeMap;
use std::rc::Rc;

use super::network::{Conditions, ProxyFault, ProxyRule};
use super::thread_pauses::ThreadPauses;
use crate::contract::NodeContracts;
use crate::distribution::{Distribution, Sampler};
use crate::id::{ClientId, StepId};
use crate::random::{Probability, RandomKey};
use crate::time::VirtualDuration;

/// The duration of a sync unless a `SyncLatency` step says otherwise.
const PROMPT_SYNC_LATENCY: VirtualDuration = VirtualDuration::from_millis(5);

pub(crate) struct AmbientFaults {
    pub(crate) conditions: Conditions,
    /// The oldest first.
    pub(super) proxy_rules: Vec<ProxyRule>,
    pub(crate) thread_pauses: ThreadPauses,
    sync_latency: Option<Sampler<VirtualDuration>>,
    fault_points: BTreeMap<String, Probability>,
}

impl AmbientFaults {
    pub(crate) fn new(contracts: Rc<NodeContracts>) -> Self {
        Self {
            conditions: Conditions::new(contracts),
            proxy_rules: Vec::new(),
            thread_pauses: ThreadPauses::default(),
            sync_latency: None,
            fault_points: BTreeMap::new(),
        }
    }

    pub(crate) fn add_proxy_rule(&mut self, step: StepId, client: ClientId, fault: ProxyFault) {
        self.proxy_rules.push(ProxyRule {
            step,
            client,
            fault,
        });
    }

    pub(crate) fn remove_proxy_rule(&mut self, step: StepId) {
        self.proxy_rules.retain(|rule| rule.step != step);
    }

    pub(crate) fn set_sync_latency(&mut self, latency: &Distribution<VirtualDuration>) {
        self.sync_latency = Some(Sampler::new(latency));
    }

    #[inline]
    pub(super) fn draw_sync_latency(&self, key: RandomKey) -> VirtualDuration {
        (self.sync_latency.as_ref()).map_or(PROMPT_SYNC_LATENCY, |sampler| sampler.sample(key))
    }

    pub(crate) fn set_fault_point(&mut self, name: &str, probability: Probability) {
        self.fault_points.insert(name.to_owned(), probability);
    }

    #[inline]
    pub(super) fn find_fault_point(&self, name: &str) -> Option<Probability> {
        self.fault_points.get(name).copied()
    }
}
