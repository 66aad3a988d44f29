# A replacement from a restored directory revoked nothing

**Found by** an independent test of the operator's tools. Node 2 had been replaced after the backup of the operator's directory. A second replacement from that backup, while no node answered, gave the same generation.
`farm publish` then restored the lost machine's address, and its key stayed valid.

**Cause.** A store node's generation is a counter, and a merge kept both keys.

**Fix.** A node's revocations have random IDs too. If a merge finds a key in a record that lacks one of this directory's revocations, it revokes that key and certifies its own replacement again above it.
Unlike a team's, a node's certificate states no IDs, because its peers would otherwise stop the replacement before the merge.

**Limits.** If the lost directory had revoked the generation of the new replacement as well, both keys end, the command warns, and the node must be replaced again. The lost machine's key works until a command reaches a node.

**Test.** `restored_directory_revokes_the_replacement_that_it_lacked`. It was not run without the fix; the finder's script failed before and passes now.
