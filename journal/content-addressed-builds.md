# Builds as lists of content-addressed blobs

## Problem

A build was one byte string of at most 256 MiB. FastAPI with PostgreSQL takes 318 MiB, so it was refused. Every night uploaded,
stored and distributed all of it, each worker process held it in memory and extracted its own copy, and any team could download a
build whose digest it knew. The target was a 1 GiB build on 1,000 workers (125 machines) within 10 s of a one-line change.

## Floor

For 1.1 GiB in 22,000 files, on machines of 8 cores with the files in the page cache:

| Step | Work | Floor |
| --- | --- | --- |
| Read and hash the project | 1.1 GiB at about 3 GiB/s a core, and 22,000 opens | 0.1 s |
| Write and sync the build file, if one is asked for | 1.1 GiB at 0.5 to 1 GiB/s | 1 to 2 s |
| Upload and commit | The root, the index and one pack, about 0.5 MiB; four round trips and four fsyncs | Under 0.05 s |
| Distribute | That through four levels of the tree, at 1 Gbit/s | 0.05 s |
| Extract on each machine | 22,000 creations or links of about 30 µs, and one verification by each of 8 processes | 0.5 s |

These are calculated. Sending the whole build, compressed to 40%, would take 11 s for each level's three children at 1 Gbit/s.

## What a blob is

| Option | Why not, or its cost |
| --- | --- |
| One blob for each file | 22,000 requests, fsyncs and rows for the first upload, and a list of 0.9 MB of digests that does not compress |
| Content-defined chunks of the old byte string | The digest stays that of the whole file, so each store node reads 1.1 GiB to verify a change of one line. Workers could not link files. |
| **Large files whole, small ones in packs that end where a file's digest says** | About 500 blobs. A large file that changes is sent whole. |

A blob is what the store already knew as a build, so its file format, repair, recovery and two-step majority check apply unchanged.
The root lists only digests and sizes. With the digests of chunks in it, a worker could reject a damaged chunk before passing it on,
but the format would depend on the transport, and the client would hash everything twice. A worker now notices at the end of a blob,
and moves to its next ancestor.

## Teams

A file is stored once for all teams, and a row for each team and blob says who has uploaded it. Three holes appeared on the way:

- A commit without an upload succeeded if the node had already verified that file for anyone.
- A root could be uploaded as an ordinary one-blob build, and a worker would then fetch the blobs that it lists.
- Workers served chunks to any certificate, and cannot know a blob's team. They now answer only workers.

The first version of the check made a linearizable read before each submission. That changed the order of messages that the
simulation's scripted race relies on, and cost a round trip. Only a refusal needs it.

## Extraction

| Option | Why not, or its cost |
| --- | --- |
| A copy for each process | 9 GiB for each machine and night |
| Hard links for all files | inotify reports no write through another link, so each execution would compare 22,000 files |
| **Hard links for large files, which are always compared, and watched copies of small ones** | A few hundred `stat` calls before and after an execution |

A new link changes the inode's `ctime`, which the change detector had relied on. Ignoring `ctime` would miss a write that restores
the modification time, so a file whose `ctime` alone is new is hashed again. Equal large files of one build are links to each other
also without a cache: a dynamic loader takes two names of one inode for one library, and a result must not depend on the machine.

Every lock between the processes of a machine has a timeout, so that a paused worker delays the others but does not stop them. A
worker skips ancestors that share its cache, because they may be waiting for its own download.

## The client

The wrong guess was that hashing would dominate. The first `syncsim build` of 1.1 GiB used 1.6 s of user time and 14.7 s of system
time, nearly half of it in the first touch of fresh pages on a virtual machine: 1.1 GiB each for the files in memory, the extraction
that tests the engine, and the output. A local cache of large blobs removes the first two: three later builds took 6.8 to 8.5 s of CPU time
and 0.45 GiB of memory, against 16.3 s and 1.3 GiB in one run before, on a busy machine. It is used only above 256 MiB, so that no
build that worked before depends on it.

## Output directories

`builds/DIGEST` stays one whole file, because documented commands pass it as `--engine`. Directories with the same build share it by
a hard link. A directory of linked blobs would also share between different nights, but could no longer be passed or copied as a file.

## A livelock that the new workload found

Builds of several blobs changed the order of events in the farm simulation, and seed 28 with a faulty machine never ended. A lease
that was granted before a discard reported an attempt numbered 2, after the discard had reset the count. The real third attempt then
had the same ID and was dropped as a resend, without end. The store now ignores an attempt whose number exceeds its count.
