# A failure of a later attempt does not replay

**Found by** an independent test of replays. A campaign doubles `--cpu-timeout` in each attempt, and saved a `fail`. Its replay command exited with 3 and `attempts_exhausted` on the same machine. A larger `--cpu-timeout` helps, but the message does not say so.

**Cause.** crates/syncsim-cli/src/replay/verification.rs repeats an attempt only after a hang, so a CPU timeout or one kill is final. By reading, `trace` and `TestRunner` have the same gap.

**Not fixed.** `tests/known-issues/bugs/replay_ignores_doubled_cpu_timeout` is expected to fail.
