# A string literal of over 8 MiB breaks a TypeScript build

**Found by** an independent test of the hosts' fixes. A module with `import.meta` and inlined wasm overflows the bundler's stack. Release 0.2.0 builds it.

**Cause.** `LITERAL_PATTERN` of hosts/javascript/bundler/locations.js needs one backtracking entry for each character.

**Not fixed.** `tests/known-issues/bugs/javascript_long_literal_breaks_build` is expected to fail.

A literal of one million letters without a separator did not build within 60 s either. Inferred: `FILE_NAME_PATTERN` is quadratic in the length of such a run.
