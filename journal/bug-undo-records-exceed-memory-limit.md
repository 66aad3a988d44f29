# The harness's undo records give a correct engine `memory_limit`

**Found by** a review of the journal and the history. Evolu's `release` seeds 29, 65, 88 and 198 exceeded the limit.

**Cause.** Each write of a handler keeps an undo record until its sync completes. A server that is slower than its clients gets ever larger chunks, and handles each in one callback.
Only a [WebSocket of a client](web-stack-campaigns.md) yielded after 32 blocking syncs.

**Fix, in part.** Once a chunk of `node:net` has caused 32 blocking syncs, that process gets chunks of 1 KiB, and yields between them. Its stream is paused meanwhile.
A `ws` server that rewrites 1 MiB for each of 2,000 messages exceeded 256 MiB at 1 and at 10 messages a millisecond. It now passes with 130 and 70 MiB.

**Cost.** Such a process gets new trace hashes, and no longer sees two large messages in one chunk. Splitting every chunk would hide that from all engines.

**Test.** `typescript_node_defects::handler_does_not_take_the_whole_backlog_of_a_socket`, which failed without the fix.

**Not fixed for one callback.** With the fix, a first chunk of 1,000 such messages still exceeded the limit, and so does
[javascript_undo_records_exceed_memory_limit](../tests/known-issues/bugs/javascript_undo_records_exceed_memory_limit), with 400 rewrites in one callback. The host cannot suspend a callback, so it ends before the virtual time
of its syncs has passed. A fault can fall between any two of them, so each version of the file is needed until then. Merging the versions would remove crash points that the real platform has, and leaving them out of
the limit would leave a worker's memory unbounded.

**Failed attempt.** In a copy of the disk's file type, a record kept only the bytes between the first and the last changed one. For 400 rewrites of 1 MiB, each of which it could undo, it kept:

| Rewrite | Whole range | Changed bytes |
| --- | --- | --- |
| In place, with another counter | 400 MiB | Less than 1 KiB |
| In place, with other content | 400 MiB | 400 MiB |
| In place, with one inserted byte | 400 MiB | 400 MiB |
| After a truncation, as by `writeFileSync`, with another counter | 400 MiB | 400 MiB |

It helps only the first, and adds a comparison to every write of every engine, so it was not kept. No encoding bounds versions with unrelated content.
