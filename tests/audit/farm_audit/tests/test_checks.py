"""Shows that a correct history passes every check, and that the farm's checks can fail."""

from dataclasses import replace

from ..checks import admission, consensus, durability, reproduction, worker_records
from ..history import Exchange, Fault, Replay, Result
from .fixture import CAMPAIGN, FAILED, PAGE, PASSED, PENDING, SPEC, CheckTestCase, create_overview

SURPLUS_RESULT = Result(1, 7, "e", "pass", "aa")


class FarmCheckTest(CheckTestCase):
    def test_correct_history(self) -> None:
        self.assert_no_violation()

    def test_stale_read_concurrent_with_the_write_is_allowed(self) -> None:
        answer = create_overview("queued")
        stale_read = replace(self.scenario.calls[2], answer=answer, start=105, log_id=[1, 2])
        self.scenario.calls.insert(2, replace(stale_read, end=260))
        self.assert_no_violation()

    def test_deleted_campaign_may_be_missing(self) -> None:
        self.add_call("delete_campaign", CAMPAIGN, None, status="no_reply", log_id=None)
        self.add_call("get_campaign", CAMPAIGN, None, status="not_found")
        self.assert_no_violation()

    def test_lost_campaign(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, None, status="not_found")
        self.assert_violation(durability.check_campaign_existence, "did not find")

    def test_lost_deletion(self) -> None:
        self.add_call("delete_campaign", CAMPAIGN, None)
        self.add_call("get_campaign", CAMPAIGN, create_overview())
        self.assert_violation(durability.check_campaign_existence, "found a deleted")

    def test_decreasing_count(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview("queued"))
        self.assert_violation(durability.check_counts, "pass_count fell from 1 to 0")
        self.assert_violation(durability.check_counts, "complete fell")

    def test_seed_counted_twice(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview(pass_count=2))
        self.assert_violation(durability.check_counts, "do not add up")
        self.assert_violation(admission.check_completion, "but verdicts")

    def test_revised_verdict(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview() | {"revision": 1})
        self.assert_violation(durability.check_counts, "revision 1")

    def test_lost_verdict(self) -> None:
        self.add_call("list_verdicts", PAGE, [PASSED, PENDING])
        self.assert_violation(durability.check_verdict_stability, "seed 8")
        self.assert_violation(admission.check_completion, "1 pending seeds")

    def test_failure_replaced_by_pass(self) -> None:
        self.add_call("list_verdicts", PAGE, [PASSED, [8, "pass", "bb", 2]])
        self.assert_violation(durability.check_verdict_stability, "seed 8")
        self.assert_violation(reproduction.check_baseline, "seed 8")

    def test_wrong_trace_hash(self) -> None:
        self.add_call("list_verdicts", PAGE, [[7, "pass", "ff", 2], FAILED])
        self.assert_violation(reproduction.check_baseline, "seed 7")

    def test_harness_error(self) -> None:
        self.add_call("list_verdicts", PAGE, [[7, "harness_error:attempts_exhausted", "aa", 2]])
        self.assert_violation(reproduction.check_baseline, "attempts_exhausted")

    def test_pass_without_second_execution(self) -> None:
        self.add_call("list_verdicts", PAGE, [[7, "pass", "aa", 1], FAILED])
        self.assert_violation(reproduction.check_execution_counts, "after 1 executions")

    def test_lost_result_that_no_client_saw(self) -> None:
        self.scenario.exchanges.append(Exchange("worker", 120, 130, [1, 4], [SURPLUS_RESULT]))
        self.assert_violation(worker_records.check_confirmed_results, "4 of 5 confirmed")

    def test_surplus_result_is_counted_only_for_the_campaign(self) -> None:
        self.scenario.exchanges.append(Exchange("worker", 120, 130, [1, 4], [SURPLUS_RESULT]))
        self.scenario.calls[2].answer = create_overview(result_count=5)
        self.assert_no_violation()

    def test_confirmed_results_without_verdict(self) -> None:
        self.add_call("list_verdicts", PAGE, [[7, None, "aa", 2], PENDING])
        self.assert_violation(worker_records.check_confirmed_results, "seed 7 is pending")
        self.assert_violation(worker_records.check_confirmed_results, "seed 8 has 0 of 2")

    def test_resent_result_counted_twice(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview(result_count=5))
        self.add_call("list_verdicts", PAGE, [[7, "pass", "aa", 3], FAILED])
        self.assert_violation(worker_records.check_result_counts, "result_count is 5")
        self.assert_violation(worker_records.check_result_counts, "seed 7 has 3 results")

    def test_decreasing_log_index(self) -> None:
        self.scenario.exchanges.append(Exchange("worker", 900, 910, [1, 4], []))
        self.assert_violation(consensus.check_log_order, "log index 4 after a reply with 5")

    def test_overwritten_log_entry(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview(), log_id=[2, 5])
        self.assert_violation(consensus.check_log_order, "terms 1 and 2")

    def test_answer_from_isolated_node(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview(), node=2)
        self.assert_violation(consensus.check_majority, "node 2")

    def test_confirmation_during_total_outage(self) -> None:
        self.history.faults.append(Fault("isolate_all", [], 20_000, 30_000, [1, 2, 3], True))
        self.scenario.exchanges.append(Exchange("worker", 19_000, 21_000, [1, 5], []))
        self.assert_no_violation()
        self.scenario.exchanges.append(Exchange("worker", 22_000, 23_000, [1, 6], []))
        self.assert_violation(consensus.check_majority, "exchange")

    def test_replay_with_another_hash(self) -> None:
        self.history.replays[0].replayed = ["model", "ff"]
        self.assert_violation(reproduction.check_replays, "did not reproduce")
        self.history.replays[0].saved = ["model", "ff"]
        self.assert_violation(reproduction.check_replays, "another trace hash")

    def test_no_replay(self) -> None:
        self.history.replays.clear()
        self.assert_violation(reproduction.check_replays, "did not replay")

    def test_shrunk_plan_with_another_oracle(self) -> None:
        self.add_call("list_failures", PAGE, [[8, "fail:model", "recovery"]])
        self.assert_violation(reproduction.check_shrinking, "fails recovery")
        self.history.replays.append(Replay(1, 8, "shrunk", 1, ["recovery", "c"], ["recovery", "c"]))
        self.assert_violation(reproduction.check_replays, "another oracle")

    def test_shrunk_plan_with_another_kind(self) -> None:
        self.history.replays[1].kinds = ["duplicated_value", "unknown_value"]
        self.assert_violation(reproduction.check_shrunk_plans, "another failure kind")

    def test_long_shrunk_plan(self) -> None:
        self.history.replays[1].step_count = 48
        self.assert_no_violation()
        self.history.replays[1].step_count = 49
        self.assert_violation(reproduction.check_shrunk_plans, "more than 48 steps")

    def test_skipped_shrink_task(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview(shrunk_count=0))
        self.assert_violation(reproduction.check_shrinking, "expected 1 shrunk")

    def test_omitted_seed(self) -> None:
        self.add_call("list_verdicts", PAGE, [PASSED])
        self.assert_violation(admission.check_completion, "does not list each")

    def test_only_the_last_overview_in_log_order_must_have_ended(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview("queued"), start=1, log_id=[1, 2])
        self.assert_no_violation()
        self.add_call("get_campaign", CAMPAIGN, create_overview("queued"))
        self.assert_violation(admission.check_completion, "ended as queued")

    def test_cancellation_without_request(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview("canceled"))
        self.assert_violation(admission.check_completion, "ended as canceled")

    def test_retried_submission_makes_second_campaign(self) -> None:
        self.add_call("list_campaigns", {"first": 0}, [[1, "buggy key"], [2, "buggy key"]])
        self.assert_violation(admission.check_idempotency, "campaigns [1, 2]")

    def test_reused_campaign_id(self) -> None:
        self.add_call("submit_campaign", SPEC | {"name": "other"}, create_overview("queued"))
        self.assert_violation(admission.check_idempotency, "campaign ID 1")

    def test_refused_submission_is_saved(self) -> None:
        self.add_call("list_campaigns", {"first": 0}, [[2, "slow flood"]])
        self.assert_violation(admission.check_idempotency, "refused submission")

    def test_ordinary_team_is_refused(self) -> None:
        self.scenario.calls[-1].team = "audit-2"
        self.assert_violation(admission.check_refusals, "audit-2")
        self.assert_violation(admission.check_refusals, "never refused")

    def test_read_by_another_team(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview(), team="audit-2")
        self.assert_violation(admission.check_team_isolation, "audit-2")

    def test_verdict_without_a_matching_result(self) -> None:
        self.add_call("list_verdicts", PAGE, [PASSED, [8, "pass", "bb", 2]])
        self.assert_violation(worker_records.check_result_counts, "is pass after 0 such results")

    def test_pass_despite_a_different_confirmed_result(self) -> None:
        result = SURPLUS_RESULT._replace(trace_hash="ff")
        self.scenario.exchanges.append(Exchange("worker", 120, 130, [1, 4], [result]))
        self.assert_violation(worker_records.check_confirmed_results, "different confirmed results")

    def test_deterministic_seed_becomes_nondeterminism(self) -> None:
        self.add_call("list_verdicts", PAGE, [[7, "harness_error:nondeterminism", "aa", 2], FAILED])
        self.assert_violation(reproduction.check_baseline, "nondeterminism")

    def test_cancellation_without_effect(self) -> None:
        self.add_call("cancel_campaign", CAMPAIGN, create_overview("running"))
        self.assert_violation(admission.check_cancellations, "left the campaign running")

    def test_result_added_after_cancellation(self) -> None:
        self.add_call("cancel_campaign", CAMPAIGN, create_overview("canceled"))
        self.add_call("get_campaign", CAMPAIGN, create_overview("canceled"))
        self.assertEqual(list(admission.check_cancellations(self.history)), [])
        self.add_call("get_campaign", CAMPAIGN, create_overview("canceled", result_count=5))
        self.assert_violation(admission.check_cancellations, "changed after the cancellation")

    def test_corrupt_build_chunk(self) -> None:
        chunk = {"build": "ab", "index": 0}
        self.add_call("get_build_chunk", chunk, "aa", log_id=None)
        self.add_call("get_build_chunk", chunk, "aa", log_id=None, node=2)
        self.assert_no_violation()
        self.add_call("get_build_chunk", chunk, "ff", log_id=None, node=3)
        self.assert_violation(durability.check_build_chunks, "node 3")
