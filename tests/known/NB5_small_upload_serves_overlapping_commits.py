"""An upload is good for one commit, even if two are on their way at once."""

import contextlib

import strake
from harness import Server, background
from relay import Relay


def test_from_two_threads(size=100):
    def commit(tx):
        with contextlib.suppress(strake.NotFound, strake.Conflict):
            tx.commit()

    db = strake.connect(Relay(Server(), delay=0.1).url)
    file = db.update(lambda tx: tx.create_file("meshes"))
    upload = db.upload()
    upload.append(bytes(size))
    both = db.begin(), db.begin()
    for tx in both:
        tx.create(file, upload)
    for thread in [background(commit, tx) for tx in both]:
        thread.join()
    count = db.view(lambda view: len(list(view.scan(file))))
    assert count == 1, f"the upload has served {count} commits"
