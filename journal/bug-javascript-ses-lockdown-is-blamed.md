# `lockdown` of SES failed a correct server

**Found by** an independent test of the JavaScript host. A server that calls `lockdown` runs on Node, and failed `engine_error` at its start, also with the latest release.

**Cause.** `lockdown` deletes every property of a built-in that the language does not specify. The host adds `Symbol.hasInstance` to the built-in classes, for [objects of its own realm](bug-javascript-objects-of-host-realm.md),
and that cannot be deleted.

**Fix.** The error of that deletion is `unsupported`. A deletable property would let the start succeed, but `error instanceof Error` would then be false for the errors of Node's modules.

**Cost.** None.

**Test.** `typescript_missing_apis::removal_of_the_hosts_change_of_a_builtin_class_is_unsupported`, which failed without the fix. The server with the real package now ends as `unsupported`.
