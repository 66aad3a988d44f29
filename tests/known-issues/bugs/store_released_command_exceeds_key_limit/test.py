"""After this version's operator commands, `add-team` and `renew --new-key` of an earlier
release can exit with 2: "has had 16000 keys"."""

from support.category import Category
from support.commands import run_syncsim
from support.farm import start_farm
from support.releases import select_programs

CATEGORY = Category.OTHER


def test_behavior(is_control: bool) -> None:
    start_farm()
    run_syncsim("farm revoke farm --team search")
    with select_programs(is_released=not is_control):
        result = run_syncsim("farm add-team farm search", expected=(0, 2))
    result.expect_status(0, symptom="has had 16000 keys")
