//! The counters behind an execution's coverage.

use std::collections::BTreeMap;
use std::rc::Rc;

use crate::contract::{FaultKind, NodeContracts};
use crate::id::NodeId;
use crate::result::Coverage;

type FaultCounts = [u64; FaultKind::KNOWN.len()];

pub(crate) struct Counters {
    contracts: Rc<NodeContracts>,
    fault_counts: FaultCounts,
    /// The faults that the clients of each kind have met, by the index of the kind.
    kind_fault_counts: Vec<FaultCounts>,
    /// Engines have few timer names, so a search is faster than a map.
    pub(crate) timer_counts: Vec<(&'static str, u64)>,
    sometimes_counts: BTreeMap<String, u64>,
    fault_point_counts: BTreeMap<String, u64>,
}

impl Counters {
    pub(crate) fn new(contracts: Rc<NodeContracts>) -> Self {
        let contract = &contracts.shared;
        let sometimes_counts = contract
            .sometimes_assertions
            .iter()
            .map(|name| (name.clone(), 0))
            .collect();
        Self {
            fault_counts: [0; FaultKind::KNOWN.len()],
            kind_fault_counts: vec![[0; FaultKind::KNOWN.len()]; contract.client_kinds.len()],
            timer_counts: Vec::new(),
            sometimes_counts,
            fault_point_counts: BTreeMap::new(),
            contracts,
        }
    }

    /// `nodes` are those that the fault has hit.
    #[inline]
    pub(crate) fn count_fault(&mut self, nodes: [Option<NodeId>; 2], fault: FaultKind, count: u64) {
        self.fault_counts[fault as usize] += count;
        let kind_indexes = nodes.map(|node| self.contracts.find_kind_index(node?));
        for &index in self.contracts.list_used_kinds() {
            if fault.is_backend_fault() || kind_indexes.contains(&Some(index)) {
                self.kind_fault_counts[index][fault as usize] += count;
            }
        }
    }

    #[inline]
    pub(crate) fn count_timer(&mut self, name: &'static str) {
        let counts = &mut self.timer_counts;
        let index = counts.iter().position(|entry| std::ptr::eq(entry.0, name));
        match index.or_else(|| counts.iter().position(|entry| entry.0 == name)) {
            Some(index) => counts[index].1 += 1,
            None => counts.push((name, 1)),
        }
    }

    pub(super) fn count_sometimes(&mut self, name: &str) {
        match self.sometimes_counts.get_mut(name) {
            Some(count) => *count += 1,
            None => _ = self.sometimes_counts.insert(name.to_owned(), 1),
        }
    }

    pub(super) fn count_fault_point(&mut self, name: &str) {
        *self
            .fault_point_counts
            .entry(format!("fault_point:{name}"))
            .or_default() += 1;
    }

    pub(crate) fn add_to_coverage(&self, mut coverage: Coverage) -> Coverage {
        coverage
            .sometimes_counts
            .extend(self.sometimes_counts.clone());
        coverage
            .fault_counts
            .extend(self.fault_point_counts.clone());
        let fault_counts = FaultKind::KNOWN.iter().zip(self.fault_counts);
        let fired_faults = fault_counts.filter(|&(_, count)| count > 0);
        coverage
            .fault_counts
            .extend(fired_faults.map(|(fault, count)| (fault.to_string(), count)));
        let kinds = self.contracts.shared.client_kinds.iter();
        for (kind, counts) in kinds.zip(&self.kind_fault_counts) {
            for (&fault, &count) in FaultKind::KNOWN.iter().zip(counts) {
                if count > 0 {
                    let key = Coverage::format_kind_key(fault, &kind.share.name);
                    coverage.fault_counts.insert(key, count);
                }
            }
        }
        coverage.timer_counts.extend(
            self.timer_counts
                .iter()
                .map(|&(name, count)| (name.to_owned(), count)),
        );
        coverage
    }
}
