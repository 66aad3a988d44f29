//! The errors of a farm's certificate authority.

use crate::config::invalid_setting::InvalidSetting;
use crate::encoding::OUTDATED_STORE_MESSAGE;
use crate::id::StoreId;
use crate::identity::Identity;
use crate::registry::MAX_GENERATION;

/// Why the authority refuses a change.
#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    #[error("the farm has no store node {id}; its nodes are 1 to {store_count}")]
    UnknownStore { id: StoreId, store_count: u64 },
    #[error("{0} has no valid certificate in the registry; issue one with {command}", command = get_issuing_command(.0))]
    NoCertificate(Identity),
    #[error(
        "{0} has reached the highest generation of keys, which is {MAX_GENERATION} for a store node"
    )]
    TooManyKeys(Identity),
    #[error(
        "two copies of authority/ have issued keys of one generation for {0}, so none is \
         the newest; issue another with {command} and hand it out first", command = get_issuing_command(.0)
    )]
    ConcurrentKeys(Identity),
    #[error("{0}")]
    InvalidAddress(InvalidSetting),
    #[error(
        "the key of {0} is unknown, so it would be locked out; copy its certificate.pem back into \
         its directory of the farm, or issue a new key with {command}", command = get_issuing_command(.0)
    )]
    UnknownKey(Identity),
    #[error(
        "the farm's authority has been rotated, and authority/ has an earlier key; use the \
         authority/ directory that the rotation wrote"
    )]
    Superseded,
    #[error("store node {0} {OUTDATED_STORE_MESSAGE}")]
    OutdatedStore(StoreId),
}

fn get_issuing_command(identity: &Identity) -> &'static str {
    match identity {
        Identity::Store(_) => "`syncsim farm replace-node`",
        Identity::Client { .. } => "`syncsim farm add-team`",
        Identity::Operator => "`syncsim farm rotate-authority`",
        Identity::Worker => "`syncsim farm renew --workers --new-key`",
    }
}
