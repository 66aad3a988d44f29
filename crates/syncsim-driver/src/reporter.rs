//! What a client tells the oracles.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;

use serde::Serialize;
use serde_json::json;
use syncsim_core::boundary::types::*;
use syncsim_core::engine::EngineError;

/// Reports to the simulator. Clone it into any thread or task; none of its methods waits.
#[derive(Clone, Debug)]
pub struct Reporter(Arc<File>);

macro_rules! define_reports {
    (
        reports { $($(#[$doc:meta])* fn $name:ident(&mut self $(, $argument:ident: $type:ty)*);)* }
        $($other_sections:tt)*
    ) => {
        impl Reporter {$(
            $(#[$doc])*
            pub fn $name(&self $(, $argument: $type)*) {
                self.send_message(stringify!($name), json!({$(stringify!($argument): $argument),*}));
            }
        )*}
    };
}

syncsim_core::with_declared_calls!(define_reports);

impl Reporter {
    pub(crate) fn new(channel: File) -> Self {
        Self(Arc::new(channel))
    }

    /// Fails the `engine_error` oracle.
    pub fn report_error(&self, error: &EngineError) {
        self.send_message(
            "error",
            json!({"kind": error.get_kind(), "message": error.to_string()}),
        );
    }

    /// The host takes each write whole, so the lines of several threads do not mix.
    pub(crate) fn send_message(&self, key: &str, value: impl Serialize) {
        let mut line =
            serde_json::to_vec(&BTreeMap::from([(key, value)])).expect("the value is valid JSON");
        line.push(b'\n');
        (&*self.0)
            .write_all(&line)
            .expect("the process host accepts every write");
    }
}
