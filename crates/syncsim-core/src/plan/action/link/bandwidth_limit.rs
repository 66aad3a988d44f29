//! The bandwidth of one direction of a client's link.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use crate::id::{ClientId, StepId};
use crate::plan::action::Action;
use crate::plan::action::environment::Environment;
use crate::plan::action::kind::{ActionKind, WeakerFault, declare_properties};
use crate::plan::limits::{LimitError, MAX_BITS_PER_SECOND};
use crate::plan::parameters::LinkDirection;
use crate::time::VirtualTime;

/// One direction of the client's link has a limited bandwidth. That is a property of the device: it
/// holds from time 0 until the execution ends, whatever the step's time. Of several limits, the lowest applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Action::limit_bandwidth", deny_unknown_fields)]
pub struct LimitBandwidth {
    /// The client whose device has the link.
    pub client: ClientId,
    /// The direction that is limited.
    pub direction: LinkDirection,
    /// From 1 to [`MAX_BITS_PER_SECOND`]. All connections of the device share it.
    pub bits_per_second: u32,
}

impl ActionKind for LimitBandwidth {
    declare_properties! {
        name: "bandwidth_limit",
        node: client,
        client: client,
        restarts_process: false,
    }

    fn write_description(&self, output: &mut Formatter<'_>, _: StepId) -> fmt::Result {
        let verb = match self.direction {
            LinkDirection::Upload => "uploads",
            LinkDirection::Download => "downloads",
        };
        write!(
            output,
            "{} {verb} at most {} bit/s, also after the barrier",
            self.client, self.bits_per_second
        )
    }

    fn check_values(&self) -> Result<(), LimitError> {
        if !(1..=MAX_BITS_PER_SECOND).contains(&self.bits_per_second) {
            return Err(LimitError::Bandwidth(self.bits_per_second));
        }
        Ok(())
    }

    /// The world has built its links from [`Plan::list_bandwidth_limits`](crate::plan::Plan::list_bandwidth_limits).
    fn begin(&self, _: &mut dyn Environment) {}

    /// Returns the higher rates of the series 1, 2, 5, 10 and so on, the highest first.
    fn list_simpler_actions(&self) -> Vec<Action> {
        // A limit that still matters at 100 times the rate is weakened again by the next attempt.
        let max_rate = MAX_BITS_PER_SECOND.min(self.bits_per_second.saturating_mul(100));
        let powers = (0..=MAX_BITS_PER_SECOND.ilog10()).map(|exponent| 10_u32.pow(exponent));
        powers
            .flat_map(|power| [1, 2, 5].map(|factor| power.saturating_mul(factor)))
            .filter(|&rate| self.bits_per_second < rate && rate <= max_rate)
            .rev()
            .map(|bits_per_second| {
                Action::from(Self {
                    bits_per_second,
                    ..*self
                })
            })
            .collect()
    }

    fn find_weaker_fault(&self, _: VirtualTime) -> Option<WeakerFault> {
        None
    }
}
