"""Shows that the checks of durations, expiry and drains can fail."""

import json
import tempfile
from dataclasses import replace
from pathlib import Path

from ..checks import admission, durability, durations, probes, retention
from ..history import Call, Exchange, Fault, Json, Result
from ..worker_history import count_unconfirmed_results
from .fixture import (
    CAMPAIGN,
    EXPIRED_AT,
    EXPIRED_OVERVIEW,
    FAILED,
    PASSED,
    PENDING,
    SUMMARY,
    CheckTestCase,
    create_overview,
)


class DurationTest(CheckTestCase):
    def change_submission(self, **arguments: Json) -> None:
        self.history.calls[0].arguments = self.history.calls[0].arguments | arguments

    def test_appended_seed(self) -> None:
        self.change_submission(seed_count=1)
        self.assert_no_violation()
        self.change_submission(duration_millis=None)
        self.assert_violation(admission.check_completion, "does not list each")

    def test_fewer_seeds_than_the_minimum(self) -> None:
        self.change_submission(seed_count=3)
        self.assert_violation(durations.check_durations, "below the minimum of 3")

    def test_early_end(self) -> None:
        self.change_submission(duration_millis=1000)
        self.assert_violation(durations.check_durations, "before the end of its duration")

    def test_range_that_changes_after_the_end(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, create_overview(seed_count=3, pass_count=2))
        self.assert_violation(durations.check_durations, "changed from 2 to 3")
        self.assert_violation(admission.check_completion, "does not list each")

    def test_range_that_shrinks(self) -> None:
        self.history.calls[0].answer = create_overview("queued", seed_count=3, pending_count=3)
        self.assert_violation(durability.check_counts, "seed_count fell from 3 to 2")

    def test_leased_seed_beyond_the_final_range(self) -> None:
        result = Result(1, 9, "e", "pass", "cc")
        self.scenario.exchanges.append(Exchange("worker", 140, None, None, [result]))
        self.assert_violation(durations.check_durations, "lacks the leased seed")

    def test_run_without_a_duration(self) -> None:
        self.change_submission(duration_millis=None)
        self.assert_violation(durations.check_durations, "no campaign with a duration")

    def test_farm_that_never_appends(self) -> None:
        submission = self.history.calls[0]
        for campaign in range(2, durations.MIN_CAMPAIGN_COUNT_FOR_GROWTH + 1):
            answer = create_overview() | {"id": campaign}
            self.add_call("submit_campaign", submission.arguments, answer)
        self.assert_violation(durations.check_durations, "got a further seed")


class RetentionTest(CheckTestCase):
    def add_expiry_call(self, method: str, answer: Json, status: str = "ok", **keys: Json) -> None:
        self.scenario.add_expiry_call(method, CAMPAIGN | keys, answer, status)

    def add_summary(self, **fields: Json) -> None:
        self.find_call("get_summary").answer = {"summary": SUMMARY | fields}

    def find_call(self, method: str) -> Call:
        return [call for call in self.history.expiry_calls if call.method == method][-1]

    def test_expiry_without_a_rule(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, EXPIRED_OVERVIEW)
        self.assert_violation(retention.check_selection, "no rule selects")

    def test_expiry_of_the_accepted_campaign(self) -> None:
        self.add_expiry_call("accept_campaign", None, "invalid_request")
        self.assert_no_violation()
        self.add_expiry_call("accept_campaign", None)
        self.assert_violation(retention.check_selection, "accepted campaign 1 has expired")

    def test_deletion(self) -> None:
        self.add_expiry_call("get_campaign", None, "not_found")
        self.assert_violation(retention.check_selection, "keeps the summary")
        self.find_call("submit_campaign").arguments["labels"] = {"retention": "nothing"}
        self.assert_no_violation()

    def test_run_without_an_expiry(self) -> None:
        del self.history.expiry_calls[1:]
        self.assert_violation(retention.check_selection, "no campaign has expired")

    def test_expiry_within_the_idle_time(self) -> None:
        self.find_call("get_campaign").end = 999_999
        self.assert_violation(retention.check_timing, "within min_idle_time")

    def test_expiry_while_a_node_is_unreachable(self) -> None:
        fault = Fault("kill_minority", ["store-3"], -1, 2 * EXPIRED_AT, [3], False)
        # The leader may have asked the nodes before a fault that began after the campaign's end.
        self.history.faults += [replace(fault, start=100), replace(fault, minority_nodes=[])]
        self.assertEqual(list(retention.check_timing(self.history)), [])
        self.history.faults.append(fault)
        self.assert_violation(retention.check_timing, "while a node was unreachable")

    def test_expiry_before_the_end(self) -> None:
        self.find_call("get_campaign").answer = EXPIRED_OVERVIEW | {"state": "running"}
        self.assert_violation(retention.check_remainders, "expected a complete and expired")

    def test_expiry_before_the_last_shrink(self) -> None:
        overview = create_overview(shrunk_count=0, pending_shrink_count=1)
        self.find_call("get_campaign").answer = overview | {"is_expired": True}
        self.assert_violation(retention.check_remainders, "expected 1 shrunk failures")

    def test_expiry_that_is_undone(self) -> None:
        self.add_expiry_call("get_campaign", create_overview())
        self.assert_violation(retention.check_remainders, "has changed")

    def test_wrong_counts(self) -> None:
        overview = create_overview(pass_count=2, fail_count=0, shrunk_count=0)
        self.find_call("get_campaign").answer = overview | {"is_expired": True}
        self.assert_violation(retention.check_remainders, "an undisturbed run has")

    def test_wrong_counts_in_the_summary(self) -> None:
        self.add_summary(counts=create_overview(pass_count=0)["counts"])
        self.assert_violation(retention.check_remainders, "an undisturbed run has")

    def test_lost_summary(self) -> None:
        self.find_call("get_summary").answer = {"summary": None}
        self.assert_violation(retention.check_remainders, "no summary")

    def test_lost_problem(self) -> None:
        self.add_summary(problems=[])
        self.assert_violation(retention.check_remainders, "do not add up")

    def test_lost_or_changed_example(self) -> None:
        self.add_expiry_call("get_problem_example", "other", problem="problem")
        self.assert_violation(retention.check_remainders, "has changed")
        self.add_expiry_call("get_problem_example", None, "invalid_request", problem="problem")
        self.assert_violation(retention.check_remainders, "expected ok")

    def test_verdicts_after_the_expiry(self) -> None:
        self.add_expiry_call("list_verdicts", [])
        self.assert_violation(retention.check_remainders, "expected invalid_request")

    def test_verdicts_that_are_removed_before_the_expiry(self) -> None:
        read = self.history.expiry_calls[1]
        self.assertEqual(read.answer, [PASSED, FAILED])
        read.answer = [PASSED, PENDING]
        self.assert_violation(retention.check_remainders, "lacks verdicts")


class DrainTest(CheckTestCase):
    def test_run_without_a_drain(self) -> None:
        self.history.probes = [probe for probe in self.history.probes if probe.topic != "drains"]
        self.assert_violation(probes.check_drains, "no probe")

    def test_only_results_after_the_signal_need_a_confirmation(self) -> None:
        def format_line(event: str, sequence: int, seed: int) -> str:
            result = {"seed": seed, "execution_id": "a", "outcome": "pass", "trace_hash": "aa"}
            line = {"event": event, "worker": "worker", "sequence": sequence, "unix_micros": 1}
            batches = [{"campaign": 1, "results": [result]}]
            return json.dumps(line | {"batches": batches, "log_id": None}) + "\n"

        earlier_text = format_line("sent", 1, 6)
        resend = format_line("sent", 2, 7) + format_line("sent", 3, 7)
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "history.jsonl")
            for text, expected_count in ((resend, 1), (resend + format_line("confirmed", 3, 7), 0)):
                path.write_text(earlier_text + text)
                self.assertEqual(count_unconfirmed_results(path, len(earlier_text)), expected_count)
