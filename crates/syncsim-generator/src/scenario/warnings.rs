//! Values of a scenario file that are valid but probably mistakes.

use syncsim_core::time::describe_month_unit;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::{Scenario, ScenarioError, find_span};
use crate::generator::compute_latest_barrier;

const MAX_WARNING_COUNT: usize = 20;

impl Scenario {
    /// Returns a message for each probable mistake in a scenario file, which may be invalid.
    pub fn list_warnings(text: &str) -> Vec<String> {
        let Ok(document) = DeTable::parse(text) else {
            return Vec::new();
        };
        let document = Spanned::new(document.span(), DeValue::Table(document.into_inner()));
        let mut warnings = Vec::new();
        let mut values = vec![&document];
        while let Some(value) = values.pop() {
            match value.get_ref() {
                DeValue::Table(table) => values.extend(table.values()),
                DeValue::Array(array) => values.extend(array.iter()),
                DeValue::String(duration) => warnings.extend(
                    describe_month_unit(duration).map(|problem| (Some(value.span()), problem)),
                ),
                _ => {}
            }
        }
        if let Ok(scenario) = Self::parse(text) {
            let barrier = compute_latest_barrier(&scenario, true);
            let cause = match barrier.0 < scenario.duration.get_bounds().1 {
                true => "`sessions.max_device_time` with a `session_count` of 1",
                false => "`duration`",
            };
            for index in scenario.list_unreached_phases(true) {
                let span = find_span(document.get_ref(), &format!("phases.{index}.start"));
                let problem = format!(
                    "`phases.{index}` has no effect, because {cause} ends every plan by {barrier}"
                );
                warnings.push((span, problem));
            }
        }
        warnings.sort_by_key(|(span, _)| span.as_ref().map(|span| span.start));
        let locate_warning =
            |(span, problem): (_, String)| ScenarioError::new(text, span, &problem);
        (warnings.into_iter().take(MAX_WARNING_COUNT))
            .map(|warning| locate_warning(warning).message)
            .collect()
    }

    /// Returns the index of each phase that starts before the barrier in no plan.
    ///
    /// `allows_suspension` states whether the engine's contract has that fault.
    pub fn list_unreached_phases(&self, allows_suspension: bool) -> Vec<usize> {
        let barrier = compute_latest_barrier(self, allows_suspension);
        (0..self.phases.len())
            .filter(|&index| self.phases[index].start.get_bounds().0 >= barrier.0)
            .collect()
    }
}
