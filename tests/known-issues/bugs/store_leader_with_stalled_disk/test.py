"""A leader with a stalled disk keeps leading, so a farm with a healthy majority accepts no new
build."""

from pathlib import Path

from support.commands import INCOMPLETE_STATUS
from support.disk import build_sync_interposer
from support.farm import Farm
from support.outcome import TimingError, check_symptom

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = Farm(3)
    environment = build_sync_interposer()
    for node_id in farm.ports:
        farm.start_store(
            node_id, env=environment | {"STALL_FLAG": str(Path(f"stall-{node_id}").absolute())}
        )
    farm.wait_for_stores()
    farm.start_worker("machine-1")
    farm.run_command("run --scenario quick --seed-count 4 --timeout 10m --output-directory before")
    leader = farm.find_leader()
    Path(f"stall-{leader % 3 + 1 if is_control else leader}").touch()
    # The option makes this a new build.
    result = farm.run_command(
        "run --scenario quick --seed-count 4 --engine-option leak=wall_clock",
        "--timeout 50s --output-directory after",
        expected=(0, INCOMPLETE_STATUS),
    )
    if result.status != 0 and (is_control or farm.find_leader() != leader):
        raise TimingError("the campaign timed out under a leader with a healthy disk")
    check_symptom(
        f"node {leader} was the leader, and `run` exits with {result.status}", result.status != 0
    )
