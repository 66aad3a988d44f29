# A worker with a stalled cache disk kept a hanging seed from its verdict

**Found by** an independent test of the farm, with a frozen file system as one worker's cache. A healthy worker stayed idle, and the campaign stayed at "1 pending, 1 worker (1 starting)".

**Cause.** A seed's last attempt waits for a machine that has not tried it, and a machine that prepares the build is one. A preparation had no timeout.

**Fix.** During a preparation, the worker creates a file in its cache and in its temporary directory each second. If that takes 30 s, it rejects the build with this reason, and
rejects further ones at once until the probe returns.

**Other options.** A timeout for the whole preparation would end a large download that advances.

**Cost.** One short-lived thread for each second of a preparation.

**Test.** `disk_probe::tests` in the worker, on a paused clock. The probe is new, so the script of the find is what failed before the fix.
