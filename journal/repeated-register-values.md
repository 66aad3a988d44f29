# Some registers repeat their values

## Problem

Every edit wrote a unique value, so that the final state shows which edit won. Loro 1.13.7 is known to
diverge on concurrent map writes, and the harness found only its tree bugs: 19 failures in 600 `quick`
seeds, none of them in a map.

A fuzzer on Loro alone (3 replicas, 3,000 histories of up to 60 steps) showed why:

| Values | 1.13.7 diverges | 1.13.9 diverges |
| --- | --- | --- |
| Unique | 0 | 0 |
| Unique, and keys are deleted and set again | 11 | 0 |
| One of 3 | 19 | 0 |

Loro drops an imported write whose value equals the current one, and with it that write's timestamp.
Skipping unchanged values is a common optimization, so unique values hid a whole class of bugs.

## Options

Failing seeds of Loro 1.13.7 on `small.toml` with 90% title edits and `conflict_probability = 0.5`:

| Option | Failures | Cost |
| --- | --- | --- |
| Half of the writes append `+` to the value seen, so that only concurrent writes are equal | 9 of 10,000 | Almost none |
| The registers of every fourth item alternate between two values | 29 of 10,000 | A lost write to those registers mostly goes unnoticed, unless clients diverge |
| Add a removed tag again | Not built | Every engine would have to declare whether an addition or a removal wins |

The first option looked sufficient and was not: with a quarter of the writes as revisions, 3,000 `quick` seeds
had no map failure. The bug needs the equal write to arrive in one import with an earlier change, between
two writes of another author. The second option is in use. It also covers a value that returns, which
comparisons of content get wrong, and three quarters of the items keep exact checks. `quick` now finds the
bug in 1 of 6,000 seeds.

The register check needed no change, because it already handled repeated parents. Coverage does not count a
write of a repeated value as checked.
