//! What a farm waits for, and the command that helps.

use serde::Serialize;
use syncsim_farm::client::ClientError;
use syncsim_farm::id::StoreId;
use syncsim_farm::identity::Identity;
use syncsim_farm::message::NodeRole;
use syncsim_farm::registry::Expiry;

use super::StoreReport;

#[derive(Default, Serialize)]
pub(super) struct Diagnosis {
    /// The store nodes that a farm without a leader waits for.
    pub awaited_stores: Vec<StoreId>,
    /// Lines for the operator.
    pub advice: Vec<String>,
}

/// `error` is why no leader has answered. `directory` is an argument of the suggested commands.
pub(super) fn diagnose_farm(
    stores: &[StoreReport],
    expiries: &[Expiry],
    error: Option<&ClientError>,
    directory: &str,
) -> Diagnosis {
    let silent_stores: Vec<_> = stores.iter().filter(|store| store.role.is_none()).collect();
    let has_expired = |identity: Identity| {
        expiries
            .iter()
            .any(|expiry| expiry.identity == identity && expiry.has_passed())
    };
    let advise_on_store = |store: &&StoreReport| {
        let id = store.id;
        let replacement =
            format!("syncsim farm replace-node {directory} --node {id} --address HOST:PORT");
        if store.is_revoked {
            format!("  The key of store node {id} is revoked. Run: {replacement}")
        } else if has_expired(Identity::Store(id)) {
            format!(
                "  The certificate of store node {id} has expired. Run: syncsim farm renew {directory}"
            )
        } else {
            format!(
                "  Start store node {id} at {}. If it is lost permanently, run: {replacement}",
                store.address
            )
        }
    };
    let describe_stores = |stores: &[&StoreReport]| {
        let ids: Vec<_> = stores.iter().map(|store| store.id.to_string()).collect();
        format!(
            "store node{} {}",
            if ids.len() == 1 { "" } else { "s" },
            ids.join(", ")
        )
    };
    let mut diagnosis = Diagnosis::default();
    let advice = &mut diagnosis.advice;
    match error {
        None if silent_stores.is_empty() => {}
        None => {
            advice.push(format!(
                "The farm runs without {}, and tolerates fewer failures.",
                describe_stores(&silent_stores)
            ));
            advice.extend(silent_stores.iter().map(advise_on_store));
        }
        // The first expiry is that of the client itself.
        Some(ClientError::Unreachable(_)) if expiries.first().is_some_and(Expiry::has_passed) => {
            advice.push(format!(
                "This client's certificate has expired. Run: syncsim farm renew {directory}"
            ));
        }
        Some(ClientError::Unreachable(_)) if silent_stores.is_empty() => {
            let recovering_stores: Vec<_> = stores
                .iter()
                .filter(|node| node.role == Some(NodeRole::Recovering))
                .collect();
            diagnosis.awaited_stores = recovering_stores.iter().map(|store| store.id).collect();
            advice.push(match recovering_stores.is_empty() {
                true => "Every store node answers, but none leads. Check that the nodes reach each other.".to_owned(),
                false => format!(
                    "The farm waits for {} to catch up. If that does not end, the log there says why; if no node has data, restore a backup.",
                    describe_stores(&recovering_stores)
                ),
            });
        }
        Some(ClientError::Unreachable(_)) => {
            diagnosis.awaited_stores = silent_stores.iter().map(|store| store.id).collect();
            advice.push(format!(
                "The farm waits for {}.",
                describe_stores(&silent_stores)
            ));
            advice.extend(silent_stores.iter().map(advise_on_store));
            let empty_stores = Vec::from_iter(stores.iter().filter(|store| store.is_rebuilding));
            if !empty_stores.is_empty()
                && silent_stores.len() + empty_stores.len() > stores.len() / 2
            {
                advice.push(format!(
                    "  A replacement can lose confirmed data now, because the data of {} is missing too.",
                    describe_stores(&empty_stores)
                ));
            } else if silent_stores.len() > stores.len() / 2 {
                advice.push(format!(
                    "  Replacing more than {} of {} nodes at once can lose confirmed data. Check this machine's network first.",
                    stores.len() / 2,
                    stores.len()
                ));
            }
        }
        // Any other error is about this client, and says what to do.
        Some(_) => {}
    }
    let has_not_caught_up = |store: &&StoreReport| store.role.is_some() && !store.has_caught_up;
    let lagging_stores = Vec::from_iter(stores.iter().filter(has_not_caught_up));
    if error.is_none() && !lagging_stores.is_empty() {
        advice.push(format!(
            "The farm tolerates fewer failures until it has copied all confirmed data to {}. If that does not end, check the disk there and the network between the nodes.",
            describe_stores(&lagging_stores)
        ));
    }
    diagnosis
}
