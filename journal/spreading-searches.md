# Spreading a search over idle workers

## Problem

On 1,000 single-core workers, 97% of a red night's shrinks had ended after 42 s. The other 576 ran until 77 s, each on one core, while 96% of the fleet was idle.
The target is that no seed's triage lasts longer than 15 executions of a seed, or 15 W. **It is missed for linked engines.**

## Options

| Option | Verdict |
| --- | --- |
| The search's worker opens a task queue, as a client does | Chosen. Shares, confinement, discards and leader changes apply unchanged. |
| Workers send candidates to each other | Not built. A worker need not listen, and the leader would still have to lease each helper. |
| A helper repeats the search from its state, and derives the candidates itself | Not built. It does not serve the gate, and each helper would repeat thousands of attempts. [Subsearches](subsearches.md) later did that for samples alone. |

## Design

- **A helper changes only the duration.** Only its completed executions are used. After a timeout, a kill or a loss, the search executes the candidate itself, with its own retry rules.
  It waits for a helper at most as long as one candidate takes. A mismatch is reported only by a search that has started over without helpers.
- **Idle slots only.** Speculative queues have a lane of their own, which a slot reads when it has found nothing else. A lowest priority was not enough, because teams are ranked first.
- **A busy farm gets no request.** Each exchange's reply says whether any worker waits. Otherwise every judgement of a night would open a queue for each build.
- **0.4 s instead of a few executions.** A worker does not know the time of the seed's execution, and three of a real stack would waste a minute of idle workers.
- **Batches** of about 40 ms, of which the first are shorter. A plan is runs of the seed's steps with time shifts; in the test, that is under a tenth of the compressed plan. Plans of up to 256 steps are sent
  without a base, and a batch with over 2,048 other steps stays on its worker.
- **The leader** admits 12 MB and 4,000 tasks a second, and lowers each search's share as that budget runs out. The first budget, 32 MB, ignored its other traffic of about 33 MB a second:
  at full size it sent 65 to 100 MB a second during the tail. The new budget was not measured there. A plan whose edit targets are pinned differs from the seed's in many steps, which each batch repeats.
- **Provenance.** A saved state lists its machines too. Before, a shrink that continued on another worker did not record the first.

## The prediction was the first limit

The first version asked the existing predictor for 128 candidates. In a model, that made a search *slower*. The model has real CPU time for the predictions, 1.5 µs an event, 32 helpers and 10 ms of latency.
The seeds are the 40 costliest of 982 failures of mixtures, and seed 4000006:

| | Mean duration | Longest |
| --- | --- | --- |
| One core | 18.9 W | 166 W |
| The existing predictor | 69.7 W | 1,119 W |
| With the changes below, which were not measured apart | 11.8 W | 62 W |

- A candidate or branch is derived only if its probability exceeds the ratio of its cost to an execution's. Each branch repeats the whole search.
- A long run of rejections lowers the estimated acceptance beyond the latest 12 candidates, so sampling gets one deep chain.
- A sample's size no longer depends on earlier samples' events, nor its random key on near misses. Frequent near misses are not followed, since each costs up to six serial candidates.
- The event limit stays while it is within two thirds of its bound, so it survives most acceptances.

With those and [cheaper passes](cheaper-shrinks.md), 31 of 4,108 new failures last longer than 15 W in the model, and the longest 86 W. On one core, 71 did before.

## Real farms

One store node and single-core workers on a machine of 32 cores that ran nothing else. Seconds of one seed's shrink, as the median and range of three alternating runs. W is about 0.15 s.
The shrunk plans were equal with 1 and 28 workers.

| Seed | Before, 28 workers | Now, 1 worker | Now, 28 workers |
| --- | --- | --- | --- |
| 4000006, candidates of about 1 ms | 11.0 (10.7-12.1) | 8.1 (6.3-8.2) | 6.4 (5.1-7.2) |
| 7100312, 7 ms | 9.1 (8.7-13.0) | 12.8 (10.4-14.4) | 9.4 (8.6-10.9) |
| 7103717, 5 ms | 9.8 (9.6-10.2) | 8.7 (7.3-10.9) | 6.4 (5.8-7.9) |

So spreading alone gains 1.3 times on these, where the model promised about 2. A log of each candidate shows two limits:

- **Acceptances.** About every fifth candidate is accepted. The next prediction and its round trip then take as long as two or three candidates.
- **Derivation.** A sample of a plan with 2,400 steps takes 1.3 ms to derive and 12 ms to execute, and was derived three times: by two predictions and by the search.
  A cache now makes that once, and twice as many candidates are predicted as the helpers hold. The table precedes those two changes.

## Saved states and discards

An independent test found that a later campaign resumed a worker's state file, which rested on a discarded machine: a discard applies only to the campaigns that exist.
The file now belongs to one campaign. Two related gaps were closed with it:

- A state starts from the verdict's result, whose machines it does not list. A discard now removes the leader's states, and a worker ignores a file that starts from another result than its input.
  A search that still runs after the discard can send such a state again. That needs a verdict from faulty machines alone. It was closed later: the leader now sends the current verdict's result
  with every state, and the worker drops a state that starts from another. Accepting states only from leases that began after the discard would not survive a leader change.
- A machine that had sent only a state had no saved name, so `discard-results` did not find it. The leader now saves the name before it takes the state.
