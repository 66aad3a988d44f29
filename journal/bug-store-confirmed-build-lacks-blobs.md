# A confirmed build lacked blobs

An independent test of the store submitted a build just after deleting its last campaign. The farm confirmed it, but some of
its files did not exist.

**Cause.** An upload renamed its file over the old one, and registered it only after the directory's fsync. In between, the
collector removed what it took for the old file. A reader that had found the old file damaged could do the same.

**Fix.** The collector skips a blob with an unfinished upload. The rename excludes removals and
changes the
file's generation, and a damaged file is removed only in the generation that was read. The leader also forgets an earlier
confirmation of a build that is added again. Holding the lock across the fsync was rejected, because async tasks take it.

**Test.** `builds/tests.rs` pauses the disk at both points.
