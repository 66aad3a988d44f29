# A connection from any service had the main service's address

**Found.** An independent test of the process host. A database that admits its peers by address refused a correct one.

**Cause.** The event names only the node, which is the backend for every service.

**Fix.** The host asks the core for the service at the other end of the stream.

**Cost.** None.

**Test.** `process_faults::connection_from_a_service_has_that_services_address`.
