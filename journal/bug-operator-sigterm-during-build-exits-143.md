# SIGTERM while `run` builds the engine does not exit with 4

**Found by** an independent test of the operator's tools. The command died of the signal during `build_command`, and so did `replay` once. `--timeout` in that phase exits with 4.

**Cause.** crates/syncsim-cli/src/command/run.rs installs `SignalListener` only after `CampaignInput::from_arguments`.

**Not fixed.** `tests/known-issues/bugs/operator_sigterm_during_build_exits_143` is expected to fail.
