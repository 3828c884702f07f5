"""What another thread reads or merges does not let an editor's old draft replace Ben's edit."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import strake
from harness import Server, make_objects, read, require, write


class Yard:
    def __init__(self):
        self.server = Server()
        self.db, self.ben = self.server.connect(), self.server.connect()
        [self.part] = make_objects(self.db)
        self.claim = self.db.claim(self.part)

    def lose_the_claim_to(self, edit):
        self.server.stop()
        self.server.start()
        write(self.ben, self.part, edit)

    def save(self, draft):
        with contextlib.suppress(strake.ClaimLost):
            write(self.db, self.part, draft)
        return read(self.ben, self.part) == draft


def test_a_keeper_at_the_second_loss():
    def renew():
        read(yard.db, other)
        require(not yard.claim.held(), "the claim to be lost")
        yard.claim = yard.db.claim(yard.part)
        read(yard.db, yard.part)

    yard, keeper = Yard(), ThreadPoolExecutor(1)
    [other] = make_objects(yard.ben, file="others")
    yard.lose_the_claim_to(b"Ben")
    keeper.submit(renew).result()
    yard.save(b"old draft")  # This one is refused.
    require(yard.save(read(yard.db, yard.part) + b" merged"), "the merge to be saved")
    yard.lose_the_claim_to(b"Ben again")
    keeper.submit(renew).result()
    assert not yard.save(b"old draft"), "the old draft has replaced Ben's edit"


def test_a_draft_that_a_task_saves():
    def paint():
        require(not yard.save(b"painted"), "a refusal")
        claims.append(yard.db.claim(yard.part))
        require(yard.save(read(yard.db, yard.part) + b" painted"), "the merge to be saved")

    yard, claims = Yard(), []
    yard.lose_the_claim_to(b"Ben")
    ThreadPoolExecutor(1).submit(paint).result()
    saved = ThreadPoolExecutor(1).submit(yard.save, b"old draft").result()
    assert not saved, "the old draft has replaced Ben's edit"
