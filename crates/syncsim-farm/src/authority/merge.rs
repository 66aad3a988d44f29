//! Adopts what another copy of the authority's directory has decided.

use super::Authority;
use super::error::AuthorityError;
use crate::config::ConfigError;
use crate::identity::Identity;
use crate::registry::{HolderRecord, HolderRecords, SignedRegistry};

impl Authority {
    /// Adopts the keys and revocations of `other`, if this authority has signed it.
    pub(super) fn merge_registry(&mut self, other: &SignedRegistry) -> Result<(), ConfigError> {
        if !other.is_trusted_by(self.farm.cluster_id, &self.root_certificate) {
            return Ok(());
        }
        if !other.get_authority().has_same_key(&self.root_certificate) {
            return Err(AuthorityError::Superseded.into());
        }
        if other.content != self.registry && !self.registry.supersedes(&other.content) {
            self.saved_registry = None;
        }
        let own_records = self.registry.holders.clone();
        self.registry.merge(&other.content);
        for (identity, own_record) in own_records {
            if matches!(identity, Identity::Store(_))
                && let Some(other_record) = other.content.holders.get(&identity)
                && own_record.has_missed_key_of(other_record)
            {
                self.repeat_store_revocation(&identity, own_record, other_record)?;
            }
        }
        Ok(())
    }

    /// Revokes the key of `other_record` too. A replacement in `own_record` stays the node.
    fn repeat_store_revocation(
        &mut self,
        identity: &Identity,
        own_record: HolderRecord,
        other_record: &HolderRecord,
    ) -> Result<(), ConfigError> {
        let certificates = own_record.list_unrevoked_certificates(other_record);
        let record = self.edit_record(identity)?;
        (record.revoked_addresses).extend(other_record.address.clone());
        if !certificates.is_empty() {
            record.address = own_record.address;
        }
        let generation = record.generation.saturating_add(1);
        self.keep_only_keys(identity, certificates, generation)
    }

    /// Adopts the revocations of `records`, whose authority may no longer certify a key.
    pub(super) fn merge_revocations(&mut self, records: &HolderRecords) -> Result<(), ConfigError> {
        for (identity, other_record) in records {
            if self.registry.has_revocations(identity, other_record) {
                continue;
            }
            // `--old-keys` has moved the key that it kept to a higher generation.
            let mut certificates = self.edit_record(identity)?.certificates.clone();
            for certificate in &mut certificates {
                if let Some(listed) = other_record.find_certificate(certificate)
                    && listed.issuance.generation > certificate.issuance.generation
                {
                    *certificate =
                        self.move_key(identity, certificate, listed.issuance.generation)?;
                }
            }
            let record = self.edit_record(identity)?;
            record.certificates = certificates;
            record.merge_keys(other_record, Vec::new());
        }
        Ok(())
    }
}
