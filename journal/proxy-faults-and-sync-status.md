# Permanent errors, caches, portals, read-only members and sync statuses

## Problem

Five defects from public reports passed, because no plan had their trigger or no oracle saw their symptom. Each now has a test in
`tests/verdicts/tests/verdicts/public_reports.rs`. Links between services also had a phone's latency.

## Three more answers of the proxy

They reuse [the proxy of error responses](error-responses.md): it answers when a request arrives, and closes. No host had to change.

| Question | Option | Result |
| --- | --- | --- |
| Which request is refused? | The next one | Rejected: a client that pulls before it pushes would never have its upload refused. |
| | The one after 0 to 3 others | Chosen. The shrinker lowers the count. |
| May the engine then reject edits? | Always | Rejected: `rejects_edits` already says so, as for storage errors. Such a rejection does not count towards a vacuous execution. |
| A portal on a message connection | An `ErrorStatus` of 200 | Rejected: it tells the client what it must find out. |
| | The page as a message | Chosen. |
| A cache on a message connection | A call that marks a message as cacheable | Rejected: the core cannot pair messages, and no standard says what is allowed. |
| Which response is repeated? | Any earlier one, or another client's | Rejected: RFC 9111 permits some of that, but the latest one to the same client finds the reported defect with less risk of a false alarm. |
| A response without freshness fields | Never repeated | Rejected: a forgotten `Cache-Control` is a defect to find, and section 4.2.2 allows a heuristic. It is fresh for 10 minutes. |
| `Expires`, validation, ranges | Implement them | Left out. The cache forwards such requests, which is always allowed. |

The proxy ignored the bytes of a broken stream, and a server's close breaks a stream before its last response arrives. A cache would so have
stored nothing from a server without keep-alive. It now reads responses until the client's end is closed.

The reference engine speaks no HTTP, so it got a poll of the log's head. A fault point enables that: committed plans keep their hashes, and the
shrinker removes it from other failures. Drawn once for each start, it let `stale_response_hides_note` fail 5 of 500 `release` seeds. Drawn at each edit
until it fires, 25 of 351.

`refused_edit_overtaken` was meant to lose an edit, as in the report. In the reference engine the backend discards the overtaken operation as a
duplicate and the client pushes it for ever, so it fails `settlement`. The verdict `missing_edit` is tested on an engine whose backend ignores an update
of an unknown note.

## Read-only members

A field of `ClientConfig` would break engines that construct it, and the encoding of saved builds. One declared query reaches every host.
The member's edits go to the notebook's owner, which removes conflicts. So the member is drawn uniformly, not by its activity as for a grant.

## Sync status

Each rule excludes a correct client:

| Rule | Client |
| --- | --- |
| The status is judged over 1 s of running time, not at the report | It reports `synced` and then acknowledges, or updates its indicator in a timer. |
| An edit counts from its `local` acknowledgement | Its uploader reads the outbox from storage. |
| An edit from before a restart counts only with `resumes_acknowledgements` | It confirms an edit whose ID it has not stored. |
| `syncing` must last for the final 60 s | The drain stops its timers in the middle of a poll. |
| A client without a notebook may stay `syncing` | It has lost all access. This one was a wrong guess, which a test engine exposed in its fourth seed. |

A report is not hashed, so an engine that adds it keeps its trace hashes. A violation is reported after the other oracles, so it hides no lost edit.

## Latency between services

A shorter prompt latency in the core would change every stored plan with services. The generator adds a step instead. As an ordinary rule it would
lose against a later phase, and would cost every message a search of the rules, so it has its own list. Handshakes and window updates use it too.

## Results

`scripts/benchmark-detection`, from seed 3000000 for detection and 2000000 for five shrinks of each bug:

| Bug | `release` | `quick` | Steps: median, max |
| --- | --- | --- | --- |
| `refused_edit_overtaken` | 25 of 54 | 14.6% | 3, 5 |
| `stale_response_hides_note` | 25 of 351 | 0.6% | 7, 11 |
| `portal_page_skips_backoff` | 25 of 280 | 4.2% | 2, 2 |
| `read_only_drops_downloads` | 25 of 52 | 26.7% | 2, 2 |
| `status_stays_syncing` | 25 of 35 | 68.0% | 1, 2 |
| `synced_before_confirmation` | 25 of 43 | 46.9% | 2, 3 |

The correct engine passed 50,000 `quick` and 2,000 `release` seeds. The 26 earlier common bugs kept at least 0.9 of their rate on `release` (25 failures each).
On `quick` the largest drop was that of `move_cycle`, from 0.7% to 0.6%. The rare `late_snapshot_drops_edit` was not measured.

CPU time of `false-alarms`, with both versions running at once on a heavily loaded machine, three times: +2.7%, +3.1% and -2.7% for 10,000 `quick` seeds,
and +2.5%, +5.7% and -0.3% for 250 `release` seeds. The new plans have more faults and the polls, and that share was not separated from the simulator's.
