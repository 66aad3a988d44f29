# Direct downloads of a build depose the leader

**Found by** a review of the journal and the history. With 994 workers, 50 MB and `scheduler.chunk_tree_fanout = 0`, only 523 workers had the build after 60 s. Nothing was lost.

**Cause.** The leader missed its heartbeats while it served the downloads, which are also every worker's last resort.

In a private network namespace, 1,000 connections downloaded over a link of 1 Gbit/s with a FIFO queue of 64 MB, and the term advanced by 1 or 2 in 15 s. With 200 Mbit/s and a queue of
50 ms it did not, so the queue's delay is the likely cause: the election timeout is 400 to 800 ms. See [Distributing builds](build-distribution.md).

**Fix.** A store node sends a chunk only while fewer than 8 MiB are on their way. A chunk counts until its socket's send queue is empty, or for 250 ms, so that slow or dead
receivers cannot stop the others. The same experiment then kept its term in 6 of 6 runs, against 2 of 7 without the fix.
On loopback, 100 connections got 286 to 398 MB/s, and 296 to 324 without the fix. The fleet of 994 workers was not run again.

**Rejected,** by calculation. A fixed rate would slow a fast network. A smaller `SO_SNDBUF` still lets each connection queue one write of 64 KiB, which is 64 MB for 1,000.

**Cost.** One `ioctl` each 5 ms for each chunk on its way. If all receivers are slow, a node sends 32 MiB/s, which fast ones share: in an independent test, a worker beside 333 slow JSON receivers had not finished 8 seeds after 150 s, probably for that reason. A link that is slower than that and has a deep queue is not protected. macOS has `SO_NWRITE` for the `ioctl`; that code was type-checked, but never run.

**Tests.** Those of `http/chunk_limiter.rs`. The experiment depends on real time, so it is no regular test; commit 5568291c has it in `tests/known-issues/bugs/store_direct_downloads_depose_leader`.
