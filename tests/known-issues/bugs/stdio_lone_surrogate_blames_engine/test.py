"""A correct engine whose custom state has a lone surrogate fails with a protocol violation."""

from support.engines import run_set_engine


def test_behavior(is_control: bool) -> None:
    result = run_set_engine(r'"text":"\ud83d\ude00"' if is_control else r'"text":"\ud83d"')
    if not result.find_line("Harness error: unsupported"):
        result.expect_pass(symptom="protocol violation")
