"""The manual agrees with itself. These are the cases that a program can check."""

import re

from harness import SOURCE


def page(name):
    return " ".join((SOURCE / "docs" / name).read_text().split())


def test_sizing_covers_state():
    assert re.search(r"\| Disk for[^|]*state", page("sizing.md")), "no row sizes the disk of state"


def test_a_long_view_keeps_one_amount_of_log():
    units = {re.search(r"3 (Gi?B) for each view", page("sizing.md"))[1]}
    units |= set(re.findall(r"\b3 (Gi?B)", page("storage.md")))
    assert len(units) == 1, f"sizing.md and storage.md give 3 of each of {sorted(units)}"
