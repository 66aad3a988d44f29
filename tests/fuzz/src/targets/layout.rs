//! The layout of another release's runner, followed by messages in its encoding.

use std::sync::LazyLock;

use syncsim_core::plan::Plan;
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_reference::ReferenceEngine;
use syncsim_runner::layout::{Codec, Layout};
use syncsim_runner::protocol::{PROTOCOL_VERSION, Response, TaskMessage, TaskOutput, encode_value};

use crate::framing::{join_frames, split_frames};
use crate::samples;

static PLAN: LazyLock<Plan> = LazyLock::new(|| {
    let failure = samples::get_failure().shrunk_failure;
    failure.expect("the sample is shrunk").plan
});

/// An empty first frame selects the layout of release 0.1, so that mutations also reach short messages.
pub fn check_input(input: &[u8]) {
    let mut frames = split_frames(input);
    let layout = frames.next().unwrap_or_default();
    let version = if layout.is_empty() {
        1
    } else {
        PROTOCOL_VERSION
    };
    let Ok(codec) = Codec::negotiate_layout(version, || Ok(layout.into())) else {
        return;
    };
    _ = codec.encode_message(&*PLAN);
    for message in frames {
        _ = codec.decode_message::<TaskMessage>(message, &mut Vec::new());
        _ = codec.decode_message::<Response>(message, &mut Vec::new());
        _ = codec.decode_message::<Plan>(message, &mut Vec::new());
    }
}

pub fn list_inputs() -> Vec<Vec<u8>> {
    let codec = Codec::for_version_1();
    let result = execute_plan(&ReferenceEngine::default(), &PLAN, Box::new(NullObserver));
    let message = TaskMessage::Finished(Ok(TaskOutput::Result(result)));
    let messages = [codec.encode_message(&*PLAN), codec.encode_message(&message)];
    let messages = messages.map(|message| message.expect("release 0.1 has the sample").value);
    let layouts = [Vec::new(), encode_value(Layout::get_version_1())];
    (layouts.map(|layout| join_frames(&[layout, join_frames(&messages)]))).into()
}
