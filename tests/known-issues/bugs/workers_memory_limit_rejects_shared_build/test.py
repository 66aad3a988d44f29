"""One campaign's `--memory-limit` makes a worker reject the build for all campaigns."""

import resource

from support.farm import start_farm
from support.outcome import KnownFailure, TimingError

IS_INTERMITTENT = True


def set_data_limit() -> None:
    """This suffices for the default --memory-limit."""
    resource.setrlimit(resource.RLIMIT_DATA, (8 << 30, 8 << 30))


def test_behavior(is_control: bool) -> None:
    farm = start_farm()
    farm.start_worker("machine-1", 2, preexec_fn=set_data_limit)
    if not is_control:
        farm.submit_campaign("--scenario quick --seed-count 50 --memory-limit 8192")
    campaign_id = farm.submit_campaign("--scenario quick --seed-count 300", team="search")
    if farm.poll_campaign(campaign_id, 40, team="search").status != 0:
        result = farm.run_command("campaign status", campaign_id, team="search", expected=range(5))
        if rejection := result.find_line("ulimit -d"):
            raise KnownFailure(rejection)
        raise TimingError("the campaign is incomplete after 40 s, without a rejection")
