# Showing failures

## Order of the groups

Three injected bugs in 200 small seeds gave 28 groups, because each way to trigger a bug leaves other step kinds. Ordered
by size, a bug with a few seeds comes after all the large variants of a frequent one.

| Option | Result |
| --- | --- |
| By size | In that campaign the first durability group, with 4 seeds, would have been eleventh. |
| Round-robin over oracle and failure kind | Fixes that, but not a rare bug that shares both with a frequent one, as all convergence failures do. |
| Farthest first | Chosen. Start with the largest group, then take the one that differs most from all before it. The durability group was fourth. |

The distance between two sets of step kinds is the fraction of the smaller set that the larger lacks. With the Jaccard
distance, a variant that merely kept an extra step would count as different.

## What a diagram leaves out

A shrunk plan of 4 steps still has about 100 heartbeat messages, since settlement runs for ten virtual minutes, against 10
that matter. Payloads are opaque, so heartbeats cannot be recognized by content.

| Option | Why not |
| --- | --- |
| End the diagram at the barrier | A retry that causes the bug usually comes after it. |
| Hide every message that a timer sent | That hides the retry too. |
| Hide repeated payloads | A heartbeat with a sequence number never repeats, and a duplicate is what one wants to see. |
| Hide a timer's whole causal chain if nothing in it writes, acknowledges or meets a fault | Chosen. One line counts the hidden messages and names their timers. |

It still hides a retry that the receiver ignores without writing. The line's count and timer name show that case, and
`trace` has the rest.

Screenshots in Chromium led to four changes. Labels on the arrows were crossed by the line and covered by boxes; each
delivery has its own row, so the label now continues the arrow there. Step descriptions were cut off in diagrams with two
lanes, which are now wider. A resend appeared from nowhere until the timer's firing got a row. The final digests were
missing, because they had been attributed to the last heartbeat's idle chain.

## Size of the page

The page has an entry per group, not per failure, and diagrams are inline SVG in closed `details` elements, which the
browser does not lay out. A campaign with 15,984 failures, 1,000 of them shrunk, gave a page of 1.6 MB. Drawing in the
browser from embedded JSON was not tried: it needs a second escaping path, in JavaScript, for the engine's text.

The diagrams are made at export time by tracing each group's smallest plan, so the store keeps no traces. A traced
execution whose hash differs from the saved one gets no diagram. The work is bounded by 200 groups and one minute.

## Engine text

Template escaping protects the markup but passes control characters, which are illegal in XML and active in a terminal.
One function makes them, and bidirectional overrides, visible before any format sees them. A property test checks that no
engine text changes the page's count of `<`, `>` and quotes. The engine's own stdout first went straight to the terminal
during traces, including the report's; it is now forwarded only by `replay` and `trace`, escaped and prefixed.
