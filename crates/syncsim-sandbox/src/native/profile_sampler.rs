//! Samples a running task for `syncsim profile`: the server reads the published frame, and requests the
//! stack as it does for a hang.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use syncsim_runner::profile::ProfileSample;
use syncsim_runner::protocol::{TaskMessage, append_message};

use super::shared::{get_shared_state, is_stack_requested};
use super::stack_sampling::send_request;

pub const SAMPLE_INTERVAL_MILLIS: u64 = 1;
/// A longer interval between two samples is mostly a wait for a core, so it counts as this long.
const MAX_ELAPSED_WEIGHT: Duration = Duration::from_millis(4);

pub struct ProfileSampler {
    process_id: libc::pid_t,
    samples_stacks: bool,
    previous_cpu_micros: u64,
    /// It is set only in the process host, because the server of a linked engine cannot read the clock.
    previous_time: Option<Instant>,
    /// The sample whose stack has been requested.
    pending_sample: Option<ProfileSample>,
}

fn forward_sample(
    sample: ProfileSample,
    forward_output: &mut dyn FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    append_message(&mut bytes, &TaskMessage::ProfileSample(sample));
    forward_output(&bytes)
}

impl ProfileSampler {
    pub fn new(process_id: libc::pid_t, samples_stacks: bool) -> Self {
        Self {
            process_id,
            samples_stacks,
            previous_cpu_micros: 0,
            previous_time: None,
            pending_sample: None,
        }
    }

    /// `cpu_micros` is the task's CPU time so far. The task's own output must not have begun, because a sample
    /// would split one of its messages.
    pub fn take_sample(
        &mut self,
        cpu_micros: u64,
        forward_output: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let shared = get_shared_state();
        if let Some(mut sample) = self.pending_sample.take() {
            sample.backtrace = (!is_stack_requested()).then(|| shared.take_sampled_backtrace());
            if sample.backtrace.is_none() {
                // The task has not run since the request, so its time is left to the next sample.
                self.pending_sample = Some(sample);
                return Ok(());
            }
            forward_sample(sample, forward_output)?;
        }
        let sample = ProfileSample {
            event_index: shared.progress.get_event_count().checked_sub(1),
            is_in_model: shared.progress.is_in_model(),
            weight_micros: self.measure_weight(cpu_micros),
            backtrace: None,
        };
        // A task with child processes answers a request by ending. It has started them before its first handler.
        if self.samples_stacks && sample.event_index.is_some() && !shared.has_children() {
            self.pending_sample = Some(sample);
            send_request(self.process_id);
            return Ok(());
        }
        forward_sample(sample, forward_output)
    }

    fn measure_weight(&mut self, cpu_micros: u64) -> u64 {
        let previous_cpu_micros = std::mem::replace(&mut self.previous_cpu_micros, cpu_micros);
        if get_shared_state().guest_cpu_micros.load(Relaxed) == 0 {
            return cpu_micros.saturating_sub(previous_cpu_micros);
        }
        // The process host reports its guests' CPU time too seldom, but runs only one guest at a time.
        let now = Instant::now();
        let elapsed = now - self.previous_time.replace(now).unwrap_or(now);
        elapsed.min(MAX_ELAPSED_WEIGHT).as_micros() as u64
    }
}
