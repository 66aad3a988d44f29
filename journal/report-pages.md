# The report, its live version and the comparison

## The page

The first report was a list of failure groups, of which the first was open and 5,900 pixels tall. The page is now one closed row for each
problem. Groups are an appendix with steps and states, which need no execution, so every group has them. Only problems are traced.

**Expected and actual state.** The oracles for lost and wrong edits accept a set of states, so there is no single expected item to print.
The expected side is therefore a sentence about the witness, and the actual side is the item as JSON. Both are lines of `details`: a new
field would have changed the formats of results and failure files. The clustering of problems reads the words of `details`, and skips
these lines, because field names in a dump of the item say nothing about a bug. For `convergence`, "expected" was first the state of the
larger group. In a tie between two clients it showed the lost note as expected, so those columns are now "one state" and "another one".

**Diagrams on a phone.**

| Option | Result |
| --- | --- |
| Scroll sideways, as before | 30% of a diagram is visible at 390 pixels, and lane names cannot stick to the top of the page from inside a scrolling box. |
| Scale it down | By calculation, its text would be under 4 pixels high. Not built. |
| A second layout of 350 pixels | Chosen. Each row has one label, so a label may use the whole width, whatever its lane. It doubles the size of a diagram. |

**Every seed's verdict.** The page has runs of equal verdicts as numbers in one attribute, and its script lists ten seeds at a time. Labels are
`option` elements, so that no engine text passes through JSON in a script. The page of the browser test (50,000 seeds, 500 groups, 50
diagrams of hostile text, 3.9 MB) loaded in 0.6 to 1.1 s in Chromium and Firefox, with four browsers at once on a saturated machine, and in 1.2 to 3.7 s at a load
average above 200 on 32 cores. It has not been timed on an idle one.

**Commands.** An absolute path breaks when a CI artifact is downloaded, and a path relative to the command's directory breaks everywhere
else. The file has paths relative to itself, and the script puts the page's own directory before them.

**Browser tests** use each browser's own command line, and the probe reports through the console. No window is as narrow as a phone, so the
page is in a frame. Firefox's screenshot mode ignores the preference that overrides a page's color scheme, and obeys `ui.systemUsesDarkTheme`.

The test of the page's own reload uses Chromium's `--virtual-time-budget`. At first the browser never exited while the page kept reloading, and
the test was removed. It is back: the page is in a frame, and the test cancels its timers after one reload.

## While a campaign runs

The farm's status has the groups, but no plans. Reading every failure would cost as much as an export, so the page and `campaign status`
request one example of each group, once, and cluster those without executing them. The interval between updates is 50 times the duration of
the last one, and at least 3 s. In a campaign with 1,500 failures, the command's main thread used 0.62 s of CPU time in 82 s, including its
start and its polling.

The first version counted only shrunk failures. But the farm shrinks most of them after the last verdict, so with 1,421 failing seeds, the largest
problem had 2. Unshrunk failures now count for a problem with their symptom.

## compare

Matching by ID fails both ways: two bugs share "An edit is lost", and one bug's ID changes with the steps that most of its plans need. So the
old plans are executed on the new build, and clustered with the new failures.

That was not enough. With `ack_before_sync` in the old campaign, one seed in 300 loses a deletion in a crash, and the note comes back. When
`echo_resurrects_note` was added, that saved plan was clustered with the new bug's failures, and the comparison said "persisting" and found nothing
new. With 100 old seeds it was right, so a larger old campaign made the answer worse. The opposite experiment is more direct: the new
problem's plans are executed on the old build. If its example and half of its plans pass there, it is new, whatever the clustering says.
Using only this test would not do, because an old build may refuse a new plan, or fail it because of another bug.
