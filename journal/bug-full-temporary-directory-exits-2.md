# A full temporary directory gave exit status 2

**Found by** an independent test of the commands, with `replay --debug-event` and with a TypeScript build. The manual promises 4 for a lack of disk space.

**Cause.** The executor reports a directory that it cannot write to as invalid input.

**Fix.** An executor's error that ends with `ENOSPC` or a similar code gives 4, whatever its variant.

**Cost.** None.

**Test.** `full_disk_of_an_executor_is_incomplete` in the command's `error.rs`. It was not run without the fix.

**Limit.** If Cargo, npm or the bundler fails for that reason, syncsim knows only the tool's exit status. It exits with 2, after the tool's own message.
