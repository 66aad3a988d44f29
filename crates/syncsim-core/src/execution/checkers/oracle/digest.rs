//! The visible states of clients at one time, with digests that the harness computes itself.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::rc::Rc;

use xxhash_rust::xxh3::xxh3_128;

use crate::engine::Query;
use crate::id::{ClientId, NotebookId, TraceHash};
use crate::index::ProcessIndex;
use crate::model::{Model, NotebookState};

/// A state of one notebook and the processes that show it.
pub(crate) struct Variant<M: Model> {
    pub(crate) state: NotebookState<M>,
    pub(crate) digest: TraceHash,
    /// The query of all its clients. `None` stands for the whole notebook.
    pub(crate) query: Option<Rc<Query>>,
    /// The clients of `processes`, ascending and each once.
    pub(crate) clients: Vec<ClientId>,
    /// Ascending.
    pub(crate) processes: Vec<ProcessIndex>,
}

impl<M: Model> Variant<M> {
    /// Returns what its clients must show if the whole notebook is `agreed_state`.
    pub(crate) fn derive_expected_state<'a>(
        &self,
        model: &M,
        agreed_state: &'a NotebookState<M>,
    ) -> Cow<'a, NotebookState<M>> {
        match self.query.as_ref().zip(M::VIEW_SCHEMA) {
            Some((query, schema)) => Cow::Owned((schema.select_subset)(
                model,
                query,
                agreed_state,
                &self.state,
            )),
            None => Cow::Borrowed(agreed_state),
        }
    }
}

/// Equal states with equal queries are stored and digested once.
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
        query: Option<&Rc<Query>>,
        state: NotebookState<M>,
    ) -> TraceHash {
        let variants = self.variants.entry(notebook).or_default();
        let index = variants
            .iter()
            .position(|variant| variant.query.as_ref() == query && variant.state == state)
            .unwrap_or_else(|| {
                let canonical_view =
                    postcard::to_stdvec(&state).expect("a model's items serialize");
                variants.push(Variant {
                    state,
                    digest: TraceHash(xxh3_128(&canonical_view)),
                    query: query.cloned(),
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

    /// Returns the state of the members that subscribe to all of `notebook`, once the `convergence` oracle
    /// has passed for all clients.
    pub(crate) fn get_agreed_state(&self, notebook: NotebookId) -> &NotebookState<M> {
        let mut variants = self.variants[&notebook].iter();
        let variant = variants.find(|variant| variant.query.is_none());
        &variant
            .expect("after the barrier, each notebook has a member without a query")
            .state
    }

    /// Lists each notebook's state, once the `convergence` oracle has passed.
    pub(crate) fn list_agreed_states(
        &self,
    ) -> impl Iterator<Item = (NotebookId, &NotebookState<M>)> {
        self.variants
            .keys()
            .map(|&notebook| (notebook, self.get_agreed_state(notebook)))
    }
}
