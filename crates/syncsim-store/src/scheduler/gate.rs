//! What a worker needs for the tasks of one gate.

use syncsim_farm::message::BuildKey;
use syncsim_runner::ContainmentLevel;

use super::event::GateDefinition;

pub(super) struct Gate {
    pub definition: GateDefinition,
    /// Those of `definition.builds`, in their order.
    pub build_keys: Vec<BuildKey>,
}

impl Gate {
    pub fn new(definition: GateDefinition) -> Self {
        let builds = definition.builds.iter();
        let build_keys = builds.map(|(manifest, environment)| BuildKey {
            digest: manifest.digest,
            environment: environment.clone(),
        });
        Self {
            build_keys: build_keys.collect(),
            definition,
        }
    }

    pub fn has_native_build(&self) -> bool {
        let mut keys = self.build_keys.iter();
        keys.any(|key| key.environment.containment_level != ContainmentLevel::Wasm)
    }
}
