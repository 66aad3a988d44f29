# Unused builds filled the disk for good

An independent test of the store had ten submissions refused, each after its upload. The builds took all free space, no
command could delete them, and every team was refused.

**Cause.** Unused builds were bounded only by their number, and uploads only by the farm's minimum of free space.

**Fix.** The unused builds of all teams get a quarter of the unreserved space. The leader removes the rest with a log entry
of version 4, oldest first and from the largest team, unless a command uses them. A team's unfinished uploads may take as
much as they leave free. An expiry time was rejected, because it would make a farm with room upload again. Sizes are
uncompressed and count shared blobs in each build, so a small disk keeps fewer builds than it could.

**Tests.** `a_lack_of_disk_space_removes_the_unused_builds_that_nothing_needs`, and a unit test of the order.
