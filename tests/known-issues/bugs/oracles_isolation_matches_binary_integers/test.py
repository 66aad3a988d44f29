"""`isolation` takes a column's name and two binary integers for another notebook's value."""

import shutil

from support.commands import run_campaign

# It depends on one seed's plan, in which `comment` precedes the integers 45 and 54: `comment-6`.
IS_INTERMITTENT = True
SEED = 94_007_948


def test_behavior(is_control: bool) -> None:
    engine = shutil.which("correct-row-engine")
    seed = SEED - 1 if is_control else SEED
    options = f"--engine-option design=client_reset --scenario quick --first-seed {seed}"
    result = run_campaign(f"--engine {engine} {options} --seed-count 1")
    result.expect_pass(symptom="leaked_value")
