#!/usr/bin/env python3
"""Freezes a design, reports what has changed in each block since, and puts a block back.

    design_freeze.py freeze REVISION
    design_freeze.py report REVISION
    design_freeze.py put-back REVISION BLOCK

The server is named by STRAKE_URL. Each block is a file.
"""

import argparse
import collections
import os
import sys

import strake


def report(db, revision):
    # A dropped block has a name only in the revision.
    blocks = db.view(lambda then: {file: name for name, file in then.files()}, revision=revision)

    def count(now):
        blocks.update((file, name) for name, file in now.files())
        return collections.Counter((blocks[it.file], it.kind) for it in now.changes(revision))

    for (block, kind), parts in sorted(db.view(count).items()):
        print(f"{block!r}: {parts} {kind}")


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("action", choices=("freeze", "report", "put-back"))
    parser.add_argument("revision")
    parser.add_argument("block", nargs="?", default="")
    args = parser.parse_args()
    with strake.connect(os.environ["STRAKE_URL"]) as db:
        if args.action == "freeze":
            db.create_revision(args.revision)
        elif args.action == "report":
            report(db, args.revision)
        else:
            done = db.update(lambda tx: tx.revert(args.block, args.revision))
            print(f"{done.revived} revived, {done.rewritten} rewritten, {done.erased} erased")


if __name__ == "__main__":
    try:
        main()
    except strake.Error as error:
        sys.exit(str(error))
