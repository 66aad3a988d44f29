"""Shows that the checks of nondeterministic engines allow a revision, and can fail."""

from ..checks import durability, nondeterminism, reproduction
from ..history import Json, Replay
from ..workloads import NONDETERMINISM
from .fixture import SPEC, CheckTestCase, create_overview


class NondeterminismTest(CheckTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.history.exchanges = None

    def submit_campaign(self, campaign: int, workload: str, execution_count: int = 1) -> None:
        changes = {"name": str(campaign), "workload": workload, "execution_count": execution_count}
        answer = create_overview("queued") | {"id": campaign}
        self.add_call("submit_campaign", SPEC | changes, answer)

    def read_campaign(
        self, campaign: int, verdict: str, trace_hash: str, revision: int = 0
    ) -> None:
        """Seed 7 has `verdict`, and seed 8 is always nondeterministic."""
        pass_count = int(verdict == "pass")
        overview: Json = create_overview(
            pass_count=pass_count, fail_count=0, harness_error_count=2 - pass_count, shrunk_count=0
        )
        overview |= {"id": campaign, "revision": revision}
        self.add_call("get_campaign", {"campaign": campaign}, overview)
        entries = [[7, verdict, trace_hash, 2], [8, NONDETERMINISM, "bb", 2]]
        self.add_call("list_verdicts", {"campaign": campaign, "first": "0"}, entries)

    def add_passing_campaign(self) -> None:
        self.submit_campaign(2, "uncontained")
        self.read_campaign(2, "pass", "aa")
        self.submit_campaign(3, "uncontained")

    def test_revision_by_another_campaign(self) -> None:
        self.add_passing_campaign()
        self.read_campaign(3, NONDETERMINISM, "ff")
        self.read_campaign(2, NONDETERMINISM, "aa", revision=1)
        self.assert_no_violation()

    def test_two_different_executions_pass(self) -> None:
        self.submit_campaign(2, "uncontained", execution_count=2)
        self.read_campaign(2, "pass", "aa")
        self.assert_violation(nondeterminism.check_verdicts, "seed 7 is pass")

    def test_two_campaigns_pass_with_different_hashes(self) -> None:
        self.add_passing_campaign()
        self.read_campaign(3, "pass", "ff")
        self.assert_violation(nondeterminism.check_agreement, "seed 7")

    def test_deleted_campaign_is_no_evidence(self) -> None:
        self.add_passing_campaign()
        self.add_call("delete_campaign", {"campaign": 2}, None)
        self.read_campaign(3, "pass", "ff")
        self.assert_no_violation()

    def test_change_without_revision(self) -> None:
        self.add_passing_campaign()
        self.read_campaign(2, NONDETERMINISM, "aa")
        self.assert_violation(nondeterminism.check_revisions, "revision 0 after 1 changed")
        self.assert_violation(durability.check_counts, "pass_count fell")

    def test_too_many_revisions(self) -> None:
        self.add_passing_campaign()
        self.read_campaign(2, NONDETERMINISM, "aa", revision=3)
        self.assert_violation(nondeterminism.check_revisions, "exceeds the harness errors")

    def test_nondeterminism_becomes_a_pass(self) -> None:
        self.submit_campaign(2, "flaky")
        self.read_campaign(2, NONDETERMINISM, "aa", revision=1)
        self.read_campaign(2, "pass", "aa")
        self.assert_violation(durability.check_verdict_stability, "seed 7")
        self.assert_violation(durability.check_counts, "revision fell")

    def test_replay_of_a_flaky_failure_passes(self) -> None:
        self.submit_campaign(2, "flaky")
        replay = Replay(2, 7, "original", 3, ["durability", "aa"], ["", "ff"])
        self.history.replays.append(replay)
        self.assertEqual(list(reproduction.check_replays(self.history)), [])
        replay.exit_status = 0
        self.assert_violation(reproduction.check_replays, "neither reproduced")
