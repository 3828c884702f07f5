#!/usr/bin/env python3
"""Weighs a vessel and finds the parts that clash, in parallel, on one state.

Engineers may go on saving meanwhile. The blocks are those that assembly-editor makes, and the
server is named by STRAKE_URL. Exits with 1 if any parts clash, and 2 if it could not tell.
"""

import argparse
import functools
import multiprocessing
import os
import struct
import sys
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor, as_completed
from typing import NamedTuple

import strake

LAYOUT = struct.Struct("<16sd3d3d")  # As in assembly_editor/model.hpp.


class Part(NamedTuple):
    low: tuple[float, ...]  # First, so that parts sort along the vessel.
    high: tuple[float, ...]
    weight: float
    number: str

    @staticmethod
    def decode(entry):
        if len(entry.bytes) != LAYOUT.size:
            raise ValueError(f"object {entry.id} is not a part: check only the editor's blocks")
        number, weight, x, y, z, dx, dy, dz = LAYOUT.unpack(entry.bytes)
        return Part((x, y, z), (x + dx, y + dy, z + dz), weight, number.rstrip(b"\0").decode())

    def overlaps(self, other):
        return all(self.low[i] < other.high[i] and other.low[i] < self.high[i] for i in range(3))


def find_clashes(parts):
    """Sweeps along the vessel, comparing each part with those that reach as far as it."""
    reaching = []
    for part in sorted(parts):
        reaching = [other for other in reaching if other.high[0] > part.low[0]]
        yield from ((other.number, part.number) for other in reaching if other.overlaps(part))
        reaching.append(part)


@functools.cache
def database():
    """One connection for each process."""
    return strake.connect(os.environ["STRAKE_URL"], label="weight and clash check")


def check_block(token, file):
    """Runs in a worker. Returns the block's weight, and the clashes within it."""

    def read(view):
        return [Part.decode(entry) for entry in view.scan(file)]

    parts = database().view(read, token=token)
    return sum(part.weight for part in parts), list(find_clashes(parts))


def show_progress(done, total):
    bar = "#" * (30 * done // total)
    end = "\n" if done == total else ""
    print(f"\r[{bar:30}] {done}/{total} blocks", end=end, file=sys.stderr, flush=True)


def check_vessel(prefix, workers):
    # Spawned, since a connection does not survive a fork.
    context = multiprocessing.get_context("spawn")
    # The token is good for as long as this view is open.
    with database().view() as view, ProcessPoolExecutor(workers, context) as pool:
        token = view.share()
        jobs = {
            pool.submit(check_block, token, file): name for name, file in view.files(prefix=prefix)
        }
        for done, _ in enumerate(as_completed(jobs), 1):
            show_progress(done, len(jobs))
    return {name: job.result() for job, name in jobs.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", help="check the blocks whose names begin with this")
    parser.add_argument("--workers", type=int, help="processes; by default one for each core")
    arguments = parser.parse_args()
    if "STRAKE_URL" not in os.environ:
        parser.error("set STRAKE_URL to what `strake url` prints")
    try:
        blocks = check_vessel(arguments.prefix, arguments.workers)
    except (strake.Error, ValueError, BrokenExecutor) as error:
        parser.exit(2, f"{error}\n")
    for name, (_, clashes) in blocks.items():
        for one, other in clashes:
            print(f"{name}: {one} clashes with {other}")
    print(f"{sum(weight for weight, _ in blocks.values()):.1f} kg in {len(blocks)} blocks")
    return any(clashes for _, clashes in blocks.values())


if __name__ == "__main__":
    sys.exit(main())
