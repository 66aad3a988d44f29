//! A failure file that is accepted must round-trip.

use syncsim_runner::failure::Failure;

use crate::samples;

pub fn check_input(input: &[u8]) {
    if let Ok(Ok(failure)) = str::from_utf8(input).map(Failure::from_json) {
        failure.get_group_key();
        assert_eq!(Failure::from_json(&failure.to_json()), Ok(failure));
    }
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    let encode_failure = |plan| {
        let mut failure = samples::get_failure();
        failure
            .shrunk_failure
            .as_mut()
            .expect("the sample is shrunk")
            .plan = plan;
        failure.to_json().into_bytes()
    };
    let inputs = samples::list_plans()
        .into_iter()
        .take(8)
        .map(encode_failure);
    inputs.chain([samples::FAILURE_FILE.into()]).collect()
}
