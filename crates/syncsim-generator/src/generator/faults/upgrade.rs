//! Devices that begin with a previous version, and their upgrades.

use syncsim_core::contract::{Contract, FaultKind, UpgradeOrder};
use syncsim_core::id::NodeId;
use syncsim_core::plan::{Action, action};
use syncsim_core::random::{Probability, RandomKey};
use syncsim_core::time::{VirtualDuration, VirtualTime};

use super::FaultGenerator;
use crate::generator::Generator;

pub(super) const UPGRADE: FaultGenerator = FaultGenerator {
    is_stated: |scenario| {
        (scenario.upgrades.old_client_probability.iter()).any(|rate| !rate.is_zero())
    },
    add_initial_steps: Some(|generator| generator.add_upgrades()),
    add_aimed_steps: None,
};

/// One upgrade of one device. `None` means that it is postponed.
type UpgradeTime = Option<VirtualTime>;

impl Generator<'_> {
    fn add_upgrades(&mut self) {
        let versions = &self.features.contract.previous_versions;
        let key = self.key.derive_named("upgrades");
        // Whoever names a second build asks mostly about the two together.
        let has_separate_build = versions.iter().any(|version| version.is_separate_build);
        let is_selected = self.features.is_selected("upgrades")
            || has_separate_build && key.derive_named("separate build").draw_below(4) > 0;
        let old_probability = match &self.scenario.upgrades.old_client_probability {
            Some(probabilities) => probabilities.sample(key),
            None if has_separate_build => Probability::from_percent(50),
            None => Probability::ZERO,
        };
        if is_selected
            && self.features.is_fault_allowed(FaultKind::Upgrade)
            && old_probability > Probability::ZERO
        {
            for index in 0..versions.len() {
                self.add_version_upgrades(index, old_probability, key.derive(index as u64));
            }
        }
    }

    /// Makes some devices one version older, if they have the previous version `index`.
    fn add_version_upgrades(
        &mut self,
        index: usize,
        mut old_probability: Probability,
        key: RandomKey,
    ) {
        let upgrades = &self.scenario.upgrades;
        let old_backend_probability = upgrades.old_backend_probability.sample(key.derive(0));
        let contracts = self.features.contracts;
        let lacks_version = |contract: &Contract| contract.previous_versions.len() <= index;
        // A kind of client that is newer than that version never meets a backend that is upgraded first.
        let may_be_backend_old = contracts.shared.upgrade_order == UpgradeOrder::Any
            || !contracts.has_any_client(lacks_version);
        let is_backend_old = may_be_backend_old
            && key
                .derive_named("backend")
                .draw_bool(old_backend_probability)
            && self.features.is_fault_allowed(FaultKind::BackendCrash);
        let upgrade_probability = upgrades.upgrade_probability.sample(key.derive(2));
        let mut earliest_time = Some(VirtualTime::default());
        if is_backend_old {
            let backend_time = self.add_backend_upgrades(key.derive_named("services"));
            if self.features.contract.upgrade_order == UpgradeOrder::BackendFirst {
                old_probability = Probability::from_percent(100);
                earliest_time = backend_time;
            }
        }

        for client in self.list_clients() {
            let key = key.derive_named("clients").derive(client.0.into());
            if !key.draw_bool(old_probability) || lacks_version(contracts.get_contract(client)) {
                continue;
            }
            let can_restart = self.features.is_allowed_on(client, FaultKind::ClientCrash);
            let is_upgraded = can_restart && key.derive(0).draw_bool(upgrade_probability);
            let time = earliest_time
                .filter(|_| is_upgraded)
                .map(|earliest_time| self.targeting.draw_client_time(client, earliest_time, key));
            let downtime = self.draw_downtime(key);
            self.add_upgrade(client.into(), None, time, downtime);
            if let Some(time) = time {
                self.targeting.record_return(time + downtime, client);
            }
        }
    }

    /// Upgrades the services one by one, and returns when the last one is upgraded.
    fn add_backend_upgrades(&mut self, key: RandomKey) -> UpgradeTime {
        let is_postponed = self.features.contract.upgrade_order == UpgradeOrder::Any
            && key.derive_named("postponed").draw_below(2) == 0;
        let services = self.topology.list_services();
        let mut last_time = None;
        for (index, name) in (0..).zip(services) {
            let key = key.derive(index);
            // The earlier of two targeting leaves more time to the clients that must follow.
            let times = [0, 1].map(|index| {
                self.targeting
                    .draw_target(FaultKind::BackendCrash, key.derive(index))
                    .time
            });
            let time = times.into_iter().min().filter(|_| !is_postponed);
            let downtime = self.draw_downtime(key);
            self.add_upgrade(NodeId::Backend, (index > 0).then_some(name), time, downtime);
            last_time = last_time.max(time);
        }
        last_time
    }

    fn add_upgrade(
        &mut self,
        node: NodeId,
        service: Option<String>,
        time: UpgradeTime,
        downtime: VirtualDuration,
    ) {
        let upgrade = action::Upgrade {
            node,
            service,
            downtime: time.map_or(VirtualDuration::ZERO, |_| downtime),
            is_postponed: time.is_none(),
        };
        self.add_step(time.unwrap_or_default(), Action::Upgrade(upgrade));
    }
}
