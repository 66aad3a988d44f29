"""A process crash of one tab corrupts a correct engine's SQLite database."""

from support.engines import create_process_project, run_engine


def test_behavior(is_control: bool) -> None:
    create_process_project(__file__, "sqlite_tabs")
    options = (
        "--engine-option journal_mode=delete --engine-option synchronous=extra"
        if is_control
        else ""
    )
    run_engine(16, options).expect_pass(symptom="SQLITE_IOERR_SHORT_READ|SQLITE_CORRUPT")
