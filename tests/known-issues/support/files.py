"""Writes and edits the files of a test's working directory."""

import shutil
from pathlib import Path

from support.commands import read_json
from support.outcome import SetupError


def write_file(path: Path | str, content: str) -> Path:
    path = Path(path).absolute()
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(content)
    return path


def prepend_text(path: Path | str, text: str) -> None:
    write_file(path, text + Path(path).read_text())


def replace_text(path: Path | str, old_text: str, new_text: str) -> None:
    """Replaces the first occurrence of `old_text`, which must exist."""
    content = Path(path).read_text()
    if old_text not in content:
        raise SetupError(f"{path} does not contain {old_text!r}")
    write_file(path, content.replace(old_text, new_text, 1))


def insert_after(path: Path | str, anchor: str, text: str) -> None:
    replace_text(path, anchor, anchor + text)


def insert_line_after(path: Path | str, anchor: str, text: str) -> None:
    """Inserts `text` after the first line that contains `anchor`."""
    line_end = Path(path).read_text().partition(anchor)[2].partition("\n")[0]
    insert_after(path, f"{anchor}{line_end}\n", text)


def accept_problems(output_directory: str) -> None:
    """Copies the failure files of the campaign's problems to known-failures/."""
    Path("known-failures").mkdir()
    for problem in read_json(f"{output_directory}/summary.json")["problems"]:
        shutil.copy(Path(output_directory, problem["failure_file"]), "known-failures")
