"""Shows that a resend reveals a lost result that an unconfirmed one hides in the counts."""

import json
import tempfile
from pathlib import Path
from typing import cast

from ..checks import probes
from ..client import Client
from ..history import Exchange, Json, Result
from ..resends import find_ambiguous_campaigns, resend_results
from .fixture import CheckTestCase, create_overview


class FakeStore:
    """Counts each execution ID once."""

    def __init__(self, execution_ids: str) -> None:
        self._execution_ids = set(execution_ids)

    def fetch_answer(self, method: str, arguments: Json) -> Json:
        for batch in arguments["batches"] if method == "exchange" else []:
            self._execution_ids.update(result["execution_id"] for result in batch["results"])
        return {"overview": create_overview(result_count=len(self._execution_ids))}


class ResendTest(CheckTestCase):
    def setUp(self) -> None:
        """The surplus result `e` is confirmed and `f` is not. The farm counts one of them."""
        super().setUp()
        self.scenario.exchanges += [
            Exchange("worker", 120, 130, [1, 4], [Result(1, 7, "e", "pass", "aa")]),
            Exchange("worker", 140, None, None, [Result(1, 7, "f", "pass", "aa")]),
        ]
        self.scenario.calls[2].answer = create_overview(result_count=5)

    def resend_to_store(self, saved_execution_ids: str) -> None:
        client = cast(Client, FakeStore(saved_execution_ids))
        batch = {"campaign": 1, "results": [{"execution_id": key} for key in "abcde"]}
        header = {"worker": "worker", "sequence": 1}
        lines = [header | {"event": "sent", "batches": [batch]}, header | {"event": "confirmed"}]
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "history.jsonl")
            path.write_text("\n".join(map(json.dumps, lines)))
            self.history.probes += resend_results(self.history, [path], client, lambda _: client)

    def test_counts_alone_are_ambiguous(self) -> None:
        self.assert_no_violation()
        self.assertEqual(find_ambiguous_campaigns(self.history), {1})

    def test_confirmed_result_is_saved(self) -> None:
        self.resend_to_store("abcde")
        self.assert_no_violation()

    def test_confirmed_result_is_lost(self) -> None:
        self.resend_to_store("abcdf")
        self.assert_violation(probes.check_resends, "campaign 1 added: 1")
