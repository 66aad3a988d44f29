# Direct downloads of a build depose the leader

**Found by** a review of the journal and the history. With 994 workers, 50 MB and `scheduler.chunk_tree_fanout = 0`, only 523 workers had the build after 60 s. Nothing was lost.

**Cause.** The leader missed its heartbeats while it served the downloads, which are also every worker's last resort.

**Not fixed.** In [store_direct_downloads_depose_leader](../tests/known-issues/bugs/store_direct_downloads_depose_leader), 1,000 connections download over a link of 1 Gbit/s with a FIFO queue of
64 MB, and the term advanced by 2 in 15 s. With 200 Mbit/s and a queue of 50 ms it did not, so the queue's delay is the likely cause: the election timeout is 400 to 800 ms.
See [Distributing builds](build-distribution.md).
