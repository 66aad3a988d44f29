# `/proc/self/fd/N` of an unlinked file read as empty

**Found by** an independent test of the hosts' fixes. A temporary file that was opened through that path shared the writer's offset, without `unsupported`.

**Cause.** The host duplicated the descriptor if its file had no path. `stat` of the same path gave `ENOENT`, and `/proc/PID/fd/N` of another process named the caller's descriptor.

**Fix.** The lookup of `/dev/fd/N` finds the open file itself, so `open`, `stat`, `access` and `truncate` treat it like any file, with its own offset and access mode. The same holds
for devices and synthetic files. An unlinked file of another process is `unsupported`.

**Cost.** None measured.

**Test.** The probe `probe_descriptor_link_of_unlinked_file`, which runs on Linux and in the host. It differs without the fix.
