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
    for omission in encoding.omissions {
        bytes.extend(encode_value(&(
            omission.path,
            omission.indexes,
            omission.value,
        )));
    }
    blake3::hash(&bytes).into()
}
