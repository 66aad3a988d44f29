//! Telling a leaked value from binary data that spells it by chance.
//!
//! After a match that is not in quotes, the plan is executed with renamed values, and then once more for
//! its result. So a trace never contains the control run.

use crate::engine::Engine;
use crate::execution::checkers::oracle::digest::ClientStates;
use crate::execution::simulation::{Abort, Simulation};
use crate::result::Oracle;
use crate::stage::{IsolationControl, PassedProbes};

impl<E: Engine> Simulation<'_, E> {
    /// Call it before the first stage.
    pub(in crate::execution) fn skip_probes(&mut self, passed_probes: PassedProbes) {
        self.idle.passed_probes = passed_probes;
        let control = passed_probes.get_isolation_control();
        self.checkers.set_isolation_control(self.plan, control);
        if control == IsolationControl::Running {
            self.value_renamer = Some(Default::default());
            self.world.tracer.observer.begin_probe();
        }
    }

    /// Evaluates the oracles of the whole history, unless the control run is due or ends here.
    pub(in crate::execution) fn check_history(
        &mut self,
        settled: &ClientStates<E::Model>,
    ) -> Result<(), Abort> {
        let passed_probes = self.idle.passed_probes;
        let restart = |control| Abort::ProbePassed(passed_probes.add_control(control).into());
        if let Some(renamer) = &self.value_renamer {
            return Err(restart(
                match !renamer.has_failed && self.checkers.has_only_chance_matches() {
                    true => IsolationControl::ChanceMatch,
                    false => IsolationControl::Leak,
                },
            ));
        }
        let is_control_due = passed_probes.get_isolation_control() == IsolationControl::NotRun
            && self.checkers.has_uncertain_leak();
        let now = self.world.now;
        let result =
            (self.checkers).check_history(&self.model, settled, self.has_visible_edit, now);
        result.map_err(|violation| match violation.oracle {
            Oracle::Isolation if is_control_due => restart(IsolationControl::Running),
            _ => violation.into(),
        })
    }
}
