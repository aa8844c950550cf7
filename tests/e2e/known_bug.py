"""Marks the part of a test that fails because of a bug which is still open."""

import contextlib
import pathlib
import re

JOURNAL = pathlib.Path(__file__).parents[2] / "journal" / "bugs"


@contextlib.contextmanager
def known_bug(entry, reason):
    """Expects an assertion in the block to fail, with a message that `reason` matches.

    `entry` is the bug's file in journal/bugs. Unlike unittest.expectedFailure, this lets no other
    failure pass for the bug. The test fails once the bug is gone, so that the mark is taken away.
    """
    path = (JOURNAL / entry).with_suffix(".md")
    if not path.is_file():
        raise FileNotFoundError(path)
    try:
        yield
    except AssertionError as failure:
        if not re.search(reason, str(failure)):
            raise
        print(f"expected failure, {path.stem}: {failure}")
    else:
        raise AssertionError(f"{path.stem} no longer shows: remove its mark and its known issue")
