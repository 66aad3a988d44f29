"""After a discard, seeds that hang again are not shrunk, and the campaign loses its shrunk
hangs."""

from pathlib import Path

from support.commands import read_json_lines
from support.engines import CONFORMANCE
from support.farm import Farm, start_farm
from support.files import write_file
from support.outcome import TimingError, check_symptom

IS_INTERMITTENT = True


def count_hangs(farm: Farm, campaign_id: int, output_directory: str) -> int:
    farm.export_campaign(campaign_id, output_directory)
    reasons = [line["reason"] for line in read_json_lines(f"{output_directory}/verdicts.jsonl")]
    if reasons != ["handler_timeout"] * 2:
        raise TimingError(f"the reasons are {reasons}, expected handler_timeout twice")
    return len(list(Path(output_directory).glob("hangs/*.json")))


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    farm.start_worker("machine-1", 2)
    write_file("small.toml", 'client_count = 2\nedit_count = 6\nduration = "10m"\n')
    campaign_id = farm.submit_campaign(
        "--engine",
        CONFORMANCE / "misbehaving",
        "--engine-option misbehavior=spin --engine-option skipped_edit_count=2",
        "--scenario small.toml --handler-timeout 400ms --seed-count 2",
    )
    if count_hangs(farm, campaign_id, "before") != 2:
        raise TimingError("the two hangs were not shrunk before the discard")
    farm.kill_process("machine-1")
    if not is_control:
        farm.discard_results("machine-1")
    farm.start_worker("machine-2", 2)
    hang_count = count_hangs(farm, campaign_id, "after")
    check_symptom(f"hangs/ has {hang_count} of 2 files", hang_count < 2)
