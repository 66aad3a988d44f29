//! The visible states of clients at one time, with digests that the harness computes itself.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_128;

use crate::id::{ClientId, NotebookId, TraceHash};
use crate::index::ProcessIndex;
use crate::model::{Model, NotebookState};

/// A state of one notebook and the processes that show it.
pub(crate) struct Variant<M: Model> {
    pub(crate) state: NotebookState<M>,
    pub(crate) digest: TraceHash,
    /// The clients of `processes`, ascending and each once.
    pub(crate) clients: Vec<ClientId>,
    /// Ascending.
    pub(crate) processes: Vec<ProcessIndex>,
}

/// Equal states are stored and digested once.
pub(crate) struct ClientStates<M: Model> {
    pub(crate) variants: BTreeMap<NotebookId, Vec<Variant<M>>>,
}

impl<M: Model> ClientStates<M> {
    pub(crate) fn new() -> Self {
        Self {
            variants: BTreeMap::new(),
        }
    }

    /// Adds a process's state, and returns its digest.
    pub(crate) fn insert_state(
        &mut self,
        notebook: NotebookId,
        client: ClientId,
        process: ProcessIndex,
        state: NotebookState<M>,
    ) -> TraceHash {
        let variants = self.variants.entry(notebook).or_default();
        let index = variants
            .iter()
            .position(|variant| variant.state == state)
            .unwrap_or_else(|| {
                let canonical_view =
                    postcard::to_stdvec(&state).expect("a model's items serialize");
                variants.push(Variant {
                    state,
                    digest: TraceHash(xxh3_128(&canonical_view)),
                    clients: Vec::new(),
                    processes: Vec::new(),
                });
                variants.len() - 1
            });
        let variant = &mut variants[index];
        if let Err(client_index) = variant.clients.binary_search(&client) {
            variant.clients.insert(client_index, client);
        }
        let process_index = variant.processes.partition_point(|&other| other < process);
        variant.processes.insert(process_index, process);
        variant.digest
    }

    pub(crate) fn find_variant(
        &self,
        notebook: NotebookId,
        process: ProcessIndex,
    ) -> Option<&Variant<M>> {
        self.variants
            .get(&notebook)?
            .iter()
            .find(|variant| variant.processes.binary_search(&process).is_ok())
    }

    /// Lists every variant of every notebook.
    pub(crate) fn list_variants(&self) -> impl Iterator<Item = (NotebookId, &Variant<M>)> {
        self.variants.iter().flat_map(|(&notebook, variants)| {
            variants.iter().map(move |variant| (notebook, variant))
        })
    }

    /// Lists each notebook's state, once the `convergence` oracle has passed.
    pub(crate) fn list_agreed_states(
        &self,
    ) -> impl Iterator<Item = (NotebookId, &NotebookState<M>)> {
        self.variants
            .iter()
            .map(|(&notebook, variants)| (notebook, &variants[0].state))
    }
}
