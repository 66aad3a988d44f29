# Late revocations, encoded leaks and caches of revoked notebooks

Three defects passed: a backend that authorizes no write (it failed 2 of 20,000 seeds), a message that leaks another notebook in
hexadecimal, and a client that loads a revoked notebook from its cache after an offline restart.

## Writes without access

An online client was told of a revocation at once, and an offline one before its first message. So no client uploaded an edit that it had made
without access.

| Option | Result |
| --- | --- |
| Delay the notification by a fixed time | Not built. The client would see the backend's refusals before it is told, which the released API excludes. A correct client may then purge the notebook or retry at once. |
| Make that delay a declared fault | Not built. The default would still pass the defect. |
| Tell the device just before its next message or close | Chosen. To the client this equals an upload that is in flight at the revocation. |

The chosen option cannot reach a client that always waits for a response before it uploads. Such a client sends no write without access.

With two in three aimed revocations just before an edit, the defect failed 6 of 200 `quick` seeds on the design `state_reupload`; with five in
six, 9. `unauthorized_write` covers revocations that end. We expected it to raise the rate, but it reported none of the first 6; only an
explicit plan shows it. The test of leaks fell below its limit, because 6 of its 20 seeds now failed for a write first. Switching off the late
notifications did not restore it, so it removes the unauthorized edits from its plans.

## Encodings

The oracle decodes runs that look like hexadecimal, base64, a JSON array of bytes or UTF-16, at each alignment and two levels deep. Library decoders
do not fit, because a run may begin and end within a unit. Searching for each value's encoded forms instead would need an automaton that changes with
every edit. The cost of decoding was not measured.

For other encodings, the oracle compares the final state of each client whose messages it searches with the values that it found in them.
That reveals an opaque message type only if it is the sole source of some value. One that only repeats values stays unnoticed.

## Caches

`read` steps now cover revoked notebooks. The first rule allowed the `persistence_delay` after every notification, and the generator restarted
the client that long after the revocation: 0 of 60 seeds failed. Many revocations are within minutes of the barrier, and clients are told late. A
process that starts finds the revocation in its configuration, so it now gets 10 s, and the restart is at any time of the exclusion: 5 of 60.
