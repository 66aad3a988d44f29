"""With `--code-sharing`, a seed passes instead of being `nondeterminism` if its only different
result is from shared code, and the other was from separate contexts. The campaign blames the
sharing, ends it, and names the seed in `shared_code.mismatch_seed`."""

from support.category import Category
from support.commands import VERDICT_STATUSES
from support.engines import create_typescript_template
from support.farm import start_farm
from support.protocol import send_wrong_results

CATEGORY = Category.WRONG_PASS
# Its second execution is an audit.
SEED = 32


def test_behavior(is_control: bool) -> None:
    create_typescript_template()
    farm = start_farm()
    campaign = farm.submit_campaign(
        f"--engine engine --scenario quick --first-seed {SEED} --seed-count 1",
        f"--code-sharing {'never' if is_control else 'always'}",
    )
    # This stands for a rare leak. Any further execution with shared code would not repeat it.
    send_wrong_results(campaign, [str(SEED)], has_shared_code=not is_control)
    farm.start_worker("healthy")
    result = farm.run_command("campaign wait --timeout 10m", campaign, expected=VERDICT_STATUSES)
    result.expect_status(3, symptom="[Ss]hared code")
