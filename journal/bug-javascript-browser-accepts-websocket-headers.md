# A browser's `WebSocket` sent headers

**Found by** an independent comparison with Chromium. A client that authenticates with `new WebSocket(url, { headers })` passed, and cannot connect in a browser. The same comparison
found that `randomInt` accepted ranges that Node rejects.

**Cause.** The class took the options of Node and React Native on both platforms. `randomInt` checked only the order of its limits.

**Fix.** In a browser, an object as the second argument is a `SyntaxError`, and the third argument is ignored. Node's own `randomInt` checks the range.

**Cost.** A client for React Native that sets headers needs the platform `node`, as it did for `fetch`.

**Test.** The probes `websocket_headers` and `random_limits`, which differed without the fix.

**Not a bug: `setImmediate` in a browser.** Chromium lacks it, as it lacks `Buffer`, `process` and `global`. Bundlers can provide all four, and the host cannot know the user's bundler, so removing it would fail correct released programs.
