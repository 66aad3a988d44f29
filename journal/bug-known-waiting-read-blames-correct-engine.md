# A read that waits after its snapshot blamed a correct engine

**Found.** An independent test of the known issues. A read takes a snapshot and waits for a periodic timer, whose every eighth tick shows
received edits. 2 of 12 seeds failed `misordered_text`.

**Cause.** `finish_attempt` accepts two equal results of disturbed attempts. The tick that completes the second one may change the state, and
the edit then has stale offsets.

**Fix.** No number of equal results proves the last one current, but a tick changes nothing once the client shows all that it has. Its
messages are held anyway. So an edit whose read was disturbed waits until the client has had no input for 10 s,
which is the time that the `view` oracle assumes. It reads again every 2 s.

**Cost.** Such an edit is up to 12 s late. Engines whose second attempt is undisturbed are not affected.

**Test.** The design `FrameRead` in crates/syncsim-reference/tests/waiting_operations.rs, which also has a defective variant. It was not
run without the fix; the case above was run with both.

**A wrong pass of the first fix.** It also waited until the client's own latest edit was due, and for every model. An independent test
showed that this spaced all edits 10 s apart, so that a debounce which drops an update passed 12 of 12 seeds. The wait now needs a contract with
text or lists, and ignores own edits. The edits that queue up meanwhile run as a burst.

**Not fixed.** An engine with such reads that shows its own edits late, or received edits more than 10 s late, can still be blamed, as in
[known_waiting_read_blames_correct_engine](../tests/known-issues/bugs/known_waiting_read_blames_correct_engine). The contract's only bound is
`max_convergence_time`, and waiting 10 minutes for each edit would move all edits behind the plan's faults. Making only edits without offsets would hide every misplaced insertion of such an engine.

Two further designs were considered, and not built. Using offsets only if the snapshot reflects every edit of the item would remove all concurrent text edits
of such an engine, and so pass its defects in merging. Executing a failed plan again with longer waits would move its edits behind its faults, and so
pass a lost edit. No read can tell either: each result is one tick old, and the tick that returns it may have changed the state.

**Why no verdict can be right without the wait.** Take the same engine, but let it show its received edits at the start of `applyEdit` instead of in the tick. That one is defective: it applies offsets to another text than it
returned. Both return the same reads at the same times, and end with the same text. Only a wait beyond their delay separates them, and the contract states no delay below `max_convergence_time`.

**A contract key for the delay, rejected.** A prototype took the wait from the contract. These are the failures in 24 seeds of the known issue's engine, which shows received edits up to 32 s late,
and of a defective copy that merges concurrent insertions by their offsets:

| Wait | Correct engine | Defective merge |
| --- | --- | --- |
| 10 s, as today | 8 | 24 |
| 40 s, which that engine would declare | 0 | 24 |
| 10 minutes, the default of `max_convergence_time` | 0 | 0 |

So a declared delay works, but no default is safe: the only one that blames no correct engine passes the defective merge. The key would be an option and no fix, so we did not add it.
An adapter gets the same result if its read takes the snapshot after the wait, as the test's control does.
