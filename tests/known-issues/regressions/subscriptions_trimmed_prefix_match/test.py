"""A query filter that trims the value before it compares the prefix fails."""

from support.subscriptions import expect_failing_filter


def test_behavior() -> None:
    expect_failing_filter("name.trim().startsWith(prefix)")
