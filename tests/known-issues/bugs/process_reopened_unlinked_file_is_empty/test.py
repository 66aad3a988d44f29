"""`/proc/self/fd/N` of an unlinked file shares the offset of N, so it reads as empty."""

from support.probe import check_probe

SOURCE = """import os, tempfile
descriptor, path = tempfile.mkstemp()
STATEMENT
os.write(descriptor, b"abc")
result = os.read(os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY), 9).decode() or "empty"
"""


def test_behavior(is_control: bool) -> None:
    source = SOURCE.replace("STATEMENT", "" if is_control else "os.unlink(path)")
    check_probe(source, expected="abc", symptom="empty")
