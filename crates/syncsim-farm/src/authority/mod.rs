//! The farm's certificate authority: it issues, renews and revokes certificates, and signs the
//! [registry](crate::registry) that says so.
//!
//! A command opens the [`Authority`], merges what the store nodes know, makes its changes, saves
//! them and publishes them.

pub(crate) mod error;
mod farm_setup;
mod issuer;
mod merge;
mod publication;
mod storage;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{KeyPair, PublicKeyData};

use self::error::AuthorityError;
use self::issuer::{CertificateIssuer, generate_key};
pub use self::publication::{Delivery, NodeView};
use crate::config::{CONFIG_VERSION, ConfigError, FarmAccess, FarmDirectory, validate_access};
use crate::id::{StoreId, generate_random_u64};
use crate::identity::Identity;
use crate::registry::{
    Certificate, EXPIRY_WARNING_PERIOD, Expiry, FIRST_GENERATION, HolderRecord, Issuance,
    MAX_GENERATION, Registry, RevocationId, SignedRegistry,
};

pub const DEFAULT_VALIDITY: Duration = Duration::from_secs(365 * 86_400);
pub const MAX_VALIDITY: Duration = Duration::from_secs(36_500 * 86_400);
/// The upper bits of a team's or the workers' generation are the Unix time of the last revocation,
/// and these lower ones that of the key. So no key's clock reaches the next revocation. That order
/// revokes the certificates of earlier releases, which have no [`HolderRecord::revocation_ids`].
const KEY_BIT_COUNT: u32 = 28;
const MAX_CLOCK_MILLIS: u64 = (1 << 42) - 1;
/// In these units, [`MAX_CLOCK_MILLIS`] just fits the upper and the lower bits.
const REVOCATION_UNIT_MILLIS: u64 = 1 << 6;
const KEY_UNIT_MILLIS: u64 = 1 << 14;

/// The authority of a farm directory. Changes stay in memory until [`Self::save`].
pub struct Authority {
    /// The clock of new generations.
    pub wall_clock: fn() -> SystemTime,
    directory: FarmDirectory,
    /// The farm with the addresses of its configuration files.
    farm: FarmAccess,
    issuer: CertificateIssuer,
    /// The self-signed certificate of `issuer`.
    root_certificate: Certificate,
    /// The next registry. Its version is incremented when it is saved.
    registry: Registry,
    saved_registry: Option<SignedRegistry>,
    /// Private keys that are not saved yet.
    new_keys: BTreeMap<Identity, KeyPair>,
    /// The store nodes that have sent their registries.
    queried_stores: BTreeSet<StoreId>,
    /// Where the store nodes that this command has revoked were running.
    revoked_addresses: Vec<(StoreId, String)>,
    /// Excludes other commands.
    _lock: File,
}

impl Authority {
    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }

    /// Returns the `farm` table for a new configuration file, with the current addresses.
    pub fn get_farm_access(&self) -> FarmAccess {
        let get_address =
            |(id, configured)| self.registry.get_store_address(id).unwrap_or(configured);
        let addresses = self.farm.list_stores().map(get_address).map(str::to_owned);
        FarmAccess::new(self.farm.cluster_id, addresses.collect())
    }

    /// Creates another key for `identity`. Its earlier keys stay valid.
    pub fn issue_key(
        &mut self,
        identity: &Identity,
        validity: Option<Duration>,
    ) -> Result<(), ConfigError> {
        let generation = match self.directory.is_generated() {
            true => self.choose_next_generation(identity)?,
            false => FIRST_GENERATION,
        };
        let max_generation = match identity {
            Identity::Store(_) => MAX_GENERATION,
            _ => u64::MAX - 1,
        };
        if generation > max_generation {
            return Err(AuthorityError::TooManyKeys(identity.clone()).into());
        }
        let key = generate_key()?;
        let validity = validity.unwrap_or(self.registry.validity);
        let certificate = self.certify_key(identity, &key, generation, validity)?;
        let record = self.edit_record(identity)?;
        record.generation = generation;
        record.certificates.push(certificate);
        self.new_keys.insert(identity.clone(), key);
        Ok(())
    }

    /// Certifies the keys of `identity` again, for `validity` from now on.
    pub fn renew(
        &mut self,
        identity: &Identity,
        validity: Option<Duration>,
    ) -> Result<(), ConfigError> {
        if self.edit_record(identity)?.certificates.is_empty() {
            return Err(AuthorityError::NoCertificate(identity.clone()).into());
        }
        let validity = validity.unwrap_or(self.registry.validity);
        self.reissue_certificates(identity, validity)
    }

    /// Renews the certificates that expire soon, unless the renewed ones would too.
    pub fn renew_expiring(&mut self) -> Result<(), ConfigError> {
        let is_useful = self.registry.validity > EXPIRY_WARNING_PERIOD;
        self.renew_matching(|expiry| is_useful && expiry.is_near())
    }

    pub fn renew_matching(&mut self, is_due: impl Fn(&Expiry) -> bool) -> Result<(), ConfigError> {
        let expiries = Vec::from_iter(self.registry.list_expiries().filter(is_due));
        for expiry in &expiries {
            self.renew(&expiry.identity, None)?;
        }
        Ok(())
    }

    /// Revokes every certificate of `identity`, also those that the registry does not list.
    pub fn revoke(&mut self, identity: &Identity) -> Result<(), ConfigError> {
        let min_generation = self.choose_min_generation(identity)?;
        let record = self.edit_record(identity)?;
        record.generation = min_generation - 1;
        record.revoke_below(min_generation);
        self.add_revocation_id(identity)?;
        if let Identity::Store(id) = *identity {
            let address = self.get_farm_access().store_addresses[id as usize - 1].clone();
            (self.edit_record(identity)?.revoked_addresses).insert(address.clone());
            self.revoked_addresses.push((id, address));
        }
        Ok(())
    }

    /// Revokes the certificates of `identity` but those of its newest generation. For a team or the
    /// workers, those move to a generation above that of every unreported key.
    pub fn revoke_old_keys(&mut self, identity: &Identity) -> Result<(), ConfigError> {
        let record = self.edit_record(identity)?;
        if let [.., previous, newest] = &record.certificates[..]
            && previous.issuance.generation == newest.issuance.generation
            && !matches!(identity, Identity::Store(_))
        {
            return Err(AuthorityError::ConcurrentKeys(identity.clone()).into());
        }
        let newest = record.certificates.last();
        record.revoke_below(newest.map_or(record.generation, |key| key.issuance.generation));
        let certificates = record.certificates.clone();
        if matches!(identity, Identity::Store(_)) {
            return Ok(());
        }
        self.add_revocation_id(identity)?;
        // A silent node may have a revocation of the newest key, which a higher generation would undo.
        let has_silent_node = self.queried_stores.len() < self.farm.store_addresses.len();
        if certificates.is_empty() || has_silent_node {
            return Ok(());
        }
        let generation = self.choose_min_generation(identity)?;
        self.keep_only_keys(identity, certificates, generation)
    }

    /// Moves `certificates` to `generation`, and revokes all below it.
    fn keep_only_keys(
        &mut self,
        identity: &Identity,
        mut certificates: Vec<Certificate>,
        generation: u64,
    ) -> Result<(), ConfigError> {
        for certificate in &mut certificates {
            *certificate = self.move_key(identity, certificate, generation)?;
        }
        let record = self.edit_record(identity)?;
        record.generation = generation - u64::from(certificates.is_empty());
        record.certificates = certificates;
        record.revoke_below(generation);
        Ok(())
    }

    /// Certifies a key again at `generation`, with the same expiry.
    fn move_key(
        &mut self,
        identity: &Identity,
        certificate: &Certificate,
        generation: u64,
    ) -> Result<Certificate, ConfigError> {
        let validity = certificate.expiry_time.duration_since(SystemTime::now());
        self.certify_key(
            identity,
            certificate,
            generation,
            validity.unwrap_or_default(),
        )
    }

    /// Revokes store node `id`, and issues the key of its successor at `address`.
    pub fn replace_store(&mut self, id: StoreId, address: &str) -> Result<(), ConfigError> {
        let identity = Identity::Store(id);
        self.revoke(&identity)?;
        self.edit_record(&identity)?.address = Some(address.to_owned());
        validate_access(CONFIG_VERSION, &self.get_farm_access())
            .map_err(AuthorityError::InvalidAddress)?;
        self.issue_key(&identity, None)
    }

    /// Replaces the authority's key. The keys that the registry lists are renewed, and
    /// anything else that the old key has signed becomes invalid.
    pub fn rotate(&mut self) -> Result<(), ConfigError> {
        let stores = self.farm.list_stores().map(|(id, _)| Identity::Store(id));
        for identity in stores.chain([Identity::Worker]) {
            if !self.registry.holders.contains_key(&identity) {
                return Err(AuthorityError::UnknownKey(identity).into());
            }
        }
        let index = self.registry.authorities.len();
        let successor = CertificateIssuer::new(self.farm.cluster_id, index, generate_key()?);
        (self.registry.authorities).push(self.issuer.certify_successor(&successor)?);
        self.root_certificate = successor.create_root_certificate()?;
        self.issuer = successor;
        self.registry.is_rotation_provisional = !self.has_queried_majority();
        let identities: Vec<_> = self.registry.holders.keys().cloned().collect();
        for identity in &identities {
            self.reissue_certificates(identity, self.registry.validity)?;
        }
        Ok(())
    }

    fn reissue_certificates(
        &mut self,
        identity: &Identity,
        validity: Duration,
    ) -> Result<(), ConfigError> {
        let mut certificates = self.edit_record(identity)?.certificates.clone();
        for certificate in &mut certificates {
            let generation = certificate.issuance.generation;
            *certificate = self.certify_key(identity, certificate, generation, validity)?;
        }
        self.edit_record(identity)?.certificates = certificates;
        Ok(())
    }

    fn certify_key(
        &mut self,
        identity: &Identity,
        key: &impl PublicKeyData,
        generation: u64,
        validity: Duration,
    ) -> Result<Certificate, ConfigError> {
        let issuance = self.create_issuance(generation);
        let ids = self.edit_record(identity)?.revocation_ids.clone();
        // A store node's replacement from a restored directory must run until a command has merged both.
        let ids = (!matches!(identity, Identity::Store(_))).then_some(&ids);
        Ok((self.issuer).issue_certificate(identity, key, issuance, ids, validity)?)
    }

    fn add_revocation_id(&mut self, identity: &Identity) -> Result<(), AuthorityError> {
        let id = generate_random_u64() as RevocationId;
        self.edit_record(identity)?.revocation_ids.insert(id);
        Ok(())
    }

    fn has_queried_majority(&self) -> bool {
        self.queried_stores.len() > self.farm.store_addresses.len() / 2
    }

    fn read_clock_millis(&self) -> u64 {
        let elapsed = (self.wall_clock)().duration_since(UNIX_EPOCH);
        (elapsed.unwrap_or_default().as_millis() as u64).min(MAX_CLOCK_MILLIS)
    }

    /// Returns the generation below which a revocation ends the keys of `identity`. For a team or the
    /// workers it is also above the keys that another copy of the authority's directory has issued
    /// unreported, whatever its clock.
    fn choose_min_generation(&mut self, identity: &Identity) -> Result<u64, AuthorityError> {
        let generation = self.choose_next_generation(identity)?;
        let time = self.read_clock_millis() / REVOCATION_UNIT_MILLIS;
        let upper_bits = ((generation >> KEY_BIT_COUNT) + 1).max(time);
        Ok(match identity {
            Identity::Store(_) => generation,
            _ => upper_bits.saturating_mul(1 << KEY_BIT_COUNT),
        })
    }

    /// Returns a generation above that of every known key of `identity`.
    fn choose_next_generation(&mut self, identity: &Identity) -> Result<u64, AuthorityError> {
        // A farm that began without a registry may have unlisted keys of the first generation.
        let known_generation = self.edit_record(identity)?.generation.max(FIRST_GENERATION);
        let generation = known_generation.saturating_add(1);
        let upper_part = generation >> KEY_BIT_COUNT << KEY_BIT_COUNT;
        Ok(match identity {
            Identity::Store(_) => generation,
            _ => generation.max(upper_part | (self.read_clock_millis() / KEY_UNIT_MILLIS)),
        })
    }

    fn create_issuance(&self, generation: u64) -> Issuance {
        Issuance {
            generation,
            registry_version: self.registry.version + 1,
        }
    }

    fn edit_record(&mut self, identity: &Identity) -> Result<&mut HolderRecord, AuthorityError> {
        let store_count = self.farm.store_addresses.len() as u64;
        if let Identity::Store(id) = *identity
            && !(1..=store_count).contains(&id)
        {
            return Err(AuthorityError::UnknownStore { id, store_count });
        }
        let record = self.registry.holders.entry(identity.clone()).or_default();
        record.version = self.registry.version + 1;
        Ok(record)
    }
}
