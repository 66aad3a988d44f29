//! No two handlers of an execution share a random key.

use std::collections::BTreeMap;
use std::time::Duration;

use syncsim_core::contract::{AcknowledgementLevel, TransportMode};
use syncsim_core::engine::{Context, Event, SyncScope};
use syncsim_core::id::{ClientId, NodeId, Seed};
use syncsim_core::time::VirtualDuration;
use syncsim_generator::generate_plan;
use syncsim_generator::scenario::Scenario;

use crate::scripted_engine::*;

/// Keeps three connections to the backend and one to client 0, and uses every kind of effect on
/// all of them at once.
fn use_parallel_connections(state: &mut State, context: &mut Context<'_>, call: Call<'_>) {
    let node = context.get_node_id();
    match call {
        Call::Start | Call::Event(Event::Timer { .. }) if node != NodeId::Backend => {
            context.sync_blocking(SyncScope::All);
            for connection in std::mem::take(&mut state.connections) {
                context.close(connection);
            }
            let peers = [NodeId::Backend; 3].into_iter().chain([ClientId(0).into()]);
            for peer in peers.filter(|&peer| peer != node) {
                context.connect(peer);
            }
            context.set_timer("reconnect", 0, Duration::from_secs(200));
        }
        Call::Edit(edit) => {
            context.put_value(b"edit", b"value");
            context.start_sync(SyncScope::All);
            context.start_sync(SyncScope::All);
            context.acknowledge_edit(edit, AcknowledgementLevel::Local);
            broadcast_items(state, context);
        }
        Call::Event(Event::ConnectionOpened { connection, .. }) => {
            state.connections.insert(connection);
            context.send(connection, b"first");
            context.send(connection, b"second");
        }
        _ => {}
    }
}

#[test]
fn handlers_of_generated_plans_have_distinct_keys() {
    let scenario = Scenario::get_preset("quick").unwrap();
    for seed in 0..150 {
        let mode = [TransportMode::Ordered, TransportMode::Unordered][seed as usize % 2];
        let mut contract = create_contract(mode);
        // Above 60 s, a send on a broken connection has a timeout of its own.
        contract.transport_timeout = VirtualDuration::from_secs(50 * (1 + seed % 3));
        let plan = generate_plan(&scenario, &contract, Seed(seed)).unwrap();
        let execution = execute_with_contract(&plan, contract, use_parallel_connections);
        let frames = &execution.recording.frames;
        assert!(frames.last().unwrap().time >= plan.barrier, "seed {seed}");
        let mut frames_by_key = BTreeMap::new();
        for frame in frames {
            let earlier_frame = frames_by_key.insert(frame.random_key, frame);
            assert_eq!(earlier_frame, None, "seed {seed} repeats it in {frame:?}");
        }
    }
}
