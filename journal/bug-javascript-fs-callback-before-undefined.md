# `node:fs` rejected a callback before a trailing `undefined`, and ignored `signal` and `mode`

**Found by** an independent test of the hosts' fixes. A wrapper that forwarded its optional parameter to `fs.stat` got `engine_error`. A review had listed `signal`, `mode`, `window.onerror`, numbers in `process.env`,
`process.stdout.end`, long names in OPFS, and an error's `cause` and an array's named properties in IndexedDB.

**Cause.** `takeCallback` looked only at the last argument, and the rest was not implemented.

**Fix.** The callback is the first function. `readFile`, `writeFile` and `appendFile` honor `signal`. The runner keeps each file's permissions, through the new call `set_file_permissions`. A long name in OPFS is `unsupported`, and the others work as on their platform.

**Cost.** One more call for a file that is created with another mode than 0644. IndexedDB lists the keys of each stored array once more.

**Test.** The probes `callback_before_undefined`, `aborted_file_calls`, `file_modes`, `environment_has_strings`, `error_handler` and `stored_cause_and_named_property`, which run on both platforms. Only the expected-failure tests of the callback and of `signal` were seen to fail before the fix.
