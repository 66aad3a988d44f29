//! The messages between an executor and a runner, alone and in a length-prefixed stream.

use std::borrow::Cow;

use syncsim_core::id::Seed;
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_reference::ReferenceEngine;
use syncsim_runner::protocol::{
    EngineConfiguration, MessageBuffer, PlanRequest, Request, Response, TaskInput, TaskMessage,
    TaskOutput, TaskRequest, TaskSettings, append_message, decode_value, encode_value,
};

use crate::samples;

const CHUNK_BYTES: usize = 61;

pub fn check_input(input: &[u8]) {
    check_message(input);
    let mut buffer = MessageBuffer::default();
    for chunk in input.chunks(CHUNK_BYTES) {
        buffer.push_chunk(chunk);
        while let Some(message) = buffer.pop_message() {
            check_message(message);
        }
    }
}

fn check_message(message: &[u8]) {
    if let Ok(Request::RunTask(request)) = decode_value(message) {
        let _ = decode_value::<EngineConfiguration>(request.configuration);
    }
    if let Ok(Response::Terminated(termination)) = decode_value(message) {
        termination.into_attempt(None, &[]);
    }
    if let Ok(task_message) = decode_value::<TaskMessage>(message) {
        samples::encode_json(&task_message);
    }
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    let plan = &samples::list_plans()[0];
    let result = execute_plan(&ReferenceEngine::default(), plan, Box::new(NullObserver));
    let mut stream = Vec::new();
    append_message(
        &mut stream,
        &TaskMessage::Finished(Ok(TaskOutput::Result(result))),
    );
    let encode_request = |scenario| {
        encode_value(&Request::RunTask(TaskRequest {
            configuration: &encode_value(&EngineConfiguration::default()),
            input: TaskInput::Seed(PlanRequest {
                scenario: Cow::Owned(scenario),
                contract: Cow::Owned(samples::get_contract()),
                seed: Seed(1),
            }),
            settings: TaskSettings::default(),
            breakpoints: Cow::default(),
        }))
    };
    // The variant index of `Response::Terminated`, followed by zeros for all its fields.
    let termination = [&[3][..], &[0; 1_024]].concat();
    let requests = samples::list_scenarios().into_iter().map(encode_request);
    requests.chain([stream, termination]).collect()
}
