//! Waiting for activity that an edit has started to end by itself.
//!
//! An engine may poll faster for any time after its user's last edit. A resend that gives up has the
//! same rate and the same end, but its messages contain an edit.

use crate::contract::FaultKind;
use crate::engine::Engine;
use crate::execution::checkers::meters::timer::{MIN_WINDOW, Overload};
use crate::execution::simulation::{Abort, Simulation};
use crate::time::VirtualDuration;

/// The windows that run at full cost, for an engine that counts its polls instead of reading a clock.
const INACTIVITY_WINDOW_COUNT: u32 = 55;
/// Meanwhile the clients are suspended for this long, which costs no events.
const INACTIVITY_SUSPENSION: VirtualDuration = VirtualDuration::from_secs(25 * 3600);

impl<E: Engine> Simulation<'_, E> {
    /// Returns the `overloads` that outlast a day without edits, and the resends that have ended.
    pub(super) fn wait_for_inactivity(
        &mut self,
        overloads: Vec<Overload>,
    ) -> Result<Vec<Overload>, Abort> {
        if overloads.is_empty() {
            return Ok(overloads);
        }
        let resends = self.find_resends()?;
        let can_suspend = self.survives_fault(FaultKind::Suspension);
        // The windows after the suspension are among those that an engine may count.
        let later_window_count = match can_suspend {
            true => u32::try_from(self.get_settlement_timeout().0 / MIN_WINDOW.0 + 1)
                .unwrap_or(u32::MAX),
            false => 0,
        };
        let window_count = INACTIVITY_WINDOW_COUNT.saturating_sub(later_window_count);
        let mut lasting = self.wait_for_windows(self.world.now, window_count, |other| {
            overloads
                .iter()
                .any(|overload| overload.class == other.class)
        })?;
        if !lasting.is_empty() && can_suspend {
            let devices = self.list_client_devices(None);
            self.run_while_suspended(&devices, |simulation| {
                simulation.run_until(simulation.world.now + INACTIVITY_SUSPENSION)
            })?;
            self.begin_idle_period(self.world.now);
            self.run_until(self.world.now + self.get_settlement_timeout())?;
            self.run_window()?;
            lasting.retain(|overload| self.has_similar_activity(overload));
        }
        add_ended_resends(&mut lasting, resends);
        Ok(lasting)
    }

    /// Returns the current overloads whose process sends the value of an edit with about every firing.
    /// It runs one window if there is an overload.
    pub(super) fn find_resends(&mut self) -> Result<Vec<Overload>, Abort> {
        self.evaluate_meter();
        let polling_timers = &self.checkers.meters.timers.polling_timers;
        if (self.idle.overloads.iter()).all(|overload| polling_timers.contains(&overload.class)) {
            return Ok(Vec::new());
        }
        self.checkers.meters.payloads.begin_search();
        self.run_window()?;
        let counts = self.checkers.meters.payloads.end_search();
        let mut overloads = self.list_overloads();
        overloads.retain(|overload| {
            (counts.get(&overload.process))
                .is_some_and(|&count| count >= 2 && 2 * count >= overload.activity.firing_count)
        });
        // This completes the window for the next evaluation.
        self.run_until(self.world.now + VirtualDuration(1))?;
        Ok(overloads)
    }
}

/// Adds those of `resends` that are not among the `lasting` overloads.
pub(super) fn add_ended_resends(lasting: &mut Vec<Overload>, resends: Vec<Overload>) {
    for resend in resends {
        if lasting.iter().all(|other| other.class != resend.class) {
            lasting.push(Overload {
                has_ended: true,
                ..resend
            });
        }
    }
}
