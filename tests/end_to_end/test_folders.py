"""The search of running nodes' folders."""

from pathlib import Path

from tests.end_to_end.folders import contents


def test_a_file_that_is_renamed_while_it_is_searched_for_ends_no_search(tmp_path, monkeypatch):
    draft, log, read = tmp_path / ".floor.draft", tmp_path / "log", Path.read_bytes
    for path in (draft, log):
        path.write_bytes(b"text")
    monkeypatch.setattr(Path, "read_bytes", lambda path: (path == draft and draft.unlink()) or read(path))
    assert contents(tmp_path) == {log: b"text"}
