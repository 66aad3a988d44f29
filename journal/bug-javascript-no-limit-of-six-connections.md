# A browser had no limit of six connections

**Found.** An independent test of the JavaScript host. A client with one `EventSource` for each of 8 notebooks passed, and never sent an edit in Chromium.

**Cause.** The pool always opened another connection.

**Fix.** A tab has at most six connections to one origin, and further requests wait in order. The PouchDB adapter, which holds a long poll for each notebook,
now uses a host name for each.

**Cost.** An engine whose production server has HTTP/2 must do the same, because the host simulates only HTTP/1.1.

**Test.** The probe `seventh_request_waits_for_a_connection`.

**Limits.** Chromium counts the connections of all tabs together. It also rejects a streamed request body on HTTP/1.1, and resends after a 408; the host does neither.
