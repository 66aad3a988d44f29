//! The `syncsim farm` commands that use the authority's key.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use syncsim_farm::authority::{Authority, Delivery, NodeView};
use syncsim_farm::config::{ConfigFile, FarmDirectory, StoreConfig};
use syncsim_farm::id::StoreId;
use syncsim_farm::identity::{Identity, TeamName};
use syncsim_farm::registry::{Expiry, FIRST_GENERATION};
use syncsim_report::text::escape_control_characters;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::farm_processes::stop_processes;
use crate::arguments::AuthorityCommand;
use crate::error::{CliError, CliResult, ExitStatus};
use crate::local_farm::list_node_processes;
use crate::output::sync_tree;
use crate::terminal::{print_line, print_warning, quote_path};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The exit status is 4 if the change is saved, but the farm may not enforce it.
pub async fn run_authority_command(command: AuthorityCommand) -> CliResult<ExitStatus> {
    let (AuthorityCommand::Renew { directory, .. }
    | AuthorityCommand::Revoke { directory, .. }
    | AuthorityCommand::ReplaceNode { directory, .. }
    | AuthorityCommand::RotateAuthority { directory }
    | AuthorityCommand::Publish { directory }) = &command;
    let farm = FarmDirectory::new(directory);
    let (mut authority, nodes) = open_authority(&farm).await?;
    // A farm that has never run from its directory may run from copies of it.
    let has_run_here = has_run_from(&authority, &farm);
    let lines = match &command {
        AuthorityCommand::Renew {
            holder,
            valid_for,
            new_key,
            ..
        } => match holder.get_identity() {
            Some(identity) if *new_key => issue_key(&mut authority, &farm, &identity, *valid_for)?,
            identity => renew_certificates(&mut authority, identity, *valid_for)?,
        },
        AuthorityCommand::Revoke {
            holder,
            old_keys,
            force,
            ..
        } => {
            let identity = holder.get_identity().expect("clap requires a holder");
            if !force {
                check_team_is_known(
                    &authority,
                    &identity,
                    "pass --force to revoke it all the same",
                )?;
            }
            revoke_certificates(&mut authority, &identity, *old_keys)?
        }
        AuthorityCommand::ReplaceNode {
            node,
            address,
            force,
            ..
        } => {
            if !force {
                check_data_survives(&authority, &farm, &nodes, *node)?;
            }
            replace_node(&mut authority, &farm, *node, address).await?
        }
        AuthorityCommand::RotateAuthority { .. } => {
            authority.rotate()?;
            for NodeView { id, .. } in nodes.iter().filter(|node| !node.has_sent_registry) {
                print_warning(format_args!(
                    "store node {id} may have a revocation that this directory lacks; once it is back, run: syncsim farm publish {}",
                    quote_path(directory)
                ));
            }
            let title = "Rotated the authority. Every certificate but these is now invalid:";
            [
                vec![title.to_owned()],
                describe_expiries(&authority, |_| true),
            ]
            .concat()
        }
        AuthorityCommand::Publish { .. } => Vec::new(),
    };
    let revoked_id = match &command {
        AuthorityCommand::ReplaceNode { node, .. } => Some(*node),
        AuthorityCommand::Revoke {
            holder,
            old_keys: false,
            ..
        } => holder.node,
        _ => None,
    };
    let mut deliveries = authority.publish().await?;
    lines.iter().try_for_each(print_line)?;
    // A node that has just lost its key is no longer a part of the farm.
    deliveries.retain(|(id, _)| Some(*id) != revoked_id);
    let mut has_stopped_node = false;
    if revoked_id.is_some() || matches!(command, AuthorityCommand::Publish { .. }) {
        for id in authority.notify_revoked_stores().await? {
            has_stopped_node = true;
            print_line(format_args!(
                "The revoked machine of store node {id} has stopped"
            ))?;
        }
    }
    let is_read_at_start = is_stopped_on_loopback(&authority).await
        && (matches!(command, AuthorityCommand::Renew { .. }) || has_run_here);
    let is_enforced = is_read_at_start || (has_stopped_node && nodes.len() == 1);
    report_deliveries(&authority, directory, &deliveries, is_enforced)
}

/// The team's first connection gives the registry to the store nodes, so none needs to answer unless
/// the farm has had a registry without views.
pub async fn add_team(directory: &Path, team: &TeamName) -> CliResult<()> {
    let farm = FarmDirectory::new(directory);
    let (mut authority, _) = open_authority(&farm).await?;
    if authority.has_lacked_views() {
        distribute_views(&mut authority, &farm).await?;
    }
    let config_path = authority.add_team(team)?;
    sync_tree(&directory.join("clients"))?;
    print_line(config_path.display())
}

/// A node of protocol version 4 gives any team the whole registry until it has one with views, so
/// that must precede the key.
async fn distribute_views(authority: &mut Authority, farm: &FarmDirectory) -> CliResult<()> {
    let deliveries = authority.publish().await?;
    let unconfirmed = deliveries
        .iter()
        .find(|(_, delivery)| !matches!(delivery, Delivery::Confirmed));
    let Some((id, _)) = unconfirmed else {
        return Ok(());
    };
    let is_read_at_start = has_run_from(authority, farm) && is_stopped_on_loopback(authority).await;
    if is_read_at_start || authority.query_view_guard().await? {
        return Ok(());
    }
    Err(CliError::Incomplete(format!(
        "no team was added, because store node {id} has not confirmed the registry, and might give \
         the new team the names of the others; start that node with this version of syncsim, and \
         repeat the command"
    )))
}

/// Returns the authority with what the store nodes know, and their answers.
pub(super) async fn open_authority(farm: &FarmDirectory) -> CliResult<(Authority, Vec<NodeView>)> {
    let mut authority = Authority::open(farm)?;
    let expiries = Vec::from_iter(authority.get_registry().list_expiries());
    let nodes = authority.query_stores().await?;
    for Expiry { identity, .. } in expiries {
        if (authority.get_registry().holders[&identity].certificates).is_empty() {
            print_warning(format_args!(
                "a store node has a revocation that this directory lacked, so {identity} has no valid key"
            ));
        }
    }
    Ok((authority, nodes))
}

/// Returns false for a stalled node too, which still has its port and rereads no file.
async fn is_stopped_on_loopback(authority: &Authority) -> bool {
    let access = authority.get_farm_access();
    if !access.is_local() {
        return false;
    }
    for (_, address) in access.list_stores() {
        let connection = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await;
        if !matches!(connection, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused) {
            return false;
        }
    }
    true
}

/// Returns true if a store node has left its log from `farm up`, or its state, in `farm`.
fn has_run_from(authority: &Authority, farm: &FarmDirectory) -> bool {
    authority.get_farm_access().list_stores().any(|(id, _)| {
        let directory = farm.get_role_directory(&Identity::Store(id));
        directory.with_extension("log").exists() || directory.join("data/state.redb").exists()
    })
}

fn check_team_is_known(authority: &Authority, identity: &Identity, advice: &str) -> CliResult<()> {
    match identity {
        Identity::Client { team } if !authority.get_registry().holders.contains_key(identity) => {
            Err(CliError::InvalidInput(format!(
                "the farm's directory has no record of team {team}; {advice}"
            )))
        }
        _ => Ok(()),
    }
}

fn issue_key(
    authority: &mut Authority,
    farm: &FarmDirectory,
    identity: &Identity,
    validity: Option<Duration>,
) -> CliResult<Vec<String>> {
    check_team_is_known(authority, identity, "add it with `syncsim farm add-team`")?;
    authority.issue_key(identity, validity)?;
    Ok(vec![format!(
        "Wrote a new key to {}. Once every machine uses it, run `syncsim farm revoke` with --old-keys.",
        farm.get_role_directory(identity).display()
    )])
}

/// Without a `holder`, it renews all that are not revoked.
fn renew_certificates(
    authority: &mut Authority,
    holder: Option<Identity>,
    validity: Option<Duration>,
) -> CliResult<Vec<String>> {
    let identities: Vec<_> = match holder {
        Some(identity) => vec![identity],
        None => authority
            .get_registry()
            .list_expiries()
            .map(|expiry| expiry.identity)
            .collect(),
    };
    for identity in &identities {
        authority.renew(identity, validity)?;
    }
    let expiries = describe_expiries(authority, |identity| identities.contains(identity));
    Ok([vec!["Renewed:".to_owned()], expiries].concat())
}

fn describe_expiries(
    authority: &Authority,
    is_included: impl Fn(&Identity) -> bool,
) -> Vec<String> {
    (authority.get_registry().list_expiries())
        .filter(|expiry| is_included(&expiry.identity))
        .map(|expiry| format!("  {}, until {}", expiry.identity, expiry.format_time()))
        .collect()
}

fn revoke_certificates(
    authority: &mut Authority,
    identity: &Identity,
    keeps_newest_key: bool,
) -> CliResult<Vec<String>> {
    let subject = if keeps_newest_key {
        authority.revoke_old_keys(identity)?;
        "all keys but the newest"
    } else {
        authority.revoke(identity)?;
        "all keys"
    };
    Ok(vec![format!("Revoked {subject} of {identity}")])
}

/// Confirmed data is on a majority of the nodes, so only a minority may be empty at once.
fn check_data_survives(
    authority: &Authority,
    farm: &FarmDirectory,
    nodes: &[NodeView],
    replaced_id: StoreId,
) -> CliResult<()> {
    // Only a farm on loopback may run from the operator's directory.
    let has_intact_files = |id| {
        let config = StoreConfig::load(&farm.get_store_config_path(id));
        authority.get_farm_access().is_local()
            && config.is_ok_and(|config| syncsim_store::has_complete_data(&config))
    };
    let may_be_empty = |node: &&NodeView| {
        let registry = authority.get_registry();
        let has_lost_a_key = registry.is_revoked(&Identity::Store(node.id), FIRST_GENERATION);
        let lacks_data = match &node.status {
            Some(status) => status.may_lack_own_data(),
            None => has_lost_a_key || !has_intact_files(node.id),
        };
        node.id != replaced_id && lacks_data
    };
    let empty_ids: Vec<_> = nodes
        .iter()
        .filter(may_be_empty)
        .map(|node| node.id.to_string())
        .collect();
    if empty_ids.is_empty() || empty_ids.len() < nodes.len() / 2 {
        return Ok(());
    }
    Err(CliError::InvalidInput(format!(
        "replacing store node {replaced_id} could lose confirmed data, because node {} was \
         replaced or emptied and has not caught up, or does not answer; start the nodes that still \
         have their data first, or pass --force to accept the loss",
        empty_ids.join(" and ")
    )))
}

async fn replace_node(
    authority: &mut Authority,
    farm: &FarmDirectory,
    id: StoreId,
    address: &str,
) -> CliResult<Vec<String>> {
    authority.replace_store(id, address)?;
    // A process that runs from the node's directory must not outlive the move of its data.
    let mut processes = list_node_processes(farm.get_root());
    processes.retain(|process| process.name == format!("store-{id}"));
    stop_processes(farm.get_root(), &processes).await?;
    authority.save()?;
    let old_data_path = authority.write_replacement_config(id)?;
    let mut lines = vec![format!(
        "Revoked store node {id}. Copy {} to the machine at {address}, and run there: syncsim store --config store-{id}/store.toml",
        farm.get_role_directory(&Identity::Store(id)).display()
    )];
    lines.extend(
        old_data_path.map(|path| format!("The old data directory is now {}", path.display())),
    );
    if authority.get_farm_access().store_addresses.len() == 1 {
        lines.push("The farm has no other node to copy from, so put the old data or a backup into its data directory first.".to_owned());
    }
    Ok(lines)
}

/// `is_enforced` means that no node needs to confirm: the nodes are stopped, and their files have
/// the registry.
fn report_deliveries(
    authority: &Authority,
    directory: &Path,
    deliveries: &[(StoreId, Delivery)],
    is_enforced: bool,
) -> CliResult<ExitStatus> {
    let mut confirmed_ids = Vec::new();
    let mut has_refusal = false;
    for (id, delivery) in deliveries {
        match delivery {
            Delivery::Confirmed => confirmed_ids.push(id.to_string()),
            Delivery::Refused(error) => {
                has_refusal = true;
                let reason = error.to_string();
                print_warning(format_args!(
                    "store node {id} does not enforce the change: {}",
                    escape_control_characters(&reason)
                ));
            }
            Delivery::Unreachable(error) => print_warning(format_args!(
                "store node {id} did not answer ({error}); it gets the change from the first node, worker or client that has it"
            )),
        }
    }
    let version = authority.get_registry().version;
    if !confirmed_ids.is_empty() {
        print_line(format_args!(
            "Version {version} of the registry is in force on store nodes: {}",
            confirmed_ids.join(", ")
        ))?;
    }
    let is_delivered = !confirmed_ids.is_empty() || is_enforced;
    if is_delivered && !has_refusal {
        return Ok(ExitStatus::Success);
    }
    Err(CliError::Incomplete(format!(
        "version {version} of the registry is saved, but the farm may not enforce it yet; send it again with: syncsim farm publish {}",
        quote_path(directory)
    )))
}
