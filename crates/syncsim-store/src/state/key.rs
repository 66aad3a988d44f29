//! The keys of the state machine's rows. The first byte names the kind of row, and integers are
//! big-endian, so that a scan visits them in order.

use syncsim_core::id::Seed;
use syncsim_farm::id::{CampaignId, Digest, GateIndex, MachineId};
use syncsim_farm::identity::TeamName;
use syncsim_runner::BuildDigest;

pub const APPLIED: &[u8] = &[0];
pub const STORED_SIZE: &[u8] = &[1];
pub const TOTALS: &[u8] = &[2];
pub const BUILDS: &[u8] = &[3];
pub const UNUSED_BUILDS: &[u8] = &[4];
pub const CAMPAIGNS: &[u8] = &[5];
pub const TEAM_CAMPAIGNS: &[u8] = &[6];
pub const ACTIVE_CAMPAIGNS: &[u8] = &[7];
const IDEMPOTENCY_KEYS: &[u8] = &[8];
pub const GARBAGE: &[u8] = &[9];
const CAMPAIGN_DATA: &[u8] = &[10];
pub const BLOCKS: &[u8] = &[11];
pub const ENABLED_VERSION: &[u8] = &[12];
pub const MACHINE_NAMES: &[u8] = &[13];
pub const DISCARDS: &[u8] = &[14];
/// For each unfinished discard, the key from which it continues to scan blocks or campaigns.
pub const DISCARD_CURSORS: &[u8] = &[15];
const TEAM_BUILDS: &[u8] = &[24];
/// For each team and blob, the number of the team's builds that have it among several.
const TEAM_BLOBS: &[u8] = &[25];
/// For each build of several blobs, the number of teams that have it.
const LIST_TEAM_COUNTS: &[u8] = &[26];
pub const HOST_DISCARDS: &[u8] = &[27];
/// For each team, the machines that have given an output to one of its task queues.
const QUEUE_MACHINES: &[u8] = &[28];
const DELETED_CAMPAIGNS: &[u8] = &[29];
/// For each team, the campaigns that have a running gate.
pub const GATED_CAMPAIGNS: &[u8] = &[32];
/// The gates whose scan is unfinished.
pub const GATE_SCANS: &[u8] = &[33];
/// The campaigns whose shrink cursor may be behind their first pending seed, or that have a sharing cursor.
pub const LAGGING_CURSORS: &[u8] = &[34];
/// For the first log index of each term, that term.
pub const TERM_STARTS: &[u8] = &[40];
/// The index of the last blank entry, and the log ID of the last command before it.
pub const LAST_BLANK_ENTRY: &[u8] = &[41];
/// For each team and label, its campaigns.
pub const LABELED_CAMPAIGNS: &[u8] = &[48];
/// For each team, the campaigns that the leader must summarize.
pub const PENDING_SUMMARIES: &[u8] = &[49];
/// The first campaign from before version 5 that is not indexed yet.
pub const HISTORY_SCAN_CURSOR: &[u8] = &[50];
/// For each team and failure signature, its problem.
pub const SIGNATURES: &[u8] = &[51];
/// For each team and symptom, one failure of each problem.
pub const REPRESENTATIVES: &[u8] = &[52];
const ACCEPTANCES: &[u8] = &[53];

/// The rows under one campaign's data prefix.
#[derive(Clone, Copy)]
pub enum CampaignData {
    Spec,
    Coverage,
    SeedDetails,
    Groups,
    GroupMembers,
    PendingShrinks,
    BlockStates,
    HangCounts,
    Revisions,
    /// For each symptom, the failing seeds that may get one of the last shrink tasks.
    DeferredShrinks = 16,
    Conclusions = 17,
    /// For each machine, its part of `Coverage`.
    MachineCoverage = 18,
    /// Exists while a seed that no longer hangs has left its shrink task to another hang.
    ReturnedHangShrinks = 19,
    /// See [`crate::scheduler::SavedLease`].
    SavedLease = 20,
    /// For each machine whose unfinished discard has already raised the campaign's revision.
    RevisedMarkers = 21,
    /// Exists once a discard has removed the coverage from before version 4.
    RemovedCoverageMarker = 22,
    /// For each seed with a shrink mismatch, the failure that it contradicts.
    ContradictedFailures = 23,
    /// For each failure that keeps its shrink task while it runs again.
    ReservedShrinks = 24,
    /// This and the following ones up to `Samples` are for each gate.
    GateInputs = 32,
    FileChecks = 33,
    FileCheckHistory = 34,
    /// For each shrunk failure.
    Judgements = 35,
    PendingJudgements = 36,
    /// For each sample key, its seeds.
    Samples = 37,
    /// For each machine, the judgements in which it took part.
    MachineJudgements = 38,
    Summary = 48,
    /// For each problem of the summary.
    ProblemExamples = 49,
    /// The machines that took part in an expired campaign, and have not been discarded since.
    ExpiredMachines = 56,
}

/// Enough of a digest to make a collision infeasible.
fn shorten_digest(digest: &Digest) -> &[u8] {
    &digest.0[..16]
}

pub fn append_number(mut key: Vec<u8>, number: u64) -> Vec<u8> {
    key.extend(number.to_be_bytes());
    key
}

/// Returns the number that [`append_number`] put at the end of `key`.
pub fn read_last_number(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("the key ends with a number"))
}

pub fn remove_last_number(key: &[u8]) -> &[u8] {
    &key[..key.len() - size_of::<u64>()]
}

pub fn encode_machine(kind: &[u8], machine: MachineId) -> Vec<u8> {
    append_number(kind.to_vec(), machine.0)
}

fn encode_team(kind: &[u8], team: &TeamName) -> Vec<u8> {
    [kind, team.as_str().as_bytes(), b"/"].concat()
}

pub fn encode_team_digest(kind: &[u8], team: &TeamName, digest: &Digest) -> Vec<u8> {
    [&encode_team(kind, team), shorten_digest(digest)].concat()
}

pub fn encode_acceptance(team: &TeamName) -> Vec<u8> {
    encode_team(ACCEPTANCES, team)
}

/// The inverted ID puts the team's newest campaign first.
pub fn encode_pending_summary(team: &TeamName, campaign: CampaignId) -> Vec<u8> {
    append_number(encode_team(PENDING_SUMMARIES, team), !campaign.0)
}

pub fn encode_host_discard(host: &str) -> Vec<u8> {
    [HOST_DISCARDS, host.as_bytes()].concat()
}

pub fn encode_queue_machine(team: &TeamName, machine: MachineId) -> Vec<u8> {
    append_number(encode_team(QUEUE_MACHINES, team), machine.0)
}

pub fn encode_deleted_campaign(team: &TeamName, campaign: CampaignId) -> Vec<u8> {
    append_number(encode_team(DELETED_CAMPAIGNS, team), campaign.0)
}

pub fn encode_build(build: BuildDigest) -> Vec<u8> {
    [BUILDS, &build.0].concat()
}

pub fn decode_build(key: &[u8]) -> BuildDigest {
    BuildDigest(*key.last_chunk().expect("the key ends with a digest"))
}

pub fn encode_team_build(team: &TeamName, build: BuildDigest) -> Vec<u8> {
    [&encode_team(TEAM_BUILDS, team)[..], &build.0].concat()
}

pub fn encode_team_blob(team: &TeamName, blob: BuildDigest) -> Vec<u8> {
    [&encode_team(TEAM_BLOBS, team)[..], &blob.0].concat()
}

pub fn encode_list_team_count(build: BuildDigest) -> Vec<u8> {
    [LIST_TEAM_COUNTS, &build.0].concat()
}

pub fn encode_unused_builds(team: &TeamName) -> Vec<u8> {
    encode_team(UNUSED_BUILDS, team)
}

/// Returns the team of a key from [`encode_unused_builds`] or [`encode_team_campaigns`].
pub fn decode_team(key: &[u8]) -> Option<TeamName> {
    str::from_utf8(key.get(1..)?.strip_suffix(b"/")?)
        .ok()?
        .parse()
        .ok()
}

pub fn encode_campaign(campaign: CampaignId) -> Vec<u8> {
    append_number(CAMPAIGNS.to_vec(), campaign.0)
}

/// Followed by a campaign ID.
pub fn encode_team_campaigns(team: &TeamName) -> Vec<u8> {
    encode_team(TEAM_CAMPAIGNS, team)
}

/// Followed by a campaign ID.
pub fn encode_active_campaigns(team: &TeamName) -> Vec<u8> {
    encode_team(ACTIVE_CAMPAIGNS, team)
}

/// Followed by a campaign ID.
pub fn encode_gated_campaigns(team: &TeamName) -> Vec<u8> {
    encode_team(GATED_CAMPAIGNS, team)
}

pub fn encode_gate_scan(campaign: CampaignId, gate: GateIndex) -> Vec<u8> {
    [
        &append_number(GATE_SCANS.to_vec(), campaign.0)[..],
        &[gate.0],
    ]
    .concat()
}

pub fn encode_idempotency_key(team: &TeamName, idempotency_key: &str) -> Vec<u8> {
    let prefix = encode_team(IDEMPOTENCY_KEYS, team);
    [&prefix, idempotency_key.as_bytes()].concat()
}

pub fn encode_garbage(campaign: CampaignId) -> Vec<u8> {
    append_number(GARBAGE.to_vec(), campaign.0)
}

pub fn encode_data_prefix(campaign: CampaignId) -> Vec<u8> {
    append_number(CAMPAIGN_DATA.to_vec(), campaign.0)
}

pub fn encode_data(campaign: CampaignId, data: CampaignData) -> Vec<u8> {
    let mut key = encode_data_prefix(campaign);
    key.push(data as u8);
    key
}

pub fn encode_revised_marker(campaign: CampaignId, machine: MachineId) -> Vec<u8> {
    encode_machine(
        &encode_data(campaign, CampaignData::RevisedMarkers),
        machine,
    )
}

pub fn encode_seed_data(campaign: CampaignId, data: CampaignData, seed: Seed) -> Vec<u8> {
    append_number(encode_data(campaign, data), seed.0)
}

pub fn encode_gate_data(campaign: CampaignId, data: CampaignData, gate: GateIndex) -> Vec<u8> {
    [&encode_data(campaign, data)[..], &[gate.0]].concat()
}

pub fn encode_machine_judgements(campaign: CampaignId, machine: MachineId) -> Vec<u8> {
    encode_machine(
        &encode_data(campaign, CampaignData::MachineJudgements),
        machine,
    )
}

pub fn encode_machine_judgement(
    campaign: CampaignId,
    machine: MachineId,
    gate: GateIndex,
    seed: Seed,
) -> Vec<u8> {
    let prefix = [&encode_machine_judgements(campaign, machine)[..], &[gate.0]].concat();
    append_number(prefix, seed.0)
}

pub fn encode_group_data(campaign: CampaignId, data: CampaignData, group: &Digest) -> Vec<u8> {
    [&encode_data(campaign, data), shorten_digest(group)].concat()
}

/// Followed by a campaign ID. So all campaigns' results for the same input and seeds are adjacent,
/// and one short scan finds those that a new result must agree with.
pub fn encode_block_prefix(input: &Digest, block_index: u64) -> Vec<u8> {
    append_number([BLOCKS, shorten_digest(input)].concat(), block_index)
}

pub fn encode_block(input: &Digest, block_index: u64, campaign: CampaignId) -> Vec<u8> {
    append_number(encode_block_prefix(input, block_index), campaign.0)
}

pub(super) fn get_block_index(seed: Seed) -> u64 {
    seed.0 / BLOCK_SEED_COUNT
}

pub const BLOCK_SEED_COUNT: u64 = 64;
