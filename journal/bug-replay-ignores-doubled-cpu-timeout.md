# A failure of a later attempt does not replay

**Found by** an independent test of replays. A campaign doubles `--cpu-timeout` in each attempt, and saved a `fail`. Its replay command exited with 3 and `attempts_exhausted` on the same machine. A larger `--cpu-timeout` helps, but the message does not say so.

**Cause.** crates/syncsim-cli/src/replay/verification.rs repeats an attempt only after a hang, so a CPU timeout or one kill is final. By reading, `trace` and `TestRunner` have the same gap.

**Fix.** `replay`, `trace`, `check` and `TestRunner` use `repeat_attempts`, the loop that the gate and the shrinker had. `trace` skips the records that an earlier attempt has printed.

**Cost.** A plan that never ends takes seven times `--cpu-timeout` before exit status 3.

**Test.** `replay_and_trace_double_the_cpu_timeout_as_a_campaign_does`. We saw the failure on the program before the fix.
