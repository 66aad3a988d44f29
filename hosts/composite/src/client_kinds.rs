//! The contract of a build with `[[clients]]`, and the part of each kind in each version.

use std::collections::BTreeSet;

use syncsim_core::contract::{
    ClientKind, ClientShare, Contract, DeploymentError, EditKind, FaultKind,
};
use syncsim_runner::composition::VersionParts;

use crate::contract::{VersionError, combine_contracts, combine_versions};

/// Why the kinds of client of a build cannot run together.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientKindError {
    #[error(
        "the clients {first:?} and {second:?} have different values of `{key}` in their contracts; \
         it concerns the data that they share, so every kind must state the same"
    )]
    DifferentValue {
        first: String,
        second: String,
        key: &'static str,
    },
    #[error(
        "the previous version has the client {0:?}, which is not among the engine's `[[clients]]`, \
         so it has no version to be upgraded to"
    )]
    RemovedKind(String),
    #[error(
        "the previous version has no `[[clients]]`, and no kind of the engine has the engine name \
         of its client, {0:?}; give it a syncsim.toml whose `[[clients]]` names its kind"
    )]
    UnknownPredecessor(String),
    #[error("for the client {0:?}: {1}")]
    Version(String, VersionError),
    #[error("the contract of the client {0:?} is invalid: {1}")]
    Deployment(String, DeploymentError),
}

/// One kind of client in the versions that have it.
pub struct KindVersions {
    pub share: ClientShare,
    /// By the age of the version. It ends before the first version that lacks the kind.
    pub parts: Vec<usize>,
}

impl KindVersions {
    /// Returns the part of the version `age`, or of the oldest one that has the kind.
    pub fn get_part(&self, age: usize) -> usize {
        self.parts[age.min(self.parts.len() - 1)]
    }
}

/// Returns the kinds of the newest of `versions`. A version without `[[clients]]` precedes the kinds
/// that have the engine name of its client, which `get_engine_name` returns for a part.
pub fn list_kind_versions<'a>(
    versions: &[VersionParts],
    get_engine_name: impl Fn(usize) -> &'a str,
) -> Result<Vec<KindVersions>, ClientKindError> {
    let create_kind = |(share, part): &(ClientShare, usize)| KindVersions {
        share: share.clone(),
        parts: vec![*part],
    };
    let mut kinds: Vec<_> = versions[0].client_kinds.iter().map(create_kind).collect();
    for (age, version) in versions.iter().enumerate().skip(1) {
        let mut names = version.client_kinds.iter().map(|kind| &kind.0.name);
        if let Some(name) = names.find(|name| versions[0].find_kind_part(name).is_none()) {
            return Err(ClientKindError::RemovedKind(name.clone()));
        }
        let engine_name = get_engine_name(version.client);
        for kind in kinds.iter_mut().filter(|kind| kind.parts.len() == age) {
            if !version.client_kinds.is_empty() {
                kind.parts.extend(version.find_kind_part(&kind.share.name));
            } else if get_engine_name(kind.parts[age - 1]) == engine_name {
                kind.parts.push(version.client);
            }
        }
        if !kinds.is_empty() && kinds.iter().all(|kind| kind.parts.len() <= age) {
            return Err(ClientKindError::UnknownPredecessor(engine_name.into()));
        }
    }
    Ok(kinds)
}

/// Returns the contract of a build with `kinds`, of which there must be at least one.
pub fn combine_client_kinds<'a>(
    kinds: &[KindVersions],
    versions: &[VersionParts],
    get_contract: impl Fn(usize) -> &'a Contract,
) -> Result<Contract, ClientKindError> {
    let first = get_contract(kinds[0].parts[0]);
    let mut contracts = Vec::new();
    for kind in kinds {
        let name = &kind.share.name;
        if let Some(key) = find_different_key(first, get_contract(kind.parts[0])) {
            return Err(ClientKindError::DifferentValue {
                first: kinds[0].share.name.clone(),
                second: name.clone(),
                key,
            });
        }
        // A kind that is newer than a version may still meet the services of that version.
        let version_contracts = versions.iter().enumerate().map(|(age, version)| {
            let mut version = version.clone();
            let client = std::mem::replace(&mut version.client, kind.get_part(age));
            if version.services.is_empty() && client != version.client {
                version.services.push((String::new(), client));
            }
            let mut contract = combine_contracts(&version, &get_contract);
            contract.services.retain(|service| !service.name.is_empty());
            contract
        });
        let mut contract = combine_versions(version_contracts.collect())
            .map_err(|error| ClientKindError::Version(name.clone(), error))?;
        contract.previous_versions.truncate(kind.parts.len() - 1);
        contract
            .check_deployment()
            .map_err(|error| ClientKindError::Deployment(name.clone(), error))?;
        contracts.push(contract);
    }
    add_unknown_edit_kinds(kinds, &mut contracts, get_contract)?;
    let client_kinds = kinds.iter().zip(&contracts);
    let client_kinds =
        client_kinds.map(|(kind, contract)| ClientKind::new(kind.share.clone(), contract));
    Ok(Contract {
        client_kinds: client_kinds.collect(),
        ..Contract::combine_kinds(&contracts).expect("there is a kind")
    })
}

/// Returns the first key in which two kinds must agree and do not.
fn find_different_key(first: &Contract, second: &Contract) -> Option<&'static str> {
    let comparisons = [
        ("schema", first.schema == second.schema),
        (
            "conflict_policy",
            first.conflict_policy == second.conflict_policy,
        ),
        (
            "isolates_notebooks",
            first.isolates_notebooks == second.isolates_notebooks,
        ),
        ("upgrade_order", first.upgrade_order == second.upgrade_order),
    ];
    let mut comparisons = comparisons.into_iter();
    comparisons.find_map(|(key, is_equal)| (!is_equal).then_some(key))
}

/// A client shows the edits of the other kinds of its version, but need not know those that a later
/// version has added. Marks them as missing, so that it is upgraded before it must converge.
fn add_unknown_edit_kinds<'a>(
    kinds: &[KindVersions],
    contracts: &mut [Contract],
    get_contract: impl Fn(usize) -> &'a Contract,
) -> Result<(), ClientKindError> {
    let newest_edit_kinds: BTreeSet<EditKind> = contracts
        .iter()
        .flat_map(|contract| contract.edit_kinds.clone())
        .collect();
    for (kind, contract) in kinds.iter().zip(contracts) {
        let can_restart = contract.survived_faults.contains(&FaultKind::ClientCrash);
        for (index, version) in contract.previous_versions.iter_mut().enumerate() {
            let is_known = |edit_kind: &EditKind| {
                let mut parts = kinds.iter().filter_map(|kind| kind.parts.get(index + 1));
                parts.any(|&part| get_contract(part).edit_kinds.contains(edit_kind))
            };
            let unknown_kinds = newest_edit_kinds.iter().filter(|kind| !is_known(kind));
            version
                .missing_edit_kinds
                .extend(unknown_kinds.map(ToString::to_string));
            if !version.is_complete() && !can_restart {
                let error = DeploymentError::ImpossibleUpgrade(index);
                return Err(ClientKindError::Deployment(kind.share.name.clone(), error));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use syncsim_core::contract::{RegisterPolicy, is_fault_allowed};

    use super::*;

    const SERVICE_PART: usize = 0;

    fn create_version(kinds: &[(&str, usize)]) -> VersionParts {
        let create_kind = |&(name, part): &(&str, usize)| {
            let share = ClientShare {
                name: name.into(),
                weight: 1,
                max_count: None,
            };
            (share, part)
        };
        VersionParts {
            client: kinds[0].1,
            client_kinds: kinds.iter().map(create_kind).collect(),
            services: vec![("api".into(), SERVICE_PART)],
        }
    }

    fn combine_parts(
        versions: &[VersionParts],
        parts: &[Contract],
    ) -> Result<Contract, ClientKindError> {
        let kinds = list_kind_versions(versions, |_| "engine")?;
        combine_client_kinds(&kinds, versions, |index| &parts[index])
    }

    #[test]
    fn each_kind_keeps_its_faults_and_the_build_has_the_common_ones() {
        let mut parts = vec![Contract::default(); 3];
        parts[1].survived_faults.insert(FaultKind::Tab);
        parts[2].survived_faults.remove(&FaultKind::Wipe);
        let versions = [create_version(&[("web", 1), ("phone", 2)])];
        let contract = combine_parts(&versions, &parts).unwrap();
        let list_faults = |contract: &Contract| {
            [FaultKind::Tab, FaultKind::Wipe].map(|fault| is_fault_allowed(contract, fault))
        };
        let kinds = contract.list_kind_contracts();
        let faults = Vec::from_iter(kinds.map(|(name, contract)| (name, list_faults(&contract))));
        assert_eq!(faults, [("web", [true; 2]), ("phone", [false; 2])]);
        assert_eq!(list_faults(&contract), [false; 2]);
    }

    #[test]
    fn kinds_with_different_policies_are_refused() {
        let mut parts = vec![Contract::default(); 3];
        parts[2].conflict_policy.registers = RegisterPolicy::WallClock;
        let result = combine_parts(&[create_version(&[("web", 1), ("phone", 2)])], &parts);
        let expected = ClientKindError::DifferentValue {
            first: "web".into(),
            second: "phone".into(),
            key: "conflict_policy",
        };
        assert_eq!(result, Err(expected));
    }

    #[test]
    fn old_client_lacks_the_edit_kinds_that_a_new_kind_adds() {
        let mut parts = vec![Contract::default(); 4];
        for index in [1, 3] {
            parts[index].edit_kinds.remove(&EditKind::SetTag);
        }
        let versions = [
            create_version(&[("web", 1), ("phone", 2)]),
            create_version(&[("web", 3)]),
        ];
        let contract = combine_parts(&versions, &parts).unwrap();
        let [web, phone] = &contract.client_kinds[..] else {
            panic!("{contract:?}");
        };
        let missing_kinds = &web.previous_versions[0].missing_edit_kinds;
        assert_eq!(Vec::from_iter(missing_kinds), ["set_tag"]);
        assert!(phone.previous_versions.is_empty());
        assert!(phone.edit_kinds.contains(&EditKind::SetTag));
    }

    #[test]
    fn version_without_kinds_precedes_the_kinds_with_its_engine_name() {
        let list_parts = |previous: VersionParts| {
            let versions = [create_version(&[("web", 1), ("phone", 2)]), previous];
            let engine_names = ["server", "pwa", "app", "app", "other"];
            let kinds = list_kind_versions(&versions, |index| engine_names[index])?;
            Ok(Vec::from_iter(kinds.into_iter().map(|kind| kind.parts)))
        };
        let create_single_client = |client| VersionParts {
            client,
            ..VersionParts::default()
        };
        assert_eq!(
            list_parts(create_single_client(3)),
            Ok(vec![vec![1], vec![2, 3]])
        );
        let expected = ClientKindError::UnknownPredecessor("other".into());
        assert_eq!(list_parts(create_single_client(4)), Err(expected));
        let expected = ClientKindError::RemovedKind("watch".into());
        assert_eq!(list_parts(create_version(&[("watch", 3)])), Err(expected));
    }
}
