//! Static names for timers that have crossed a process boundary.

use std::collections::BTreeSet;

/// A remote engine passes static names, so their number is bounded.
#[derive(Default)]
pub struct TimerNames(BTreeSet<&'static str>);

impl TimerNames {
    /// Returns a copy of `name` that is never freed.
    pub fn intern_name(&mut self, name: &str) -> &'static str {
        self.0.get(name).copied().unwrap_or_else(|| {
            let name = String::from(name).leak();
            self.0.insert(name);
            name
        })
    }
}
