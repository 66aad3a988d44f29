# The cost of the process host

The goal was a quarter of the CPU time of commit 823fabe on `release`, and a fifth on `quick`, without a change to an engine. This first attempt **missed** it: whole campaigns cost what they had.
[The second attempt](guest-forks-and-starts.md) built the fork that is rejected below. The figures here are shares of profiles, or single runs
on a machine with a load average of 100 to 170, where equal runs differed by 40%. No change was timed by itself.

## Where the time goes

| Campaign | Guests | Simulator | Real kernel |
| --- | --- | --- | --- |
| The template, `release` | 68% | 19% | 12% |
| The template, `quick` | 34% | 18% | 43% |
| PostgreSQL, `release` | 52% | 15% | 31% |
| PostgreSQL, `quick` | 26% | 14% | 56% |

- On `release`, the simulator's reads were 18 to 67% of four seeds, with 1.0 to 2.1 reads an edit. The template replayed its whole log for each.
- On `quick`, starting processes dominates: a template client takes 560 page faults, 40% of them for the simulator's own pages. One
  PostgreSQL seed had 159 processes, with 700 faults each. We attribute most to autovacuum, which forks once a minute.

## What was built

| Change | Evidence |
| --- | --- |
| A driver answers consecutive reads from one `read_notebook`, if it overrides no other read | At most one read of the notebook for each edit. A `release` seed with 3 clients took half the profile's samples. One with 44 clients, where reads matter little, took 9% more with all changes together. |
| Stores into shared mappings are found by write protection | Comparing whole mappings before each effect had cost 5% of the template's `quick` and over 10% of PostgreSQL's. 823fabe did not have that cost, because it lost these stores in a crash. |
| A process without a guest is kept for the next start, `brk` populates its pages, and glibc has one arena | Together, 5,450 instead of 8,950 page faults in one `quick` seed, and 7 real processes instead of 17. |
| Waiting threads are indexed by what they wait for | The scan had been about 1.5% of `release`. |
| A call site is patched after 16 traps instead of 4 | Patching was up to 6% of `quick`. Traps rose, and no net gain was measurable. |

Our wrong guess was that these would add up to about 1.5 times. Seeds with many clients dominate `release`, and there the savings only paid for the
more faithful mappings. The page faults of `quick` fell, but its time did not. With the indexed template, 12 `release` seeds took 9.3 s each
(9.0-9.3) against 8.6 s (8.5-8.6) on 823fabe, on a separate VM. We have not found the cause of that 9%.

Each store into a mapping also kept an undo record until a sync. The JVM's statistics file exceeded the memory limit that way after three
virtual hours, so a mapped file with more than 256 records is now written back as time passes.

## What was rejected

| Option | Why |
| --- | --- |
| Skipping the read before an edit, or predicting it | It is the `view` oracle's evidence, and the edit must have a visible target. |
| Replacing `read_item` by one `read_notebook` in the host | It is slower for each driver that has an index, and hides defects of `read_item`. |
| Forking by copying private pages into an idle process | Estimated at 28% of PostgreSQL's `quick`. `mincore` misses swapped pages, so it needs `pagemap`. Not built. |
| One address space for position-independent guests | `fork` would copy all guests. Not built. |
| Huge pages for the shared heap | Shared memory has them only if the machine's administrator enables them. That was wrong; see [the later entry](process-host-huge-pages.md). |

With the guests at two thirds of `release`, even a free simulator would give 1.5 times. The rest is the engine's own code, so the template now
has an index and implements `read_item`. That is a change of the engine, and is reported separately.

## A later comparison

Commit c1508e3c adds spin detection, further runtimes, four faults and the latency between services. It alternated with 823fabe on a 32-core VM, both with the
client of 823fabe. It has only two runs, and in both the VM waited 340 to 604 s for its host's CPUs, against 94 to 184 s. So the figures show no gain, and
cannot rule out a loss. They are CPU seconds an execution. A timeout of 90 s cut up to three of the 32 `release` seeds.

| Campaign | 823fabe | c1508e3c |
| --- | --- | --- |
| The template, `release` | 11.9, 12.3, 13.0 | 12.4, 13.8 |
| The template, `quick` | 0.18, 0.20, 0.20 | 0.28, 0.24 |
| PostgreSQL, `release` | 14.6, 18.0, 19.1 | 20.5, 21.8 |
| PostgreSQL, `quick` | 1.6, 3.0, 1.7 | 2.8, 1.9 |
| The reference engine, `release` | 0.136, 0.138, 0.117 | 0.149, 0.146 |
| The reference engine, `quick` | 0.0031, 0.0034, 0.0027 | 0.0039, 0.0038 |

## Ten times the edits

On 3 clients, in one run of two seeds, 10,000 edits cost 11 times as much as 1,000 once the template had `read_item`, and 30 times before.
