# A revoked client exited with 4 on an older store node

Found by an independent test of upgrades. The client retried for 15 s and called the farm unreachable.

**Cause.** A node that rejects a certificate answers an unknown protocol version with 403 and plain text. The client tried the version below only after an empty 404.

**Fix.** It also does so after a 403 whose body is no reply. That costs a rejected client one request for each version that the node lacks.

**Test.** `rejection_by_a_node_of_an_older_version_is_decoded`.
