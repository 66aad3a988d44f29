"""A failure that rests on a coincidence stays at hundreds of steps after shrinking."""

from support.commands import read_json, run_campaign
from support.outcome import TimingError, check_symptom

# The coincidence is a race in the simulation, which any change of the generator or the core moves.
IS_INTERMITTENT = True
OPTIONS = "--scenario release --seed-count 1 --engine-option bug=late_snapshot_drops_edit"
MAX_STEP_COUNT = 60


def test_behavior(is_control: bool) -> None:
    seed = 5022 if is_control else 4699
    result = run_campaign(OPTIONS, f"--first-seed {seed}", shrinks_failures=True, expected=(0, 1))
    if result.status == 0:
        raise TimingError(f"seed {seed} no longer reaches the bug")
    step_count = len(read_json(f"output/failures/{seed}.json")["shrunk_failure"]["steps"])
    check_symptom(f"the shrunk plan has {step_count} steps", step_count > MAX_STEP_COUNT)
