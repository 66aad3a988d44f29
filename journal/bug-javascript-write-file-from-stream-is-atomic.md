# `writeFile` of a stream was atomic

**Found by** an independent test of the JavaScript host. A server that overwrote a file with `fs.promises.writeFile(path, request)` passed 12 of 12 seeds, and lost the file on Node after an interrupted upload.

**Cause.** The host joined all chunks before it opened the file. It also ignored their encoding.

**Fix.** It opens the file first, and writes each chunk as it arrives. A second `close` of a handle waits for the first.

**Cost.** One call for each chunk.

**Test.** The probes `interrupted_iterable` and `encoded_iterable`. This was not run alone without the fix; the finder's script failed before it, and passes now.
