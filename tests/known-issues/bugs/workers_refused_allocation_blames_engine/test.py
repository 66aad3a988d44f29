"""One allocation far above `--memory-limit` is an `engine_error` instead of `memory_limit`."""

from support.engines import SMALL_SCENARIO, create_stdio_project, run_engine


def test_behavior(is_control: bool) -> None:
    # Every kernel refuses 1 PiB at once.
    size_bytes = 400 << 20 if is_control else 1 << 50
    create_stdio_project(f'if request["type"] == "apply_edit": buffer = b"x" * {size_bytes}')
    result = run_engine(1, "--memory-limit 256", scenario=str(SMALL_SCENARIO))
    result.expect_status(3, symptom="MemoryError")
