"""A SQLite lock survives a power loss, so examples/sqlite-rows fails `quick`."""

from support.rust import create_sqlite_example, run_rust_engine


def test_behavior(is_control: bool) -> None:
    create_sqlite_example()
    run_rust_engine(1, "--first-seed", 0 if is_control else 5502054).expect_pass(
        symptom="database is locked|disk I/O error"
    )
