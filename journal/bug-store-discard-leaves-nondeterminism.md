# A discard left `nondeterminism` without evidence

An independent test of the store discarded a machine whose wrong failures a healthy machine could not shrink. The seeds
stayed `nondeterminism`, with no evidence and no rerun.

**Cause.** The discard kept any shrink result of another machine, also if the failure or hang that it was about was gone.

**Fix.** From version 4 on, a mismatch goes with the failure that it contradicts, and a hang's plan with the hang. Keeping a
mismatch whenever any failure remains was not enough: another campaign may have copied it beside a different, real failure.
Any later discard also reruns the seeds that 0.2.0 left without evidence.

**Tests.** `a_shrink_mismatch_stays_only_with_the_failure_that_it_contradicts`,
`a_failure_does_not_keep_the_plan_of_a_discarded_hang`, and
`a_repeated_discard_reruns_a_seed_that_version_3_left_without_evidence`.

**A seed with five distinct results** was skipped, as a review of the code had suspected. Only four are stored, and the fifth proves a mismatch with any stored result of another machine, so the discard left
the seed alone. With two faulty boots, each kept the other's results for good. Such a seed now loses the records of all discarded machines at once, if no other stored result remains. Test, seen to fail before:
`the_discard_of_a_host_covers_a_seed_with_more_distinct_results_than_are_stored`.

**Two discards in one order** still left it, as an independent test of the store found. The first had to leave a seed with five distinct results, and the second removed only its own machine's.
A discard now also removes the records that earlier discards cover, from a seed with a result beyond the stored ones. The first version did so for any nondeterministic seed, and an independent test showed that
it removed a repaired machine's new result (`a_discard_keeps_the_new_result_of_a_machine_that_was_discarded_earlier`).
Test: `a_discard_removes_the_results_that_an_earlier_one_had_to_leave`. It was not run without the fix; the finder's script failed before and passes now.
