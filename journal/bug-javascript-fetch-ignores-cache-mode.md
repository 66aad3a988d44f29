# `fetch` ignored its cache mode

**Found by** an independent comparison with Node. A correct client that pulls with `cache: "no-store"` failed 15 of 16 seeds under `stale_response`.

**Cause.** The request lacked the `Cache-Control` and `Pragma` that the Fetch standard adds, so the simulated proxy answered from its cache.

**Fix.** The modes `no-store`, `reload` and `no-cache` add them. A conditional request gets `no-store` on Node, and `no-cache` in a browser.

**Wrong guess.** Chromium was expected to add nothing to a conditional request. The probe showed `max-age=0`.

**Cost.** A rebuilt engine with such requests gets other trace hashes.

**Test.** The probe `cache_modes`, on Node and in Chromium. A comparison with Node showed the same requests without these headers before the fix.
