//! A client that runs, cancels and abandons the tasks of a queue.
//!
//! All teams use one queue key and the same indexes, so an output that reached another team or task would be noticed.

use std::time::Duration;

use futures_util::future::join_all;
use syncsim_farm::client::{ClientError, FarmClient, QueueClient, QueueError};
use syncsim_farm::message::{BuildKey, Payload};
use syncsim_runner::{Attempt, AttemptFailureCause, BuildDigest, FailedAttempt};
use syncsim_worker::{Job, TaskOutcome};
use tokio::time::{Instant, sleep, timeout};

use crate::random::Random;
use crate::worker::create_environment;
use crate::world::World;

/// Every execution of a task with such an input is killed.
const FATAL_INPUT_INTERVAL: u64 = 50;

fn compute_output(build: BuildDigest, input: u64) -> Payload {
    Payload::encode(&(build, input)).expect("the output is small")
}

/// What a simulated worker does for a task.
pub fn run_task(job: &Job, random: &Random) -> TaskOutcome {
    let input = job.input.as_ref().expect("a queue's task has an input");
    let input: u64 = input.decode().expect("the input is a number");
    if input.is_multiple_of(FATAL_INPUT_INTERVAL) || random.draw_bool(5) {
        return TaskOutcome::Attempt(Attempt::Failed(FailedAttempt {
            cause: AttemptFailureCause::Killed,
            message: "killed".into(),
            cpu_micros: 1,
            hang: None,
        }));
    }
    TaskOutcome::Output(compute_output(job.spec.build, input))
}

/// Returns after `end`, once each task that it still awaits has ended.
pub async fn run_workload(
    world: &World,
    client: FarmClient,
    end: Instant,
) -> Result<(), ClientError> {
    let mut queue_key = 0;
    while Instant::now() < end {
        let content = vec![world.random.draw_in(10..=11) as u8; 100];
        let build = BuildKey {
            digest: client.upload_build(&content).await?,
            environment: create_environment(),
        };
        let digest = build.digest;
        queue_key += 1;
        let queue = QueueClient::new(client.clone(), build, queue_key);
        let run_task = async |_| {
            sleep(world.random.draw_millis(0..=2000)).await;
            let input = world.random.draw_u64();
            let task = queue.add_task(Payload::encode(&input).expect("the input is small"));
            let wait = match world.random.draw_bool(20) {
                true => world.random.draw_millis(0..=300),
                false => Duration::MAX,
            };
            let event = match timeout(wait, task.wait_for_output()).await {
                Err(_) => "canceled_task",
                Ok(Err(QueueError::AttemptsExhausted(_))) => "exhausted_task",
                Ok(Ok(output)) if output == compute_output(digest, input) => "task_output",
                Ok(result) => {
                    let message = format!("the task with input {input} ended with {result:?}");
                    return world.history.report_violation(message);
                }
            };
            world.history.count_event(event);
        };
        let tasks = join_all((0..world.random.draw_in(1..=20)).map(run_task));
        let run_exchanges = async {
            queue.run_exchanges().await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            _ = tasks => {}
            () = run_exchanges => {}
        }
        if world.random.draw_bool(50) {
            queue.close_queue().await?;
        }
    }
    Ok(())
}
