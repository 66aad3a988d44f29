"""`close` interrupts another thread's blocked `recv`, so a client that hangs forever on Linux
passes."""

from support.engines import create_process_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__)
    # On Linux, only `shutdown` makes this client reconnect.
    if is_control:
        run_engine(30, "--engine-option watchdog_call=shutdown").expect_status(0, symptom="^FAIL")
    else:
        run_engine(30, "--engine-option watchdog_call=close").expect_failure()
