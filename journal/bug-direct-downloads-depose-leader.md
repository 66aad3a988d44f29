# Direct downloads of a build depose the leader

**Found by** a review of the journal and the history. With 994 workers, 50 MB and `scheduler.chunk_tree_fanout = 0`, only 523 workers had the build after 60 s. Nothing was lost.

**Cause.** The leader missed its heartbeats while it served the downloads, which are also every worker's last resort.

**Not fixed.** It has no test yet. See [Distributing builds](build-distribution.md).
