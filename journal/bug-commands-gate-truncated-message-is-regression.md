# A truncated message or kind made a known crash a regression

**Found by** independent tests of the commands and of the workers. With a message over 16 KiB, the gate reported a regression against the same build.
With a kind over 1 KiB, `replay` reported `nondeterminism` for an unedited file.

**Cause.** A worker truncates both texts for the farm's messages. The gate and `replay` compared them with the whole texts of their own executions.

**Fix.** The gate executes such a plan once more, and judges the whole texts. `replay` compares a truncated kind as a prefix.

**Cost.** One or two more executions for each such seed.

**Test.** `commands::crash_with_a_truncated_kind_and_message_replays_and_is_known_only_with_the_same_end` in the conformance suite. It was not run without the fix; the finders' scripts were.

**Other options and limits.** Truncating every execution's texts alike would accept a new crash whose message differs only at its end.

An independent test of [the longer messages](bug-commands-gate-misses-printed-exception.md) found that details beyond 64 KiB were dropped without a marker, so such a crash
regressed against its own build. They now end with the marker, which `outbox::tests` checks.
