//! A relay protocol that turns a CRDT library into a syncsim engine.
//!
//! An adapter implements [`Replica`] (edit, apply, read, save and load) and runs
//! `syncsim::define_main!(RelayEngine<MyReplica>)`. The relay adds a durable outbox,
//! acknowledgements, retries, catch-up and snapshots, and survives every default fault. It also
//! survives `grant`, `revoke` and `error_response`, which an adapter's contract may add.
//!
//! The backend keeps one log of opaque updates for each notebook. It sends each entry as a message
//! of its own, and a client applies an entry as soon as it arrives. So whatever the network drops or
//! reorders reaches the library out of order, and exactly once. The relay never asks the library
//! what it lacks: a state-vector sync would send an update again that the library has lost, and
//! hide that bug.

mod backend;
mod backoff;
mod client;
mod document;
mod log;
mod message;
mod uplink;

use std::marker::PhantomData;

use syncsim::model::Model;
use syncsim::{
    BackendConfig, ClientConfig, Context, Contract, Engine, EngineError, EngineOptions,
    EngineResult, ItemId,
};

pub use self::backend::RelayBackend;

pub use self::client::RelayClient;
pub use self::uplink::Uplink;

/// Identifies the author of updates. Each start of a node has a new one, because a device that was
/// restored or has crashed would otherwise reuse sequence numbers.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    /// Returns an ID below 2^32, which every library accepts. No other call in the execution
    /// returns the same one.
    ///
    /// Libraries break ties by ID. Its high bits are the node's number, so that the order of two
    /// clients stays the same when the shrinker deletes a restart.
    ///
    /// # Panics
    /// After 262,144 calls on one node.
    pub fn generate(context: &mut Context<'_>) -> Self {
        let serial_number = context.allocate_serial_number();
        Self::combine(context.get_node_id().to_number(), serial_number)
    }

    fn combine(node_number: u32, serial_number: u64) -> Self {
        const SERIAL_NUMBER_COUNT: u64 = 1 << 18;
        /// It is odd, so it permutes the serial numbers: a later start may have the lower ID.
        const MULTIPLIER: u64 = 162_013;
        assert!(
            serial_number < SERIAL_NUMBER_COUNT,
            "node {node_number} has used all of its {SERIAL_NUMBER_COUNT} replica IDs"
        );
        let low_bits = (serial_number + 1) * MULTIPLIER % SERIAL_NUMBER_COUNT;
        Self(u64::from(node_number) * SERIAL_NUMBER_COUNT + low_bits)
    }
}

/// One copy of one notebook in a CRDT library.
pub trait Replica: Sized + 'static {
    type Model: Model;

    /// Narrow the default for a library that lacks an edit kind or has another conflict policy.
    fn get_contract() -> Contract {
        Contract::default()
    }

    /// Creates an empty replica whose edits have the author `id`.
    fn create(id: ReplicaId) -> EngineResult<Self>;

    /// Applies a user's edit and returns the update that other replicas need.
    fn apply_edit(&mut self, edit: &<Self::Model as Model>::Edit) -> EngineResult<Vec<u8>>;

    /// Applies an update. It may precede updates that it depends on, and it may be one that this
    /// replica made or that its snapshot holds.
    fn apply_update(&mut self, update: &[u8]) -> EngineResult<()>;

    fn list_items(&mut self) -> EngineResult<Vec<ItemId>>;

    fn read_item(&mut self, item: ItemId) -> EngineResult<Option<<Self::Model as Model>::Item>>;

    /// Called only when every applied update's dependencies were applied too.
    fn save_snapshot(&mut self) -> EngineResult<Vec<u8>>;

    /// Returns a snapshot without history, if the library has such a thing. The backend sends it to
    /// new clients. A replica that loads it gets only updates whose authors had all of its content.
    fn save_compacted_snapshot(&mut self) -> EngineResult<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Called only on an empty replica. Most libraries import a snapshot as they do an update.
    fn load_snapshot(&mut self, snapshot: &[u8]) -> EngineResult<()> {
        self.apply_update(snapshot)
    }
}

/// The engine that syncs replicas of type `R` through the relay. It has no options.
pub struct RelayEngine<R>(PhantomData<R>);

impl<R: Replica> Engine for RelayEngine<R> {
    type Model = R::Model;
    type Client = RelayClient<R>;
    type Backend = RelayBackend<R>;

    fn configure(options: &EngineOptions) -> EngineResult<Self> {
        match options.keys().next() {
            None => Ok(Self(PhantomData)),
            Some(key) => Err(EngineError::new(format!(
                "unknown engine option {key:?}: the relay has no options"
            ))),
        }
    }

    fn get_contract(&self) -> Contract {
        R::get_contract()
    }

    fn start_client(
        &self,
        context: &mut Context<'_>,
        config: &ClientConfig,
    ) -> EngineResult<Self::Client> {
        RelayClient::start(context, config)
    }

    fn start_backend(
        &self,
        context: &mut Context<'_>,
        config: &BackendConfig,
    ) -> EngineResult<Self::Backend> {
        RelayBackend::start(context, config)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use syncsim_core::plan::MAX_CLIENT_COUNT;

    use super::*;

    #[test]
    fn every_replica_id_of_the_last_nodes_is_distinct_and_has_32_bits() {
        // The new client of the `recovery` oracle follows the plan's clients.
        let ids: BTreeSet<_> = [MAX_CLIENT_COUNT, MAX_CLIENT_COUNT + 1]
            .into_iter()
            .flat_map(|node| (0..1 << 18).map(move |serial| ReplicaId::combine(node, serial).0))
            .map(|id| u32::try_from(id).unwrap())
            .collect();
        assert_eq!(ids.len(), 2 << 18);
    }
}
