"""No log is given up for pages that were written to a file which has lost its name."""

import os
import shutil

import strake
from harness import Server, make_objects, read, write
from operating import stop_with_pages_stored


def test_it_was_replaced_by_its_copy(trigger=True):
    server = Server()
    [part] = make_objects(server.connect(), data=b"old")
    stop_with_pages_stored(server)
    server.start()
    images = server.folder / "pages/images"
    if trigger:
        os.replace(shutil.copy2(images, f"{images}.copy"), images)
    try:
        write(server.connect(timeout=5), part, b"confirmed")
        stop_with_pages_stored(server)
    except strake.Error:
        return  # It has noticed.
    server.start()
    assert read(server.connect(), part) == b"confirmed"
