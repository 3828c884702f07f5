"""An upload is good for one commit, even if the answer to that was lost."""

import contextlib

import strake
from harness import HANG_TIME, Server, background, require, within
from relay import Relay


def test_after_a_lost_answer():
    def count():
        return other.view(lambda view: len(list(view.scan(file))))

    def break_link():
        within(HANG_TIME, count)
        relay.reset()
        relay.cut.clear()

    server = Server()
    relay, other = Relay(server), server.connect()
    db = strake.connect(relay.url)
    file = db.update(lambda tx: tx.create_file("meshes"))
    upload = db.upload()
    upload.append(bytes(100))
    first, doubt = db.begin(), None
    first.create(file, upload)
    relay.cut.add("down")
    background(break_link)
    try:
        first.commit()
    except strake.OutcomeUnknown as error:
        doubt = error
    require(doubt and db.outcome(doubt.id).outcome == strake.Outcome.committed, "a lost answer")
    with contextlib.suppress(strake.NotFound):
        db.update(lambda tx: tx.create(file, upload))
    assert count() == 1, "the upload has served two commits"
