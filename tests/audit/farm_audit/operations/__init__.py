"""Runs the procedures of docs/farm/operations.md on a farm under load."""
