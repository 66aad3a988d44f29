"""Helper code of the expected-failure tests."""
