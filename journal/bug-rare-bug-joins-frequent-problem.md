# A rare bug was merged into a frequent bug's problem

**Found.** In 50,000 seeds of an engine with three bugs. Twenty failures that needed a crash of the backend joined the 16,183 that needed a client's crash, because all of them lost an edit.

**Cause.** The affinity compares a few samples of each cluster, and its heaviest term is the similarity of the findings. It never saw that thousands of plans all had one fault and these did not.

**Fix.** After clustering, a problem of at least 500 failures is searched for *exceptions*: shrunk plans that contain none of its usual sets of faults. A set is usual if 1% of the plans have exactly it. If
under 1% are exceptions, the clustering runs again, and cannot join them to any large problem. It tests the kinds of faults, and then three classes, for a bug with many equivalent triggers.

**Options,** on the shrunk plans of 16 reference bugs with 3,000 `quick` seeds each. Each ran alone, so every split is wrong.

| Rule | Wrong splits |
| --- | --- |
| A fault that the problem rarely needs | Most bugs have such plans: 9 of the 306 of `arrival_order_tiebreak` keep a backend crash, and 2 a storage error. |
| No usual set of kinds, without a limit on the exceptions | Three bugs; 24 of the 162 plans of `skipped_batch_item`. So a long tail disables the rule. |
| The same on seven classes, with 2% as usual | Two bugs, both in problems of under 200 failures. So the rule needs 500. |

**Measurements.** The reference engine's new `repeated_creation_deletes_note` fails 7 of 20,000 `quick` seeds with the message of `ack_before_sync`, which fails 14%. Its first two versions failed 2.5% and 0.8%,
because a client's retries repeat a push far more often than the network does. With both bugs, 5,000 seeds gave one problem of 699 seeds before, and those of 698 and 1 after. The frequent bug hid the rare one in its three other seeds.

Seven single bugs with 900 to 2,700 failures had the same problems before and after. So did `scripts/benchmark-problems --seed 5` on eight bugs and four mixtures, whose 500 seeds are too few for the rule.

**Limits.** A rare bug stays merged if its plans also have a usual set, if it has over 1% of the problem, or if the frequent bug's own triggers have a longer tail than that.

**Test.** `rare_failure_with_other_faults_gets_its_own_problem` in `problem.rs`.
