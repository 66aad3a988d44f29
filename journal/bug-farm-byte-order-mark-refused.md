# A certificate with a byte order mark was refused

**Found by** an independent test of the operator's tools, with a `ca.pem` that began with one. The message did not name the cause.

**Cause.** The PEM and JSON parsers take the mark for content.

**Fix.** It is removed from every configuration file, certificate, key and registry that is read.

**Test.** `files_with_a_byte_order_mark_are_read`, seen to fail before.
