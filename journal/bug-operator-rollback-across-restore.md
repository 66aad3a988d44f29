# A disk from before a restore replaced confirmed campaigns

**Found:** by an independent test of the operator's procedures. The rolled-back node joined without a message, and served the abandoned
history once it led.

**Cause:** A restored farm used terms and indexes again, so one log ID named two entries.

**Fix:** A farm cannot tell that it was restored, but a restore stops all nodes. Whenever no node is running, the term jumps to the clock's
seconds followed by 20 random bits, which all nodes derive from their boot IDs. The state keeps the first index of each term. A recovering
node compares the term at the last index that it and a peer have applied, and stops if the leader or a majority differs, or if its log has a
term that no majority has reached.

**Cost:** Terms have 16 digits. One more round trip in each recovery, and rows of version 4.

**Test:** `a_disk_from_before_a_restore_stops_its_node` in `syncsim-store/tests/store/restore.rs`; the audit of operations.

**Tried:** A random identity beside each term was rejected: Raft's log matching would not see it. The node stops instead of emptying itself,
because its disk may be the last copy of what a mistaken restore removed.

**If a clock went back across the restore,** the old disk had the higher terms, and won a restart of all nodes before any checkpoint. A leader proposes no command
before the first entry of its term is committed, so one command in a log proves that every later log must have that entry. Recovering nodes now compare these
markers, which needs no clock and no new stored data. Counting the disks that have an entry was rejected: an entry on a majority may be uncommitted. It costs up to
one more request for each peer. Test, seen to fail before: `a_disk_with_higher_terms_from_before_a_restore_replaces_no_unapplied_log`.
