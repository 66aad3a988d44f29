# `unsupported` named the wrong node and event

**Found.** A refused call of the backend at event 0 was reported "in the read handler of client 0 (event 4)".

**Cause.** An execution goes on after a refused call, so that it lists all of them. The message got the handler that ran when it ended.

**Fix.** Each refusal keeps its handler. The first one's is published again before the task ends, so the message, the event count and the trace hash are those of that call.
Calls of other handlers follow on lines of their own, each with its node and event.

**Test.** `process_host::each_refused_call_has_its_own_node_and_event`. `one_execution_lists_all_refused_calls` expected both calls on one line, and now expects each with its handler.
