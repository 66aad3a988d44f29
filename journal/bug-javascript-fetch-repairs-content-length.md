# On Node, `fetch` corrected a wrong `content-length`

**Found by** an independent comparison with Node. A client that sends `body.length` for a text with an accent never syncs on Node, and passed.

**Cause.** The host dropped the engine's framing headers on both platforms, as only a browser does.

**Fix.** On Node, a body that is shorter than its `content-length` fails, and a longer one waits until its signal aborts. `expect`, `keep-alive`, `transfer-encoding`, `upgrade` and a length that is no number
are refused, and so are 16 KiB of response headers. Node 20.18, 20.20, 22 and 24 agree on all of these.

**Cost.** One pass over the headers of each response.

**Limits.** A stream that exceeds its length fails at once, where Node waits. A stream with the right length is still sent in chunks.

**Test.** The probes `framing_headers` and `declared_length_of_an_upload`. In a comparison with Node, all these requests succeeded before the fix.
