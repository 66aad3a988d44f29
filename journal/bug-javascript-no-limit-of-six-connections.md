# A browser had no limit of six connections

**Found.** An independent test of the JavaScript host. A client with one `EventSource` for each of 8 notebooks passed, and never sent an edit in Chromium.

**Cause.** The pool always opened another connection.

**Fix.** The tabs of a browser together have at most six busy connections to one origin, and further requests wait in one order, so a tab that polls again cannot starve another. A first fix counted each tab alone. The PouchDB adapter, which holds a long poll for each notebook,
now uses a host name for each.

**Cost.** An engine whose production server has HTTP/2 must do the same, because the host simulates only HTTP/1.1.

**Test.** The probe `seventh_request_waits_for_a_connection`, and `typescript_tabs::tabs_share_the_six_connections_of_their_browser`, whose defective engine passed 16 of 16 seeds before.

**Limits.** A frozen tab keeps its connections until it runs again. Chromium rejects a streamed request body on HTTP/1.1, and resends after a 408; the host does neither.
