# The output directory

## Problem

A nightly campaign costs hours, and a harness error may be the only evidence of a leak that occurs once in 20,000
executions. The same command must resume, and a different one must neither mix its results with those nor destroy
them. An export may have 10 million verdicts and tens of thousands of failure files.

## Whose directory it is

| Option for a different command on a used directory | Why not |
| --- | --- |
| Replace the results | A mistyped seed count destroys last night's campaign. |
| Move them aside | Nothing is lost, but disk use grows silently and saved replay commands point at other files. |
| Refuse, with `--overwrite` | Chosen. `campaign.json` is written first, and the error names the first differing property. |

Refusing alone would make the edit-and-run loop need a flag each time, since each rebuild is another campaign. So the
default directory is named after the campaign's identity, and `latest` links to it. The identity uses the digests of the
build and of the parsed scenario, so a file saved with CRLF or `2 hours` for `2h` is the same campaign.

`--overwrite` deletes only the names that syncsim writes, and only where `campaign.json` shows that it wrote them:
`--output-directory .` in a project with its own `builds/` is refused. The lock is on the directory itself, so there is
no lock file to go stale or to be copied.

A repeated complete command prints the saved summary. The first version asked a shared farm again by resubmitting its
idempotency key; after `campaign delete` that could have run the campaign anew over its only results. It now looks the
campaign up by ID, and exports again only if the revision has changed.

## Consistency

The farm's counts move while a running campaign is read page by page. The summary therefore counts the lines that were
written, and a failure file is written only for a seed whose line has a verdict. If the revision changes during the
export, the export starts again.

## Making 16,000 files durable

The local farm's data is deleted after a complete export, because it holds private keys and the directory is usually
uploaded. The files must be durable before that. A system call profile of the export showed `fdatasync` at 58% of the
threads' time, so the strategies were compared in a small Python model: 16,000 files of 5 kB, written and renamed, on
ext4, on a 32-core VM at a load average near 90. These figures are noisy; a second round gave 33 s and 14 s for the
first two rows.

| Strategy | Seconds |
| --- | --- |
| Sync each file, 2 threads (extrapolated from 2,000 files) | 12.8 |
| Sync each file, 32 threads | 5.5 |
| Write all, then one `syncfs` | 11.9 |
| Write all, then sync each on 32 threads | 3.6 |
| No sync | 1.1 |

The guess had been that `syncfs` would win. It lost because it also waits for every other process's dirty pages. The
first version synced on one thread per core, which is the first row on a small CI machine; it now uses 32 threads
everywhere. Syncing afterwards is faster still, but a power loss could then leave an empty file under its final name.

Verdicts are streamed in pages of 100,000, with the next page requested while one is formatted. Exporting 10 million
seeds (1.6 GB) peaked at 43 MB of memory.

`--overwrite` then turned out to spend as long deleting 16,000 old files as writing the new ones. Deleting them on the same
32 threads took that export from 21.3, 21.4 and 14.6 s to 13.2, 10.6 and 16.1 s, alternating, at a load average near 60; an
export into an empty directory took 10.3 to 11.8 s. We took that for what the disk allows, which was wrong.

## Syncing before the renames

The fastest safe row above had been rejected because a power loss could leave an empty file under its final name. That
is true only if the rename comes first. Writing every file under its temporary name, syncing all of them and only then
renaming them has the guarantee of the first design. A Rust model of 16,000 files of 5 kB, three alternating rounds, on
ext4 without a journal, on a 32-core VM at a load average near 40:

| Strategy | Writer threads | Seconds |
| --- | --- | --- |
| Write, sync and rename each file | 32 | 5.9, 5.2, 4.8 |
| Write all, sync each on 32 threads, rename all | 1 | 2.7, 2.5, 2.1 |
| The same, starting each file's writeback when it is written | 1 | 2.5, 2.3, 2.4 |
| The same | 4 | 1.5, 1.7, 1.3 |
| Write all, one `syncfs`, rename all | 1 | 1.7, 1.9, 1.9 |
| The same | 4 | 1.3, 1.3, 1.2 |
| No sync | 1 | 1.2, 1.3, 1.2 |

Starting the writeback early only moves the cost from the syncs (1.3 s to 0.35 s) to the writer, so it pays only with
several writers. `syncfs` was about 0.2 s faster here, but it exists only on Linux, and it took 11.9 s in the first
comparison, when other processes had many dirty pages. The export uses the fourth row, for each page of 1,000 failures.
The model started the writeback with `sync_file_range`; the export uses `fadvise`, which needs no `unsafe`.

`campaign export` of 15,984 failures, 1,000 of them shrunk, alternating, at a load average near 40:

| Output directory | Before | After |
| --- | --- | --- |
| New | 8.5, 8.3, 7.9 s | 3.3, 3.1, 2.1 s |
| `--overwrite` | 9.1, 11.5, 13.2 s | 3.4, 3.5, 3.3 s |

System time fell from 11 to 15 s to about 4 s. `scripts/benchmark-commands export`, run beside a compiler and a test suite,
gave 4.1 to 6.9 s. Fetching the next page during a commit was not tried.
