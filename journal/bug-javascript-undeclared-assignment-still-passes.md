# Assignments to undeclared variables still pass

**Found by** an independent test of the hosts' fixes. `cursor = body.cursor`, `for (item of items)` and destructuring pass although Node throws, as does any such assignment in a strict CommonJS module. The correct `cache = Object.assign(globalThis, { cache: 1 })` fails.

**Cause.** [The fix for sloppy mode](bug-javascript-backend-runs-in-sloppy-mode.md) decides by regular expressions on the text of the line. The root is the proxy in the prototype chain of the global object.

**Not fixed.** `tests/known-issues/bugs/javascript_undeclared_assignment_still_passes` is expected to fail.
