//! The `Engine` that starts each process on its part.

use syncsim_core::contract::Contract;
use syncsim_core::engine::invariant::Invariant;
use syncsim_core::engine::{
    BackendConfig, Client, ClientConfig, Context, Engine, EngineError, EngineOptions, EngineResult,
    Node,
};
use syncsim_core::model::Model;
use syncsim_core::plan::Plan;
use syncsim_runner::composition::VersionParts;
use syncsim_stdio::ModelFactory;

use crate::client_kinds::KindVersions;
use crate::node::{BoxedNode, Host};

pub struct CompositeEngine<M: Model> {
    pub contract: Contract,
    /// By the index of their part.
    pub hosts: Vec<Box<dyn Host<M>>>,
    /// The newest first. Each lists all its services that have a name.
    pub versions: Vec<VersionParts>,
    /// Empty for a build without `[[clients]]`.
    pub client_kinds: Vec<KindVersions>,
    pub model_factory: ModelFactory<M>,
    pub checks_convergence_only: bool,
}

/// Returns the part of the service `name` in the version `age`. A service that this version lacks
/// runs the oldest version that has it, but the main one takes over the disk of the old main one.
fn find_service_part(versions: &[VersionParts], age: usize, name: &str) -> usize {
    let is_main =
        (versions[0].services.first()).is_none_or(|main| main.0 == name) || name.is_empty();
    let find_part = |version: &VersionParts| {
        let main_part = (version.services.first()).map_or(version.client, |main| main.1);
        (version.find_service_part(name)).or(is_main.then_some(main_part))
    };
    (versions[..=age].iter().rev().find_map(find_part)).unwrap_or(versions[0].client)
}

impl<M: Model> Engine for CompositeEngine<M> {
    type Model = M;
    type Client = BoxedNode<dyn Client<M>>;
    type Backend = BoxedNode<dyn Node>;

    fn configure(_options: &EngineOptions) -> EngineResult<Self> {
        Err(EngineError::new(
            "a composite engine is created by `crate::run_task`",
        ))
    }

    fn get_contract(&self) -> Contract {
        self.contract.clone()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        let age = context.get_build_age() as usize;
        let kind = self
            .client_kinds
            .get(context.get_client_kind_index() as usize);
        let part = kind.map_or(self.versions[age].client, |kind| kind.get_part(age));
        (self.hosts[part].start_boxed_client(context, config)).map(BoxedNode)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        let age = context.get_build_age() as usize;
        let part = find_service_part(&self.versions, age, &context.get_process_plan().name);
        (self.hosts[part].start_boxed_backend(context, config)).map(BoxedNode)
    }

    fn checks_convergence_only(&self) -> bool {
        self.checks_convergence_only
    }

    /// Those of the newest version of each client, which also gives its contract.
    fn list_invariants(&self) -> Vec<Invariant<'_>> {
        if self.client_kinds.is_empty() {
            return self.hosts[self.versions[0].client].list_part_invariants();
        }
        let mut invariants = Vec::new();
        for (index, kind) in self.client_kinds.iter().enumerate() {
            let own_invariants = self.hosts[kind.get_part(0)]
                .list_part_invariants()
                .into_iter();
            invariants
                .extend(own_invariants.map(|invariant| invariant.restrict_to_client_kind(index)));
        }
        invariants
    }

    fn create_model(&self, plan: &Plan, contract: &Contract) -> M {
        (self.model_factory)(plan, contract)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_service_has_no_old_version_unless_it_is_the_main_one() {
        let versions = [
            VersionParts {
                client: 0,
                services: vec![("database".into(), 1), ("api".into(), 2)],
                ..VersionParts::default()
            },
            VersionParts {
                client: 3,
                ..VersionParts::default()
            },
        ];
        let find_parts =
            |age| ["database", "api"].map(|name| find_service_part(&versions, age, name));
        assert_eq!(find_parts(0), [1, 2]);
        assert_eq!(find_parts(1), [3, 2]);
    }
}
