"""Shows that the checks of output directories and probes can fail."""

from ..checks import outputs, probes
from ..history import Probe
from .fixture import PROBE_TOPICS, CheckTestCase


class ExportTest(CheckTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.export = self.history.exports[0]

    def make_incomplete(self) -> None:
        self.export.verdicts[0] = [7, "pending", None]
        self.export.summary |= {"complete": False, "pass_count": 0, "pending_count": 1}

    def test_failure_exits_with_success(self) -> None:
        self.export.exit_status = 0
        self.assert_violation(outputs.check_exports, "exited with 0, expected 1")

    def test_interrupted_campaign(self) -> None:
        self.make_incomplete()
        self.assert_violation(outputs.check_exports, "exited with 1, expected 4")
        self.export.exit_status = 4
        self.assert_violation(outputs.check_exports, "was not interrupted")
        self.export.is_interrupted = True
        self.assert_no_violation()

    def test_complete_with_pending_seed(self) -> None:
        self.make_incomplete()
        self.export.summary["complete"] = True
        self.assert_violation(outputs.check_exports, "complete with 1 pending")

    def test_omitted_seed(self) -> None:
        del self.export.verdicts[0]
        self.assert_violation(outputs.check_exports, "does not list each")
        self.assert_violation(outputs.check_exports, "has the summary")

    def test_wrong_files(self) -> None:
        self.export.failure_seeds, self.export.harness_error_seeds = [], [8]
        self.assert_violation(outputs.check_exports, "failure files")
        self.assert_violation(outputs.check_exports, "harness errors")

    def test_wrong_trace_hash(self) -> None:
        self.export.verdicts[0] = [7, "pass", "ff"]
        self.assert_violation(outputs.check_exports, "for seed 7")

    def test_no_export(self) -> None:
        self.history.exports.clear()
        self.assert_violation(outputs.check_exports, "no output directory")


class ProbeTest(CheckTestCase):
    def test_unexpected_outcome(self) -> None:
        for topic in PROBE_TOPICS:
            with self.subTest(topic):
                self.history.probes.append(Probe(topic, f"probe of {topic}", [0], 1))
                self.assert_violation(getattr(probes, f"check_{topic}"), f"of {topic}: 1, expected")

    def test_no_probe(self) -> None:
        self.history.probes.clear()
        for topic in ("roles", "limits", "commands", "resends", "tasks"):
            with self.subTest(topic):
                self.assert_violation(getattr(probes, f"check_{topic}"), "no probe")
