//! Times one relay workload on syncsim, madsim and turmoil, in one run on one core.
//!
//! Clients send 64-byte edits to a backend, which acknowledges each and broadcasts it to all other
//! clients, with a latency of 10 to 200 ms. The engine does nothing else.
//!
//! `cargo run --release` in this directory compares the three. `-- scaling` times syncsim at ten
//! times the clients, edits and duration, and `-- syncsim` times it alone.

mod on_madsim;
mod on_syncsim;
mod on_turmoil;

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

const PAYLOAD: [u8; 64] = [7; 64];
const MIN_LATENCY: Duration = Duration::from_millis(10);
const MAX_LATENCY: Duration = Duration::from_millis(200);
/// The time before the first edit and after the last.
const MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Workload {
    client_count: u32,
    edit_count: u32,
    duration: Duration,
}

const FULL_SCALE: Workload = Workload {
    client_count: 200,
    edit_count: 5_000,
    duration: Duration::from_secs(3 * 86_400),
};

impl Workload {
    fn get_edit_time(&self, edit: u32) -> Duration {
        MARGIN + self.duration * edit / self.edit_count
    }

    fn list_edit_times(&self, client: u32) -> Vec<Duration> {
        (client..self.edit_count)
            .step_by(self.client_count as usize)
            .map(|edit| self.get_edit_time(edit))
            .collect()
    }

    fn get_end_time(&self) -> Duration {
        self.duration + 2 * MARGIN
    }
}

fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Prints and returns the median CPU time for each delivery, in nanoseconds.
fn measure_simulator(
    name: &str,
    workload: Workload,
    run_count: u64,
    count_deliveries: fn(Workload, u64) -> u64,
) -> f64 {
    let expected_count = u64::from(workload.edit_count) * u64::from(workload.client_count + 1);
    let measure_run = |seed| {
        let start_seconds = read_cpu_seconds();
        assert_eq!(
            count_deliveries(workload, seed),
            expected_count,
            "{name} lost or invented deliveries"
        );
        (read_cpu_seconds() - start_seconds) * 1e9 / expected_count as f64
    };
    let mut costs: Vec<f64> = (0..run_count).map(measure_run).collect();
    costs.sort_by(f64::total_cmp);
    let lowest = costs[0];
    let median = costs[costs.len() / 2];
    let highest = costs[costs.len() - 1];
    let run_millis = median * expected_count as f64 / 1e6;
    println!(
        "{name}: {median:.1} ns a delivery ({lowest:.1} to {highest:.1}), {run_millis:.0} ms for {expected_count} deliveries"
    );
    median
}

fn main() {
    let mode = std::env::args().nth(1);
    let syncsim_cost = measure_simulator("syncsim", FULL_SCALE, 21, on_syncsim::count_deliveries);
    match mode.as_deref() {
        Some("syncsim") => {}
        Some("scaling") => {
            for (name, workload) in [
                (
                    "10x clients",
                    Workload {
                        client_count: 2_000,
                        ..FULL_SCALE
                    },
                ),
                (
                    "10x edits",
                    Workload {
                        edit_count: 50_000,
                        ..FULL_SCALE
                    },
                ),
                (
                    "10x duration",
                    Workload {
                        duration: FULL_SCALE.duration * 10,
                        ..FULL_SCALE
                    },
                ),
                (
                    "10 s duration",
                    Workload {
                        duration: Duration::from_secs(10),
                        ..FULL_SCALE
                    },
                ),
            ] {
                measure_simulator(name, workload, 5, on_syncsim::count_deliveries);
            }
        }
        _ => {
            // turmoil steps every host at every tick, so it cannot simulate days.
            let ten_seconds = Workload {
                duration: Duration::from_secs(10),
                ..FULL_SCALE
            };
            let turmoil_cost = measure_simulator(
                "turmoil (10 virtual seconds)",
                ten_seconds,
                1,
                on_turmoil::count_deliveries,
            );
            let madsim_cost =
                measure_simulator("madsim", FULL_SCALE, 3, on_madsim::count_deliveries);
            println!(
                "syncsim's event rate is {:.0}x turmoil's and {:.1}x madsim's",
                turmoil_cost / syncsim_cost,
                madsim_cost / syncsim_cost
            );
        }
    }
}
