//! The visible states of clients at one time, with digests that the harness computes itself.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_128;

use crate::id::{ClientId, NotebookId, TraceHash};
use crate::model::{Model, NotebookState};

/// A state of one notebook and the clients that show it.
pub(crate) struct Variant<M: Model> {
    pub(crate) state: NotebookState<M>,
    pub(crate) digest: TraceHash,
    /// Ascending.
    pub(crate) clients: Vec<ClientId>,
}

/// Equal states are stored and digested once.
pub(crate) struct Observation<M: Model> {
    pub(crate) variants: BTreeMap<NotebookId, Vec<Variant<M>>>,
}

impl<M: Model> Observation<M> {
    pub(crate) fn new() -> Self {
        Self {
            variants: BTreeMap::new(),
        }
    }

    /// Adds a client's state, in ascending order of clients, and returns its digest.
    pub(crate) fn insert_state(
        &mut self,
        notebook: NotebookId,
        client: ClientId,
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
                });
                variants.len() - 1
            });
        variants[index].clients.push(client);
        variants[index].digest
    }

    pub(crate) fn find_variant(
        &self,
        notebook: NotebookId,
        client: ClientId,
    ) -> Option<&Variant<M>> {
        self.variants
            .get(&notebook)?
            .iter()
            .find(|variant| variant.clients.binary_search(&client).is_ok())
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
