# SIGTERM while `run` builds the engine does not exit with 4

**Found by** an independent test of the operator's tools. The command died of the signal during `build_command`, and so did `replay` once. `--timeout` in that phase exits with 4.

**Cause.** crates/syncsim-cli/src/command/run.rs installs `SignalListener` only after `CampaignInput::from_arguments`.

**Fix.** The watchdog of `--timeout` also listens for signals, in `run`, `replay`, `trace` and `shrink`. The analysis is an interruptible phase like the gate: after a signal its plans run for two more seconds, and the results are written.

**Tests.** `signal_during_the_build_exits_with_4` and `signal_during_the_analysis_writes_the_results`. We saw the failure on the program before the fix.
