# `flush` made the name of a new OPFS file durable

**Found.** An independent test of the JavaScript host. An engine that acknowledged after `flush` of a new file passed 200 seeds. Chromium 156 on ext4 lost the file in 4 of 4 power losses.

**Cause.** An OPFS file was one file on the simulated disk, whose sync also commits its creation. Chromium keeps the names in a LevelDB that it never syncs.

**Fix.** The names are a tree of empty files that nothing syncs. The content is in another directory, named after the inode of its name. Creations, moves and
removals therefore become durable with the writeback, and a power loss keeps a prefix of them. A name from a saved previous build is recognized by its
inode, and keeps its own content.

**Cost.** About three times as many round trips for each lookup of a name; none for an open access handle. The Evolu adapter and a test engine
had this defect, and now wait for the writeback.

**Test.** `typescript_browser_defects::flush_makes_no_new_name_durable`.

**Wrong guess.** An engine that appends to one file was taken for correct, and now fails 12 of 50 seeds, because it acknowledges right after creating that file. Chromium lost
that file too. With a wait of 40 s after the creation, it passes 50 of 50.

**Other options.** A log of names in one file would need a parser and a cache, and its own handling of torn writes.
