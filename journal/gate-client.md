# What is left of the gate in the client

## Problem

The command judged every failure on its own threads, and sent each plan through the leader. On 1,000 workers it had judged 27% of 16,864 failures after 173 s,
with 7.5 cores and 17 GiB. It then downloaded and wrote every failure file, read them all twice more, and clustered one status after the other.

## Design

The command uploads the gate's inputs with the campaign, and afterwards only tallies what the workers have saved. `campaign wait` needs no build for that: it downloads the
conclusions and applies the sample rule, because the store's own counts do not know which seeds the samples turn into regressions, or whether enough seeds were tested.

**Which gate is the default.** Only the one that came with the submission. Taking the first of any kind would let one `export --known-failures` turn every later plain `wait` of an ungated
campaign from 1 into 0. For the same reason, an idempotency key with another gate is refused.

## A campaign without a farm

`run` on a complete local output directory repeats only the gate, but that farm's data was deleted with the campaign's end.

| Option | Verdict |
| --- | --- |
| Run the campaign again on a new local farm | Rejected. It costs the whole night to try other known failures. |
| Keep the farm's data | Rejected. Users publish the directory, it would hold the build twice, and the directories of earlier releases lack it anyway. |
| Import the failures into a new local farm | Not built. It needs a request that writes verdicts without results, which the store otherwise never accepts. |
| Call the workers' two functions on local threads | Chosen. It is one file, plus the progress file that resumes it. The rule "the lowest seeds of each key" is thus written twice, and a test compares all outputs of both paths. |

The same path serves a shared farm whose fleet is gone, and known failures above the farm's size limit.
The first version asked for the number of workers once, before it added the gate. A worker that had just been killed still counted, and the export waited forever. It now asks while it waits.

## Writing the failures early

A shrunk failure changes only with the campaign's revision, so its file can be written at once. The farm lists failures only by seed, not by arrival.

- Listing all of them in each pass would send their square. A pass therefore requests only the ranges that have an unwritten seed.
- The unfinished shrinks of such a range are sent in vain. So a pass waits until an eighth of the unwritten failures have been shrunk since the last one, which bounds those entries by a geometric series.
- A watermark below which everything is final was not built: one long shrink would hold it back for the whole night.

The parsed failures stay in memory up to about 250 MiB, and the analysis makes one pass over them instead of up to three.

## The analysis

The evidence for the clustering stopped after 60 s, so a slow machine gave other problems. Only the number of samples bounds it now. That costs time where an engine is slow and no worker is left:
at most 13 executions of a shrunk plan for each of 64 to 400 samples of each status. The checks of other hash seeds and the diagrams keep their minute, because no problem or status depends on them.

Each status has its own evidence and thread. Before, the passing neighbors of regressions changed how the known failures were clustered.

## Measurements

`run --farm` with 50,000 `quick` seeds of four bugs, on one machine: 28 job slots, and the client pinned to two other cores. The *tail* is the command's wall time less the campaign's `total_seconds`.
The first two rows are three alternating runs each.

| Program | Failures | Tail | Client's CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| de744317, no gate | 16,430 | 7.1 to 7.6 s | 11.7 to 12.4 s | 242 MiB |
| f5b42473, no gate | 16,430 | 3.2 to 3.6 s | 14.0 to 16.0 s | 368 to 371 MiB |
| f5b42473, with the gate and itself as the baseline | 16,248 | 4.6 s | 16.0 s in 92 s | 420 MiB |

The last row is one run. Two more had not ended after about 130 s, with the machine partly idle, and the cause is not known. The changes were not measured one by one.

## The patched copy

| Option | Verdict |
| --- | --- |
| Patch the user's tree and revert it | Rejected. A killed command leaves the fix in the sources, and the next night tests it. |
| Copy only the project directory | Rejected. Path dependencies, workspace roots and hoisted packages are outside it. |
| Link everything except the patched files | Rejected. Cargo and npm would write lock files and packages through the links, and Node resolves a link to the unpatched tree. |
| Copy the checkout, and link what surrounds it | Built first, and wrong. `make` with `../build` wrote the fixed program into the user's directory, and the next plain `run` passed. |
| Copy the checkout, and nothing else | Chosen. A project with a path dependency outside its checkout cannot use a patch. |

A `build_command` can still write to an absolute path, such as a shared `CARGO_TARGET_DIR`. A mount namespace would prevent that, but many CI containers have none.
So the copy is reverted and built again, which costs one incremental build. A record covers [a kill](bug-killed-patch-build-leaves-fix.md). The command's own Cargo builds never leaked: each workspace root has its own subdirectory of the target directory.

The copy has a fixed path, because debug information holds it: in a temporary directory each command would get another fixed build, and so another gate.
The library `diffy` parses and applies the diff, so neither `git` nor `patch` must be installed. It has no fuzz, which suits a patch whose effect decides an exit status.

The client executes the committed files on the fixed build before it submits. The farm's check would give the same exit status 2, but only after the night.
