"""A query filter that searches the whole value for a prefix fails."""

from support.subscriptions import expect_failing_filter


def test_behavior() -> None:
    expect_failing_filter("name.includes(prefix)")
