# `trace --farm` exits with 2 if the trace does not compress well

An independent test of the workers found it.

**Trigger (plain use):** an engine logs data that does not compress, such as its encrypted or compressed updates in base64, and
its trace is above 8 MiB. The test's engine logs 16 KiB of seeded random bytes for each of 700 requests.

**Expected:** the 5,203 lines that the local command prints.

**Actual:** no line, and exit status 2, which means bad input: "a task's input or output has 10533605 bytes, and 7808932 after
compression; the limits are 134217728 and 6291456". No option changes the page size, and `--farm` is the only way to trace a
native build of another platform.

**Cause (confirmed by the message):** crates/syncsim-task/src/execution.rs ends a page after 10 MiB of JSON, on the assumption
that it compresses to the payload limit of 6 MiB. That holds for payloads, which are arrays of decimal numbers, but not for log
text. crates/syncsim-worker/src/host/queue_task.rs then returns `InvalidInput`, and nothing retries with a smaller page.

**Same mistake (inferred):** the page also takes its last record whole, so one random message of a few MiB should exceed the limit
too.

**Fix.** The worker drops the last quarter of a page's records until the rest fits, and the next page starts there. A smaller constant would have doubled the executions of
every long trace. A single record that is too large makes the client [run that page itself](bug-farm-large-plan-never-judged.md).

**Cost.** One more compression of each page.

**Test.** `queue_task::tests` in the worker. The expected-failure test, which had the trigger above, failed before the fix and passes with it.
