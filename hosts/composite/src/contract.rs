//! The contract of several parts: it promises only what all of them promise.

use std::collections::BTreeSet;

use syncsim_core::contract::schema::Schema;
use syncsim_core::contract::{
    Contract, EditKind, FaultKind, ItemEffect, OptionalEditKind, PreviousVersion, Service,
};
use syncsim_core::time::VirtualDuration;
use syncsim_runner::composition::VersionParts;

/// Returns whether only a client's code meets the fault, so that no service has to declare it.
fn is_client_fault(kind: FaultKind) -> bool {
    match kind {
        FaultKind::ClientCrash
        | FaultKind::ErrorResponse
        | FaultKind::PermanentError
        | FaultKind::StaleResponse
        | FaultKind::AlteredResponse
        | FaultKind::Eviction
        | FaultKind::Tab
        | FaultKind::Background
        | FaultKind::Subscription
        | FaultKind::BandwidthLimit => true,
        FaultKind::MessageLoss
        | FaultKind::MessageDuplication
        | FaultKind::MessageReordering
        | FaultKind::Offline
        | FaultKind::ConnectionReset
        | FaultKind::HalfOpenConnection
        | FaultKind::BackendCrash
        | FaultKind::TornWrite
        | FaultKind::Suspension
        | FaultKind::LateJoin
        | FaultKind::Wipe
        | FaultKind::Restore
        | FaultKind::DeviceClone
        | FaultKind::ClockOffset
        | FaultKind::ClockDrift
        | FaultKind::ClockJump
        | FaultKind::Grant
        | FaultKind::Revoke
        | FaultKind::ReadOnlyMember
        | FaultKind::BackendRestore
        | FaultKind::Upgrade
        | FaultKind::ServiceCrash
        | FaultKind::DelayedWriteLoss
        | FaultKind::ThreadPause
        | FaultKind::StorageError => false,
    }
}

/// Why two versions cannot run together.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionError {
    #[error(
        "the engine and its previous version have different values of `{0}`, so no outcome of their \
         concurrent edits would be right for both"
    )]
    DifferentPolicy(&'static str),
    #[error("the previous version needs the service {0:?}, which the engine does not have")]
    RemovedService(String),
    #[error(
        "`{0}` of the previous version's schema is missing in the engine's, or has another type or \
         policy; a schema may only gain collections and fields"
    )]
    ChangedSchema(String),
}

/// Returns the contract of one version. That of its client's part says what clients do.
pub fn combine_contracts<'a>(
    version: &VersionParts,
    get_contract: impl Fn(usize) -> &'a Contract,
) -> Contract {
    let mut contract = get_contract(version.client).clone();
    if version.services.is_empty() {
        return contract;
    }
    let default = Contract::default();
    contract.part_transport_timeouts = [((0, None), contract.transport_timeout)].into();
    for (name, part) in &version.services {
        let mut service_contract = get_contract(*part).clone();
        (contract.part_transport_timeouts)
            .insert((0, Some(name.clone())), service_contract.transport_timeout);
        // A service that states no limit of its own leaves the client's in force.
        if service_contract.max_convergence_time == default.max_convergence_time {
            service_contract.max_convergence_time = contract.max_convergence_time;
        }
        if service_contract.idle_budget == default.idle_budget {
            service_contract.idle_budget = contract.idle_budget;
        }
        let client_faults = FaultKind::KNOWN
            .iter()
            .filter(|&&fault| is_client_fault(fault));
        service_contract.survived_faults.extend(client_faults);
        contract.weaken_system_promises(&service_contract);
    }
    // A pause has no effect on a part without threads, so one part with them suffices.
    let mut parts = version
        .services
        .iter()
        .map(|service| service.1)
        .chain([version.client]);
    if parts.any(|part| {
        get_contract(part)
            .survived_faults
            .contains(&FaultKind::ThreadPause)
    }) {
        contract.survived_faults.insert(FaultKind::ThreadPause);
    }
    let names = version.services.iter().map(|service| &service.0);
    contract.services = names.map(Service::new).collect();
    contract.previous_versions.clear();
    if contract.survived_faults.contains(&FaultKind::BackendCrash) {
        contract.survived_faults.insert(FaultKind::ServiceCrash);
    }
    contract
}

/// Returns the contract of all `versions`, the newest first. There must be at least one.
pub fn combine_versions(mut versions: Vec<Contract>) -> Result<Contract, VersionError> {
    let mut contract = versions.remove(0);
    if versions.is_empty() {
        return Ok(contract);
    }
    contract.part_transport_timeouts = ((0..).zip([&contract].into_iter().chain(&versions)))
        .flat_map(|(age, version)| list_transport_timeouts(age, version))
        .collect();
    for previous in &mut versions {
        check_compatibility(&contract, previous)?;
        if previous.services.len() < 2 {
            previous.survived_faults.insert(FaultKind::ServiceCrash);
        }
        contract.weaken_system_promises(previous);
        contract.weaken_client_promises(previous);
    }
    let can_restart = contract.survived_faults.contains(&FaultKind::ClientCrash);
    // A kind that cannot wait for an upgrade is made by no version.
    contract.edit_kinds.retain(|kind| {
        versions
            .iter()
            .all(|version| version.edit_kinds.contains(kind))
            || can_restart
                && OptionalEditKind::from_edit_kind(kind).is_none()
                && (kind.get_properties().effect != ItemEffect::Create || contract.schema.is_some())
    });
    let describe_version = |previous: &Contract| PreviousVersion {
        missing_edit_kinds: list_names(&contract.edit_kinds - &previous.edit_kinds),
        missing_fields: &list_fields(&contract) - &list_fields(previous),
        is_separate_build: true,
    };
    contract.previous_versions = versions.iter().map(describe_version).collect();
    contract.survived_faults.insert(FaultKind::Upgrade);
    Ok(contract)
}

/// Returns the entries of `part_transport_timeouts` for `version`, whose age is `age`.
fn list_transport_timeouts(
    age: u32,
    version: &Contract,
) -> Vec<((u32, Option<String>), VirtualDuration)> {
    if version.part_transport_timeouts.is_empty() {
        return vec![((age, None), version.transport_timeout)];
    }
    (version.part_transport_timeouts.iter())
        .map(|((_, name), &timeout)| ((age, name.clone()), timeout))
        .collect()
}

fn list_names(kinds: BTreeSet<EditKind>) -> BTreeSet<String> {
    kinds.iter().map(ToString::to_string).collect()
}

fn list_fields(contract: &Contract) -> BTreeSet<String> {
    (contract.schema.iter().flat_map(Schema::list_field_names)).collect()
}

/// Checks that `schema` has all of `previous`, with the same types and policies.
fn check_schema_extension(schema: &Schema, previous: &Schema) -> Result<(), VersionError> {
    for old in previous.get_collections() {
        let new = schema.find_collection(&old.name);
        let new = new.filter(|new| new.policy == old.policy);
        let new = new.ok_or_else(|| VersionError::ChangedSchema(old.name.clone()))?;
        for field in &old.fields {
            let declaration = new.find_field(&field.name);
            if declaration.is_none_or(|other| {
                (&other.field_type, other.policy) != (&field.field_type, field.policy)
            }) {
                return Err(VersionError::ChangedSchema(format!(
                    "{}.{}",
                    old.name, field.name
                )));
            }
        }
    }
    Ok(())
}

fn check_compatibility(contract: &Contract, previous: &Contract) -> Result<(), VersionError> {
    if contract.conflict_policy != previous.conflict_policy {
        return Err(VersionError::DifferentPolicy("conflict_policy"));
    }
    if let (Some(schema), Some(previous)) = (&contract.schema, &previous.schema) {
        check_schema_extension(schema, previous)?;
    }
    let is_removed = |service: &&Service| {
        !service.is_optional
            && !contract
                .services
                .iter()
                .any(|other| other.name == service.name)
    };
    match previous.services.iter().find(is_removed) {
        Some(service) => Err(VersionError::RemovedService(service.name.clone())),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use syncsim_core::contract::schema::{Collection, Field, FieldType};
    use syncsim_core::contract::{RegisterPolicy, TransportMode};

    use super::*;

    #[test]
    fn versions_promise_what_both_do_and_new_edit_kinds_wait_for_an_upgrade() {
        let mut newest = Contract::default();
        newest.survived_faults.insert(FaultKind::Grant);
        newest.edit_kinds = EditKind::list_model_kinds("notebook");
        let mut previous = Contract {
            transport_mode: TransportMode::Ordered,
            partial_cache: true,
            ..Contract::default()
        };
        previous.edit_kinds.remove(&EditKind::SetTag);
        let contract = combine_versions(vec![newest, previous]).unwrap();
        assert_eq!(contract.check_deployment(), Ok(()));
        assert_eq!(contract.transport_mode, TransportMode::Ordered);
        assert!(contract.partial_cache);
        assert_eq!(contract.edit_kinds, EditKind::NOTEBOOK_KINDS.into());
        let added_faults = &contract.survived_faults - &FaultKind::ALL.into();
        assert_eq!(added_faults, [FaultKind::Upgrade].into());
        let missing_kinds = &contract.previous_versions[0].missing_edit_kinds;
        assert_eq!(Vec::from_iter(missing_kinds), ["set_tag"]);
    }

    fn add_service(client: &Contract, service: &Contract) -> Contract {
        let version = VersionParts {
            client: 0,
            services: vec![("api".into(), 1)],
            ..VersionParts::default()
        };
        combine_contracts(&version, |index| [client, service][index])
    }

    #[test]
    fn only_a_stated_limit_of_a_service_raises_that_of_the_client() {
        let create_contract = |seconds, idle_budget| Contract {
            max_convergence_time: VirtualDuration::from_secs(seconds),
            idle_budget,
            ..Contract::default()
        };
        let client = create_contract(20, 10);
        for (service, expected) in [
            (Contract::default(), &client),
            (create_contract(5, 1), &client),
            (create_contract(30, 40), &create_contract(30, 40)),
        ] {
            let contract = add_service(&client, &service);
            assert_eq!(contract.max_convergence_time, expected.max_convergence_time);
            assert_eq!(contract.idle_budget, expected.idle_budget);
        }
    }

    #[test]
    fn each_part_keeps_its_transport_timeout() {
        let [short, long] = [60, 7200].map(VirtualDuration::from_secs);
        let client = Contract {
            transport_timeout: long,
            ..Contract::default()
        };
        let newest = add_service(&client, &Contract::default());
        let contract = combine_versions(vec![newest, Contract::default()]).unwrap();
        assert_eq!(contract.transport_timeout, long);
        let expected = [
            ((0, None), long),
            ((0, Some("api".into())), short),
            ((1, None), short),
        ];
        assert_eq!(contract.part_transport_timeouts, expected.into());
    }

    fn create_schema_contract(collections: &[(&str, &[&str])]) -> Contract {
        let collections = collections.iter().map(|&(name, fields)| {
            Collection::new(
                name,
                fields
                    .iter()
                    .map(|name| Field::new(name, FieldType::Register)),
            )
        });
        Contract::from_schema(Schema::new(collections).unwrap())
    }

    #[test]
    fn schema_may_gain_fields_and_collections_but_not_lose_them() {
        let previous = create_schema_contract(&[("card", &["title"])]);
        let newest = create_schema_contract(&[("card", &["title", "color"]), ("board", &["name"])]);
        let contract = combine_versions(vec![newest.clone(), previous.clone()]).unwrap();
        assert_eq!(contract.check_deployment(), Ok(()));
        assert_eq!(contract.edit_kinds, newest.edit_kinds);
        let version = &contract.previous_versions[0];
        assert_eq!(
            Vec::from_iter(&version.missing_fields),
            ["board.name", "card.color"]
        );
        let known_kinds = contract
            .edit_kinds
            .iter()
            .filter(|kind| version.has_edit_kind(kind));
        assert_eq!(
            known_kinds.cloned().collect::<BTreeSet<_>>(),
            previous.edit_kinds
        );
        let result = combine_versions(vec![previous, newest]);
        assert_eq!(
            result,
            Err(VersionError::ChangedSchema("card.color".into()))
        );
    }

    #[test]
    fn incompatible_versions_are_refused() {
        let mut other_policy = Contract::default();
        other_policy.conflict_policy.registers = RegisterPolicy::WallClock;
        let other_service = Contract {
            services: vec![Service::new("queue")],
            ..Contract::default()
        };
        for (previous, expected) in [
            (
                other_policy,
                VersionError::DifferentPolicy("conflict_policy"),
            ),
            (other_service, VersionError::RemovedService("queue".into())),
        ] {
            let result = combine_versions(vec![Contract::default(), previous]);
            assert_eq!(result, Err(expected));
        }
    }
}
