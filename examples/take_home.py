#!/usr/bin/env python3
"""Checks a block out for work away from the yard, and later saves it and rolls up its weight.

    take_home.py out BLOCK                 prints the check-out's number
    take_home.py in BLOCK NUMBER GRAMS...  adds a part of each weight, and prints the vessel's total

The server is named by STRAKE_URL. Neither it nor this computer need stay up between the two.
"""

import argparse
import os
import struct
import sys

import strake

GRAMS = struct.Struct("<q")


def total_of(tx):
    """Find the vessel's weight. It has a file of its own, so that no block's check-out has it."""
    total = tx.lookup("weight")
    if total is None:
        total = tx.create(tx.create_file("totals"), GRAMS.pack(0))
        tx.bind("weight", total)
    return total


def take(db, block):
    file = db.update(lambda tx: tx.file(block) or tx.create_file(block))
    return db.check_out(files=file, label="working at home")


def bring_back(db, block, number, weights):
    def save(tx):
        tx.require_check_out(number)
        file = tx.file(block)
        if file is None:
            sys.exit(f"there is no block {block!r}")
        for grams in weights:
            tx.create(file, GRAMS.pack(grams))
        total = total_of(tx)
        tx.add(total, 0, sum(weights))
        return total

    total = db.update(save)
    db.check_in(number)
    return db.view(lambda view: GRAMS.unpack(view.read(total))[0])


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("out", prog="out").add_argument("block")
    back = commands.add_parser("in", prog="in")
    back.add_argument("block")
    back.add_argument("number", type=int)
    back.add_argument("grams", type=int, nargs="*")
    args = parser.parse_args()
    try:
        with strake.connect(os.environ.get("STRAKE_URL", "")) as db:
            if args.command == "out":
                print(take(db, args.block))
            else:
                print(bring_back(db, args.block, args.number, args.grams), "g")
    except (strake.Error, struct.error, ValueError) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
