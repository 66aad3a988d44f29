# The reference engine polled without a delay during a slow sync

**Found.** An independent test of the oracles. With a latency of 200 us, syncs of 1.5 s and duplicates, 19 of 20 seeds failed
`endless_messages`.

**Cause.** The backend answered a repeated push at once, without confirming it, and the client pushed again.

**Fix.** After 256 such responses, the backend holds repeated pushes until the sync completes.

**Cost.** None on the presets: the committed trace hashes are unchanged.

**Test.** `duplicate_of_an_unsynced_push_starts_no_busy_loop` in the tests of the reference engine.

**Other options and limits.** Holding every repeated push also worked. It changed seven of the committed trace hashes, and the timing of
every seed with a duplicate during a sync.
