# `node:fs` rejects a callback before a trailing `undefined`

**Found by** an independent test of the hosts' fixes. A wrapper that forwards its optional parameter to `fs.stat` gets `engine_error`, and works on Node. The same comparison showed that `writeFile` of an iterable ignores the encoding, and the high bytes of a `Uint16Array`.

**Cause.** `takeCallback` looks only at the last argument.

**Not fixed.** `tests/known-issues/bugs/javascript_fs_callback_before_undefined` is expected to fail.
