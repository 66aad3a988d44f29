# A read that waits after its snapshot can blame a correct engine

**Found.** An independent test of the known issues. A read takes a snapshot and waits for a periodic timer, whose every eighth tick shows
received edits. 2 of 12 seeds fail `misordered_text`.

**Cause.** `finish_attempt` accepts two equal results of disturbed attempts. The tick that completes the second one may change the state, and
the edit then has stale offsets.

**Not fixed.** These options were weighed by argument only. Every attempt of such a read ends with a tick, so no number of equal results proves
the last one current. Abandoning the read would skip every edit of the engine. Requiring equal results for some seconds would only move the
limit, and would spend the 60 s that a read may take.
