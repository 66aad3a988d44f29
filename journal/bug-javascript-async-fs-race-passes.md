# A race between two `await`s passed

**Found.** An independent test of the JavaScript host. A server that read a file's size and then wrote there passed 100 seeds, and lost about 80 of 200 edits on Node.

**Cause.** An asynchronous call completed in the handler that made it, so a chain of them was atomic up to its first sync.

**Fix.** The seed delays half of the calls of `node:fs`, of cryptography on a thread, of OPFS and of IndexedDB's transactions, by 16 µs to 4 ms. `writeFile` opens, writes and
closes in separate steps. The delays have their own random generator. The handlers of edits and reads get none, because an engine
without `editsMayWait` may await such a call before it shows an edit. For the same reason an edit ends the pending delays.

**Cost.** One more event for each delayed call. Seeds of such engines get other traces after a rebuild.

**Test.** `typescript_node_defects::request_can_run_between_two_asynchronous_calls`, and `typescript_browser_defects::timer_can_run_between_two_transactions`.

**Other options and limits.** Delaying the `complete` event of a transaction shows no race, because the next transaction has already queued for its lock.
Reading a `Blob` still takes no time, and concurrent calls with callbacks take effect in their order. No race is found between the calls that one edit makes in its own handler and another event.
