# The gate of known failures

One saved failure made its whole cluster known, and clusters depend on fitted weights, a time limit and failed attempts. A new bug
exited with 0 in 3 of 59 pairs, and the known bug alone with 1 in 18 of 78. Now each seed is judged by executions on a baseline.

All figures are from `scripts/benchmark-gate` with a development build on a loaded machine. Each row has other seeds and several
changes, so no change was measured by itself.

| Version | Known bug alone exits with 0 | Pairs with a regression |
| --- | --- | --- |
| Variants with shifted counts and times; an unbounded shrink among plans that the baseline passes; files of 200 seeds | 23 of 32 | 32 of 32 |
| That shrink bounded and followed by an ordinary one; scaled gaps; a masked failure with a known variant is known; files of 500 seeds | 47 of 60 | not run |
| That shrink only if the builds share a trace; simpler faults; a longer search for fragile plans; a masked failure with just the known faults is known | 58 of 60 | 60 of 60 |

Wrong guesses:

- Shrinking among the plans that the baseline passes looked cheap. After a protocol change it selects exactly the plans that depend on
  the change: the gate took up to 87 s beside 1 s of verdicts, and reported false regressions. The price of skipping it is that a new bug
  with a known symptom can stay masked in a seed when every trace has changed.
- Removing single steps was meant to expose other bugs. It mostly exposed rare symptoms of the same one, so committing every problem's
  file did not make the same campaign succeed. Hence the exception for masked failures. A seed's own failure has none.
- Shifted counts cannot explain a crash that waits for a message which the baseline never sends. A simpler crash can.

Only the first 32 failing seeds and every 16th get further shrinks of probably known failures. The others have a budget of about five
executions. The cost on slow stacks, and a campaign with 10,000 known failures, are not measured.
