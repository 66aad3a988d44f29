//! Decides where a command's plans run: on a farm's workers, or on this machine's cores.

use std::time::{Duration, Instant};

use syncsim_farm::client::FarmClient;
use syncsim_report::text::escape_control_characters;
use syncsim_task::{DispatchOptions, DispatchWarning, Fallback, TaskQueue};

use crate::campaign::InterruptiblePhase;
use crate::confinement::warn_if_unconfined;
use crate::local_farm::count_cores;
use crate::terminal::print_warning;

/// For this long after `--timeout` or a signal, shrunk plans are still executed for the problems
/// and their diagrams.
pub const ANALYSIS_GRACE_PERIOD: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// `job_count` is that of this machine. The default is the number of cores.
pub fn create_dispatch_options(
    farm: Option<&FarmClient>,
    job_count: Option<u32>,
) -> DispatchOptions {
    DispatchOptions {
        farm: farm.cloned(),
        fallback: Fallback::WithoutWorkers,
        job_count: job_count.unwrap_or_else(count_cores) as usize,
        report_warning,
        find_end_time,
        event_sink: None,
    }
}

/// Selects `farm` unless it has no worker now, as after the end of a nightly fleet.
pub async fn select_dispatch_options(
    farm: Option<&FarmClient>,
    job_count: Option<u32>,
) -> DispatchOptions {
    let mut options = create_dispatch_options(farm, job_count);
    if let Some(client) = farm {
        let status = tokio::time::timeout(STATUS_TIMEOUT, client.get_farm_status()).await;
        options
            .farm
            .take_if(|_| matches!(status, Ok(Ok(it)) if it.fleet.worker_count == 0));
    }
    options
}

/// Returns true if `--timeout` or a signal has ended the tasks of `queue`.
pub fn is_queue_interrupted(queue: &TaskQueue) -> bool {
    queue.is_past_deadline() || find_end_time().is_some_and(|time| time <= Instant::now())
}

fn report_warning(warning: DispatchWarning<'_>) {
    match warning {
        DispatchWarning::FarmUnavailable(message) => {
            print_warning(escape_control_characters(message))
        }
        DispatchWarning::LocalNativeBuild => warn_if_unconfined(),
    }
}

fn find_end_time() -> Option<Instant> {
    Some(InterruptiblePhase::get_interruption_time()? + ANALYSIS_GRACE_PERIOD)
}
