"""A passing campaign from before store version 4 exits with 3 after a discard, if none of the
seeds that run again checks an edit."""

import json
import tarfile
from pathlib import Path

from support.category import Category
from support.commands import run_syncsim
from support.farm import Farm
from support.outcome import check_outcome
from support.protocol import read_farm_table, send_request, send_wrong_results

CATEGORY = Category.WRONG_FAILURE
# A store directory of release 0.2.0. In the only campaign of team `first`, seed 0 has passed with 7
# checked edits, and the other two have harness errors.
DATA_ARCHIVE = Path(__file__).with_name("data.tar.xz")


def test_behavior(is_control: bool) -> None:
    farm = Farm()
    run_syncsim("farm add-team farm first")
    with tarfile.open(DATA_ARCHIVE) as archive:
        archive.extractall("farm/store-1")
    identity_path = Path("farm/store-1/data/store.json")
    identity_file = json.loads(identity_path.read_text())
    identity_file["identity"]["cluster_id"] = read_farm_table()["cluster_id"]
    identity_path.write_text(json.dumps(identity_file))
    farm.start_stores()

    page = send_request("farm/clients/first", {"list_campaigns": {"first": 0}})
    campaign = page["campaigns"]["campaigns"][0]["id"]
    send_wrong_results(campaign, [] if is_control else ["1"])
    # Without a result the machine is unknown. With one, a refusal would pass for a fix.
    run_syncsim("farm discard-results farm --machine other", expected=[2 if is_control else 0])
    request = {"get_campaign": {"campaign": campaign, "wait_millis": 0}}
    coverage = send_request("farm/clients/first", request)["campaign"]["coverage"]
    count = coverage["checked_edit_count"]
    check_outcome(f"checked_edit_count is {count}", is_correct=count == 7, has_symptom=count == 0)
