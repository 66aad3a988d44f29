"""Shows that the checks of revocations, restores and upgrades can fail."""

import socket
from functools import partial

from ..checks import OPERATIONS_CHECKS, admission, durability, operations, probes, reproduction
from ..history import Call, Exchange, Json, Probe, Restore, Revocation
from ..operations.certificates import is_closed_by_peer
from .fixture import CAMPAIGN, FAILED, PAGE, PASSED, PENDING, SPEC, CheckTestCase, create_overview

PROBE_CHECKS = {
    "certificates": probes.check_certificates,
    "replacements": probes.check_replacements,
    "discards": probes.check_discards,
    "lost campaigns": probes.check_lost_campaigns,
    "hardware": probes.check_hardware,
    "shared builds": probes.check_shared_builds,
    "upgrade": probes.check_upgrade,
}
LOST_CAMPAIGN = {"campaign": 2}


class OperationsTest(CheckTestCase):
    """Campaign 1 precedes the backup, and campaign 2 follows it."""

    checks = OPERATIONS_CHECKS

    def setUp(self) -> None:
        super().setUp()
        self.history.probes += [Probe(topic, "probe", [0], 0) for topic in PROBE_CHECKS]
        self.history.revocations.append(Revocation("team-1", [1], 100))
        self.add_credential_call(50, "ok")
        self.add_credential_call(150, "permission_denied")
        self.add_campaign(2, "lost", log_id=[1, 9])
        self.history.restores.append(Restore(660, 670, 960, 970))
        self.add_call("get_campaign", CAMPAIGN, create_overview())
        self.add_call("list_verdicts", PAGE, [PASSED, FAILED])
        self.add_call("get_campaign", LOST_CAMPAIGN, None, status="not_found")

    def add_credential_call(self, start: int, status: str, node: int = 1) -> None:
        call = Call("team-1", node, "get_node_status", None, start, start + 10, status, None, None)
        self.history.credential_calls.append(call)

    def add_campaign(self, campaign: int, key: str, **fields: Json) -> None:
        """Adds the three calls of a campaign that has the results of campaign 1."""
        spec = SPEC | {"key": key, "name": f"buggy {key}"}
        arguments, overview = {"campaign": campaign}, create_overview() | {"id": campaign}
        self.add_call("submit_campaign", spec, overview, **fields)
        self.add_call("get_campaign", arguments, overview, **fields)
        self.add_call("list_verdicts", PAGE | arguments, [PASSED, FAILED], **fields)
        results = [item._replace(campaign=campaign) for item in self.scenario.exchanges[0].results]
        start = self.history.calls[-3].start
        self.scenario.exchanges.append(Exchange("worker", start, None, None, results))

    def test_correct_history(self) -> None:
        self.add_campaign(3, "new")
        self.assert_no_violation()

    def test_revoked_certificate_is_answered(self) -> None:
        for status in ("ok", "not_leader", "not_found"):
            with self.subTest(status):
                self.add_credential_call(5000, status)
                self.assert_violation(operations.check_revocations, f"got {status} with a revoked")

    def test_node_may_answer_until_it_has_heard_of_the_revocation(self) -> None:
        self.add_credential_call(200, "ok", node=2)
        self.assert_no_violation()
        self.history.revocations.append(Revocation("team-1", [1, 2], 300))
        self.assert_violation(operations.check_revocations, "never sent to node 2")
        self.add_credential_call(400, "ok", node=2)
        self.assert_violation(operations.check_revocations, "got ok")

    def test_restore_loses_an_earlier_campaign(self) -> None:
        self.add_call("get_campaign", CAMPAIGN, None, status="not_found")
        self.assert_violation(operations.check_restores, "got not_found after the restore")

    def test_restore_loses_an_earlier_verdict(self) -> None:
        self.add_call("list_verdicts", PAGE, [PASSED, PENDING])
        self.assert_violation(operations.check_restores, "seed 8 was")

    def test_lost_id_names_a_campaign(self) -> None:
        self.add_call("get_campaign", LOST_CAMPAIGN, create_overview() | {"id": 2})
        self.assert_violation(operations.check_restores, "got ok after the restore")

    def test_lost_id_is_reused(self) -> None:
        self.add_campaign(2, "new")
        self.assert_violation(admission.check_idempotency, "campaign ID 2 was given to")

    def test_verdicts_of_another_campaign(self) -> None:
        self.add_call("list_verdicts", PAGE, [PASSED, [8, "pass", "dd", 2]])
        self.assert_violation(reproduction.check_baseline, "seed 8 is")

    def test_loss_on_either_side_of_the_restore(self) -> None:
        self.add_campaign(3, "new")
        self.add_call("get_campaign", {"campaign": 3}, None, status="not_found")
        self.add_call("get_campaign", CAMPAIGN, None, status="not_found", start=800, end=810)
        check = partial(operations.check_each_epoch, durability.check_campaign_existence)
        self.assertEqual(len(list(check(self.history))), 2)

    def test_refusal_of_an_ordinary_team(self) -> None:
        self.add_call("submit_campaign", SPEC, None, status="permission_denied")
        self.assert_violation(admission.check_acceptance, "got permission_denied")

    def test_unexpected_outcome_of_a_probe(self) -> None:
        for topic, check in PROBE_CHECKS.items():
            with self.subTest(topic):
                self.history.probes.append(Probe(topic, f"probe of {topic}", [0], 1))
                self.assert_violation(check, f"of {topic}: 1, expected")

    def test_missing_evidence(self) -> None:
        del self.history.calls[-1]
        self.assert_violation(operations.check_restores, "was expected to get not_found")
        for events in (self.history.probes, self.history.revocations, self.history.restores):
            events.clear()
        checks_without_upgrade = {probes.check_hardware, probes.check_shared_builds}
        for check in checks_without_upgrade:
            self.assert_violation(check, "no probe")
        self.history.baseline["released_buggy"] = {}
        self.assert_violation(operations.check_restores, "no restore")
        self.assert_violation(operations.check_revocations, "no revocation")
        for check in set(PROBE_CHECKS.values()) - checks_without_upgrade:
            self.assert_violation(check, "no probe")

    def test_open_connection_is_told_from_a_closed_one(self) -> None:
        stream, peer = socket.socketpair()
        with stream:
            with peer:
                self.assertFalse(is_closed_by_peer(stream, 0.01))
            self.assertTrue(is_closed_by_peer(stream, 60))
