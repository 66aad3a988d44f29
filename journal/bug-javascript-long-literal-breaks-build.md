# A string literal of over 8 MiB breaks a TypeScript build

**Found by** an independent test of the hosts' fixes. A module with `import.meta` and inlined wasm overflows the bundler's stack. Release 0.2.0 builds it.

**Cause.** `LITERAL_PATTERN` of hosts/javascript/bundler/locations.js needs one backtracking entry for each character.

**Fix.** The pattern repeats once for each escape instead, and a literal of over 4,096 characters is no path.

**Test.** `module_with_a_location_may_have_a_long_literal` in crates/syncsim-cli/tests/conformance/typescript_node_defects.rs.

A literal of one million letters without a separator did not build within 60 s either. Inferred: `FILE_NAME_PATTERN` is quadratic in the length of such a run.
