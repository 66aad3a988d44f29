//! Gives the two executions of a plan different fork servers.
//!
//! Code that runs before `main` runs once for each server, and all its tasks inherit the outcome. A
//! second execution on the same server could not detect what that code read from the host.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64;

use super::layout::Codec;
use super::session::{TaskRunner, TaskStream};
use crate::encoding::encode_value;
use crate::protocol::{PlanRequest, RunnerError, TaskRequest};
use crate::source_path::SourceFrame;
use crate::termination::Termination;

/// With more inputs than this, both servers are replaced, so that the inputs can be forgotten.
const MAX_INPUT_COUNT: usize = 500_000;
/// An idle server may hold the memory of its latest task, so it is ended if that was more than this.
const MAX_IDLE_MEMORY_BYTES: u64 = 256 << 20;

type StartServer<R> = Box<dyn FnMut() -> Result<R, RunnerError> + Send>;

/// Two fork servers of one runner. Successive results of one input come from different ones.
pub struct ServerPair<R> {
    /// Each is started on first use. Most job slots of a campaign need only the first.
    servers: [Option<R>; 2],
    start_server: StartServer<R>,
    codec: Codec,
    /// The hashes of the inputs whose latest result came from the first server.
    first_server_inputs: BTreeSet<u64>,
    latest_index: usize,
    latest_memory_bytes: u64,
}

impl<R: TaskRunner> ServerPair<R> {
    /// `start_server` must start servers like `first`.
    pub fn new(
        first: R,
        start_server: impl FnMut() -> Result<R, RunnerError> + Send + 'static,
    ) -> Self {
        Self {
            codec: first.get_codec().clone(),
            servers: [Some(first), None],
            start_server: Box::new(start_server),
            first_server_inputs: BTreeSet::new(),
            latest_index: 0,
            latest_memory_bytes: 0,
        }
    }

    fn select_server(&mut self, index: usize) -> Result<&mut R, RunnerError> {
        if index != self.latest_index && self.latest_memory_bytes > MAX_IDLE_MEMORY_BYTES {
            self.servers[self.latest_index] = None;
        }
        self.latest_index = index;
        let server = match self.servers[index].take() {
            Some(server) => server,
            None => (self.start_server)()?,
        };
        Ok(self.servers[index].insert(server))
    }
}

impl<R: TaskRunner> TaskRunner for ServerPair<R> {
    fn get_codec(&self) -> &Codec {
        &self.codec
    }

    fn generate_plan(&mut self, request: PlanRequest<'_>) -> Result<Vec<u8>, RunnerError> {
        self.select_server(self.latest_index)?
            .generate_plan(request)
    }

    fn run_task(
        &mut self,
        request: TaskRequest<'_>,
        stream: &mut TaskStream<'_>,
    ) -> Result<Termination, RunnerError> {
        if self.first_server_inputs.len() >= MAX_INPUT_COUNT {
            self.first_server_inputs.clear();
            self.servers = [None, None];
        }
        let input_hash = xxh3_64(&encode_value(&(&request.input, request.settings.hash_seed)));
        let index = usize::from(self.first_server_inputs.contains(&input_hash));
        let termination = self.select_server(index)?.run_task(request, stream)?;
        self.latest_memory_bytes = termination.peak_memory_bytes;
        if termination.cause.has_result() && !self.first_server_inputs.remove(&input_hash) {
            self.first_server_inputs.insert(input_hash);
        }
        Ok(termination)
    }

    fn resolve_backtrace(&mut self, termination: &Termination) -> Vec<SourceFrame> {
        (self.servers[self.latest_index].as_mut())
            .map_or_else(Vec::new, |server| server.resolve_backtrace(termination))
    }

    fn find_function(&mut self, location: &str) -> Result<Option<String>, RunnerError> {
        (self.servers[self.latest_index].as_mut())
            .map_or(Ok(None), |server| server.find_function(location))
    }
}
