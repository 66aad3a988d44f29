# The baseline

Commit `15da554` (tag `baseline`) is the first on which a whole campaign was run from submission to
shrunk failures, with the yrs adapter in the tree. Later versions are measured against it.

    15da5549a1443b9367fd5975f2d6d193b20d9c43

## Figures

The development machine was saturated by builds, so the campaigns ran with `syncsim run --farm` on
3 store nodes (2 cores each) and 40 workers (8 cores each), all AMD EPYC VMs.

| Campaign | Verdicts | Wall time | CPU an execution |
| --- | --- | --- | --- |
| `full_scale.toml`, 50,000 seeds | All pass, each twice | 140 s | 440 ms (peak memory 91 MiB on seed 5) |
| `small.toml`, 1,000,000 seeds | All pass, each twice | 11.7 s | 1.7 ms |
| `release`, 20,000 seeds | All pass, each twice | 14.2 s | 97 ms |

At 440 ms, 32 cores need 23 minutes for the first row (calculated); the goal is 10.

| Bug, seeds 0 to 499 of `full_scale.toml` | Failures | Shrunk steps: median, p95, most | Groups |
| --- | --- | --- | --- |
| `ack_before_sync` | 375 | 3, 4, 6 | 13 |
| `duplicate_applied` | 500 | 4, 6, **68** | 73 |
| `arrival_order_tiebreak` | 500 | 3, 3, 5 | 2 |

All 1,375 failures were replayed from a copy of the output directory, on a machine that had executed
none of them. The original and the shrunk plan gave the saved hashes, the oracle was unchanged, and
the shrunk plan passed on the correct engine.

One miss: four `duplicate_applied` seeds (352, 398, 403, 434) stayed at 67 or 68 steps, above the
limit of 36.

On `4566d38` those four shrink to 10 steps or fewer, but two other seeds (478, 487) stay above the limit.

`adapters/yrs` passed 1,000 seeds of `small.toml` and 31 of 32 of `full_scale.toml`. The failure is yrs 0.28.2's own: a
reordered update stays pending. That run was on the development machine, on the adapter's own commit.

With one worker and the leader killed about 8 s into a campaign of 6,000 seeds, `verdicts.jsonl` was
byte for byte that of the undisturbed run.
