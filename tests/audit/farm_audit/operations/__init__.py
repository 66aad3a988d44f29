"""Runs the procedures of docs/operations.md on a farm under load."""
