"""One campaign that no worker can run starves its team's short campaigns and task queues."""

from support.engines import SMALL_SCENARIO, create_runtime, create_stdio_project
from support.farm import start_farm
from support.outcome import TimingError, check_symptom, wait_until

IS_INTERMITTENT = True


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    farm.start_worker("machine-1", 2)
    if not is_control:
        # The program of this build is on the client's PATH, but not on the worker's.
        create_stdio_project(command="newer-python engine.py")
        environment = create_runtime("runtime", "newer-python", 'python3 "$@"')
        farm.submit_campaign(
            "--engine engine --seed-count 100 --scenario", SMALL_SCENARIO, env=environment
        )
    long_id = farm.submit_campaign("--scenario quick --seed-count 2000000")
    wait_until(lambda: farm.get_counts(long_id)["pass_count"] > 100, "the long campaign's start")
    short_id = farm.submit_campaign("--seed-count 4 --scenario", SMALL_SCENARIO)
    first_count = farm.get_counts(long_id)["pass_count"]
    status = farm.poll_campaign(short_id, 40).status
    pass_count = farm.get_counts(long_id)["pass_count"] - first_count
    if status != 0 and pass_count < 200:
        raise TimingError(f"the worker has completed only {pass_count} seeds in 40 s")
    check_symptom(
        f"the campaign of 4 seeds has the exit status {status} after {pass_count} other seeds",
        status != 0,
    )
