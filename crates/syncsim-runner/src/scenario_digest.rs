//! The identity of a scenario in output directories.

use syncsim_generator::scenario::Scenario;

use crate::encoding::encode_value;
use crate::layout::Codec;

/// Returns the BLAKE3 digest of the values of `scenario`. A key that was added after protocol
/// version 1 counts only if it differs from its default, so that adding one changes no digest.
pub fn compute_scenario_digest(scenario: &Scenario) -> [u8; 32] {
    let encoding = (Codec::for_version_1().encode_message(scenario))
        .expect("a key of version 1 has only the values of version 1");
    let mut bytes = encoding.value;
    for mut omission in encoding.omissions {
        let length = omission.value.len() - count_default_suffix_bytes(scenario, &omission.path);
        omission.value.truncate(length);
        bytes.extend(encode_value(&(
            omission.path,
            omission.indexes,
            omission.value,
        )));
    }
    blake3::hash(&bytes).into()
}

/// A section that version 1 lacks is hashed as one value. Returns the encoded length of the keys
/// that were appended to the section at `path` after its release, if they have their defaults.
fn count_default_suffix_bytes(scenario: &Scenario, path: &str) -> usize {
    let encode_suffix = |scenario: &Scenario| match path {
        "access" => encode_value(&scenario.access.read_only_count),
        "services" => encode_value(&scenario.services.latency),
        _ => Vec::new(),
    };
    let suffix = encode_suffix(scenario);
    match suffix == encode_suffix(&Scenario::default()) {
        true => suffix.len(),
        false => 0,
    }
}
