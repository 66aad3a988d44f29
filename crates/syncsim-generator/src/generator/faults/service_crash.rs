//! Crashes and partitions of single services.

use syncsim_core::contract::FaultKind;
use syncsim_core::id::NodeId;
use syncsim_core::plan::action::{ServiceCrash, ServiceFailure};

use super::FaultGenerator;
use crate::generator::Generator;

pub(super) const SERVICE_CRASH: FaultGenerator = FaultGenerator {
    is_stated: |scenario| !scenario.services.crash_count.is_zero(),
    add_initial_steps: None,
    add_aimed_steps: Some(|generator, _| generator.add_service_crashes()),
};

impl Generator<'_> {
    fn add_service_crashes(&mut self) {
        let services = self.topology.list_services();
        if services.len() < 2 {
            return;
        }
        let count = &self.scenario.services.crash_count;
        let partition_probability = (self.scenario.services.partition_probability)
            .sample(self.key.derive_named("service_partitions"));
        let may_be_silent = (self.features).is_fault_allowed(FaultKind::HalfOpenConnection);
        for key in self.draw_fault_keys("service_crashes", FaultKind::ServiceCrash, count) {
            let duration = self.draw_downtime(key);
            let target = self
                .targeting
                .draw_period(FaultKind::ServiceCrash, duration, key);
            let is_partition = key.derive_named("failure").draw_bool(partition_probability);
            let (at, failure) = if is_partition {
                let silent = may_be_silent && key.derive_named("silent").draw_below(2) == 0;
                (target.time, ServiceFailure::Partition { silent })
            } else {
                let (at, crash) = self.draw_crash(NodeId::Backend, target, duration, key);
                let failure = ServiceFailure::Crash {
                    trigger: crash.trigger,
                    unsynced_writes: crash.unsynced_writes,
                };
                (at, failure)
            };
            let index = key
                .derive_named("service")
                .draw_below(services.len() as u64);
            let crash = ServiceCrash {
                service: services[index as usize].clone(),
                failure,
                duration,
            };
            self.add_step(at, crash.into());
            self.targeting.record_return(at + duration, target.client);
        }
    }
}
