//! The names of machines, and each seed's list of revisions.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::ControlFlow;

use syncsim_core::id::Seed;
use syncsim_farm::encoding::ProtocolVersion;
use syncsim_farm::id::{MachineId, SeedRange, find_host_name};
use syncsim_farm::message::{
    DiscardedRecords, EvidenceMachines, FarmError, MachineEntry, Page, RevisionEntry, SeedRevision,
};
use syncsim_farm::verdict::Verdict;

use super::campaign::Campaign;
use super::key::{self, CampaignData, get_block_index};
use super::rows::Rows;
use super::seed::SeedDetail;
use super::transaction::RequestError;
use crate::error::StoreError;

impl Rows {
    /// Until every node knows the rows of this module, none may write them.
    pub(super) fn keeps_provenance(&self) -> bool {
        self.enabled_version >= ProtocolVersion(3)
    }

    /// A worker of an earlier release sends no name, so its machine is known by its ID.
    pub(super) fn register_machine(
        &mut self,
        machine: MachineId,
        name: Option<String>,
    ) -> Result<(), StoreError> {
        let key = key::encode_machine(key::MACHINE_NAMES, machine);
        let saved_name: Option<String> = self.get(&key)?;
        if saved_name.is_none() || (name.is_some() && name != saved_name) {
            self.put(key, &name.unwrap_or_else(|| machine.to_string()));
        }
        Ok(())
    }

    pub(super) fn get_machine_name(&self, machine: MachineId) -> Result<String, StoreError> {
        let name = self.get(&key::encode_machine(key::MACHINE_NAMES, machine))?;
        Ok(name.unwrap_or_else(|| "unknown".into()))
    }

    /// Returns the machine with `name`, and those whose default name `HOST/BOOT_ID` has it as host.
    pub fn find_machines(&self, name: &str) -> Result<Vec<MachineId>, RequestError> {
        let named_machine = MachineId::from_name(name);
        let mut machines = Vec::new();
        self.scan(key::MACHINE_NAMES, key::MACHINE_NAMES, |row| {
            let machine = MachineId(key::read_last_number(row.key));
            let saved_name: String = row.decode()?;
            let host = find_host_name(&saved_name);
            if machine == named_machine || saved_name == name || host == Some(name) {
                machines.push(machine);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if machines.is_empty() {
            let message = format!("machine {name:?}; machines.jsonl has the names of a campaign's");
            return Err(FarmError::NotFound(message).into());
        }
        Ok(machines)
    }

    /// Increments the campaign's revision, and records the reason.
    pub(super) fn add_revision(
        &mut self,
        campaign: &mut Campaign,
        seed: Seed,
        previous_verdict: Option<Verdict>,
        discarded: Option<DiscardedRecords>,
    ) -> Result<(), StoreError> {
        campaign.overview.revision += 1;
        if self.keeps_provenance() {
            campaign.has_provenance = true;
            let key = key::encode_seed_data(campaign.get_id(), CampaignData::Revisions, seed);
            let mut revisions: Vec<SeedRevision> = self.get(&key)?.unwrap_or_default();
            revisions.push(SeedRevision {
                revision: campaign.overview.revision,
                previous_verdict,
                discarded,
            });
            self.put(key, &revisions);
        }
        Ok(())
    }

    pub(super) fn get_evidence_machines(
        &self,
        detail: &SeedDetail,
    ) -> Result<EvidenceMachines, StoreError> {
        let mut results = vec![Vec::new(); detail.results.len()];
        for origin in &detail.origins {
            let name = self.get_machine_name(origin.machine)?;
            results[usize::from(origin.record_index)].push(name);
        }
        let get_name = |machine| self.get_machine_name(machine);
        let attempts = detail.list_attempt_machines().into_iter().map(get_name);
        Ok(EvidenceMachines {
            results,
            attempts: attempts.collect::<Result<_, _>>()?,
            shrink: detail.shrink_machine.map(get_name).transpose()?,
        })
    }

    pub fn list_machines(
        &self,
        campaign: &Campaign,
        first: Seed,
    ) -> Result<Page<MachineEntry>, StoreError> {
        /// Each seed of a page may have an entry with several long names.
        const MAX_SEED_COUNT: u32 = 4096;
        let mut names = BTreeMap::new();
        let mut page =
            self.list_slots(campaign, first, MAX_SEED_COUNT, |entries, seed, slot| {
                let mut machines = Vec::new();
                for origin in slot.list_origins() {
                    let name = match names.entry(origin.machine) {
                        Entry::Occupied(entry) => entry.into_mut(),
                        Entry::Vacant(entry) => {
                            entry.insert(self.get_machine_name(origin.machine)?)
                        }
                    };
                    machines.push(name.clone());
                }
                machines.sort();
                match entries.last_mut() {
                    Some(MachineEntry {
                        seeds,
                        machines: last_machines,
                    }) if *last_machines == machines => seeds.count += 1,
                    _ => entries.push(MachineEntry {
                        seeds: SeedRange::from_seed(seed),
                        machines,
                    }),
                }
                Ok(())
            })?;
        // An interrupted campaign may have millions of seeds without a record, and so without a machine.
        if let Some(next) = page.next {
            page.next = self.find_recorded_seed(campaign, next)?;
        }
        Ok(page)
    }

    pub fn list_revisions(
        &self,
        campaign: &Campaign,
        first: Seed,
    ) -> Result<Page<RevisionEntry>, StoreError> {
        /// Each entry reads a block.
        const MAX_ENTRY_COUNT: u32 = 1024;
        let prefix = key::encode_data(campaign.get_id(), CampaignData::Revisions);
        self.list_seed_rows(
            campaign,
            prefix,
            first,
            MAX_ENTRY_COUNT,
            |seed, revisions| {
                let block = self.get_block(campaign, get_block_index(seed))?;
                Ok(Some(RevisionEntry {
                    seed,
                    verdict: block.get_slot(seed).verdict,
                    revisions,
                }))
            },
        )
    }
}
