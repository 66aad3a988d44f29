//! The calls of a remote engine, which a real world answers. Each frame of an input is one of its messages.

use std::rc::Rc;
use std::sync::LazyLock;

use syncsim_core::boundary::types::{Access, FileId, NodeId};
use syncsim_core::boundary::{Bytes, Call, CallServer};
use syncsim_core::contract::Contract;
use syncsim_core::engine::stream::StreamEvent;
use syncsim_core::engine::{
    AccessChange, BackendConfig, Client, ClientConfig, Context, DeviceEvent, Engine, EngineOptions,
    EngineResult, Event, Node,
};
use syncsim_core::id::{EditId, ItemId, NotebookId};
use syncsim_core::model::Model;
use syncsim_core::plan::Plan;
use syncsim_core::simulator::execute_plan;
use syncsim_core::trace::NullObserver;
use syncsim_reference::ReferenceEngine;
use syncsim_runner::protocol::{decode_value, encode_value};
use syncsim_runner::remote::{RemoteDescription, RemoteMessage, RemoteRequest};

use crate::framing::{join_frames, split_frames};
use crate::samples;

const MAX_EVENT_COUNT: u64 = 1_000;
/// A file may have these lengths, but its copies would exceed the fuzzer's memory limit.
const LARGE_FILE_BYTES: std::ops::RangeInclusive<u64> = 1 << 18..=1 << 30;

static PLANS: LazyLock<Vec<Plan>> = LazyLock::new(samples::list_plans);

#[derive(Default)]
struct ScriptedEngine {
    messages: Rc<[Vec<u8>]>,
}

/// From each start on, it sends the engine's messages in order.
struct ScriptedNode {
    messages: Rc<[Vec<u8>]>,
    sent_count: usize,
    server: CallServer,
}

impl ScriptedEngine {
    fn start_node(&self, context: &mut Context<'_>) -> EngineResult<ScriptedNode> {
        let mut node = ScriptedNode {
            messages: self.messages.clone(),
            sent_count: 0,
            server: CallServer::default(),
        };
        node.run_handler(context).map(|()| node)
    }
}

impl ScriptedNode {
    fn run_handler(&mut self, context: &mut Context<'_>) -> EngineResult<()> {
        while let Some(message) = self.messages.get(self.sent_count) {
            self.sent_count += 1;
            let (call, arguments) = match decode_value(message) {
                Ok(RemoteMessage::Call { name, arguments }) => (Call::from_name(name), arguments),
                Ok(RemoteMessage::IndexedCall { index, arguments }) => {
                    (Call::ALL.get(index as usize).copied(), arguments)
                }
                _ => break,
            };
            let may_create_large_file = decode_value::<(u64, u64)>(arguments)
                .is_ok_and(|(_, offset)| LARGE_FILE_BYTES.contains(&offset));
            if let Some(call) = call.filter(|_| !may_create_large_file) {
                _ = self.server.answer_call(context, 0, call, arguments);
            }
        }
        Ok(())
    }
}

impl Engine for ScriptedEngine {
    type Model = <ReferenceEngine as Engine>::Model;
    type Client = ScriptedNode;
    type Backend = ScriptedNode;

    fn configure(_: &EngineOptions) -> EngineResult<Self> {
        Ok(Self::default())
    }

    fn get_contract(&self) -> Contract {
        samples::get_contract()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        _: &ClientConfig,
    ) -> EngineResult<ScriptedNode> {
        self.start_node(context)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        _: &BackendConfig,
    ) -> EngineResult<ScriptedNode> {
        self.start_node(context)
    }
}

impl Node for ScriptedNode {
    fn handle_event(&mut self, context: &mut Context<'_>, _: Event<'_>) -> EngineResult<()> {
        self.run_handler(context)
    }

    fn handle_access_change(
        &mut self,
        context: &mut Context<'_>,
        _: AccessChange,
    ) -> EngineResult<()> {
        self.run_handler(context)
    }

    fn handle_device_event(
        &mut self,
        context: &mut Context<'_>,
        _: DeviceEvent<'_>,
    ) -> EngineResult<()> {
        self.run_handler(context)
    }

    fn handle_stream_event(
        &mut self,
        context: &mut Context<'_>,
        _: StreamEvent,
    ) -> EngineResult<()> {
        self.run_handler(context)
    }
}

impl<M: Model> Client<M> for ScriptedNode {
    fn apply_edit(
        &mut self,
        context: &mut Context<'_>,
        _: NotebookId,
        _: EditId,
        _: &M::Edit,
    ) -> EngineResult<()> {
        self.run_handler(context)
    }

    fn list_items(
        &mut self,
        context: &mut Context<'_>,
        _: NotebookId,
    ) -> EngineResult<Vec<ItemId>> {
        self.run_handler(context).map(|()| Vec::new())
    }

    fn read_item(
        &mut self,
        context: &mut Context<'_>,
        _: NotebookId,
        _: ItemId,
    ) -> EngineResult<Option<M::Item>> {
        self.run_handler(context).map(|()| None)
    }
}

/// The first byte selects the plan.
pub fn check_input(input: &[u8]) {
    let Some((&plan_index, frames)) = input.split_first() else {
        return;
    };
    for frame in split_frames(frames) {
        _ = decode_value::<RemoteRequest>(frame);
        if let Ok(RemoteMessage::Configured(Ok(description))) = decode_value(frame) {
            _ = serde_json::from_str::<RemoteDescription>(&description);
        }
    }
    let plan = Plan {
        event_limit: MAX_EVENT_COUNT,
        ..PLANS[usize::from(plan_index) % PLANS.len()].clone()
    };
    let messages = split_frames(frames).map(Vec::from).collect();
    execute_plan(&ScriptedEngine { messages }, &plan, Box::new(NullObserver));
}

/// Each input opens a file, a handle and a stream, and then repeats one call.
pub fn list_inputs() -> Vec<Vec<u8>> {
    let encode_call = |call: Call, arguments: &[u8]| {
        let index = call as u32;
        encode_value(&RemoteMessage::IndexedCall { index, arguments })
    };
    let create_input = |&call: &Call| {
        let mut frames = vec![
            encode_call(Call::open_file, &encode_value(&"a")),
            encode_call(
                Call::open_handle,
                &encode_value(&(FileId(0), Access::ReadWrite)),
            ),
            encode_call(Call::listen, &encode_value(&80_u16)),
            encode_call(
                Call::connect_stream,
                &encode_value(&(NodeId::Backend, 80_u16)),
            ),
        ];
        for arguments in [
            [0; 8],
            [1; 8],
            [0, 1, 1, 1, 0, 0, 0, 0],
            *b"\x01a\x01b\0\0\0\0",
        ] {
            frames.push(encode_call(call, &arguments));
            frames.push(encode_value(&RemoteMessage::Returned(Ok(Bytes(&[])))));
        }
        [vec![call as u8], join_frames(&frames)].concat()
    };
    Call::ALL.iter().map(create_input).collect()
}
