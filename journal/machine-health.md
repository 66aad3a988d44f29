# Which machine reruns a seed

## Problem

Two faulty machines of three gave `attempts_exhausted` for 280 of 300 seeds. A task remembered only its last machine, and
faulty machines fail faster than a healthy one finishes.

## Options

- Remembering every machine of a task fails with three faulty machines.
- Counting only attempts of proven machines changes the verdict function, which released nodes apply too, and a campaign in
  which every seed hangs would never end.
- Chosen: the scheduler scores each machine by its failures in a row, and a rerun waits for a healthier machine that works on
  the campaign. The best available machine never waits, and scores are capped, so that a fleet on which everything fails ties.

The first scores went up by 1 from 0, and a machine in its first lease had 2. The property test found machines that succeeded
once and then failed: they outranked a slow healthy machine for two more failures. Now any failure ranks below an unfinished
first lease.

## The last attempt

A machine's first failure after a result cannot be told from one that the seed causes, and it could be a last attempt. No choice of
machine prevents that, and a higher count of attempts would change the verdict function. So the leader leaves such an attempt out of
its proposal while a healthy machine has not tried the seed. The release of the lease queues the task again. A seed that is killed
everywhere then costs up to 32 attempts instead of 3. Timeouts were exempt at first, because 32 of them would take 11 minutes for one hang.
But then two machines that stall in turn gave a correct seed `handler_timeout`. Timeouts, lost workers and memory limits now have the same
rule with a bound of 6 machines.

## What remains

Scores are lost at a leader change; a machine without a report then defers to any that holds a lease and has not failed.
