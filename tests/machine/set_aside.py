"""What `strake lost --erase` has set aside may be sound, and users' later changes outrank it."""

from harness import HANG_TIME, Fault, Server, make_objects, places_of, read, require, succeed, write
from operating import stop_with_pages_stored

INCOMPLETE = 23  # An exit code.


class Yard:
    """A server that has set a page aside. Revision "A" has its `frame`, but not its `keel`."""

    def __init__(self):
        self.errors = Fault("bad-sectors", "pages/images")
        self.server = server = Server(launcher=self.errors.launcher)
        self.db = db = server.connect(timeout=HANG_TIME)
        frames = make_objects(db, 7, b"frame 7")
        db.create_revision("A")
        self.frame = frames[3]
        self.keel = db.update(lambda tx: tx.create_near(self.frame, b"the keel"))
        for one in frames:  # The page grows, so that it has the mark's sector to itself.
            write(db, one, (b"the mark" if one == self.frame else b"").center(2000))
        stop_with_pages_stored(server)
        self.errors.begin(f"{at} the mark" for at in places_of(server, b"the mark"))
        server.start()
        server.cli("lost", "--erase")
        require(read(db, self.keel) is None, "the page to be erased")


def test_a_backup_says_what_it_lacks():
    yard = Yard()
    assert "set aside" in yard.server.cli("backup", "first").stderr
    yard.errors.end()
    assert yard.server.cli("backup", "second").returncode == INCOMPLETE
    succeed(yard.server.cli("lost", "--put-back"))
    assert yard.server.cli("backup", "third").returncode == 0


def test_nothing_destroys_it_while_it_cannot_be_read():
    yard = Yard()
    assert yard.server.cli("lost", "--give-up").returncode != 0
    assert yard.server.cli("lost", "--put-back").returncode != 0
    yard.errors.end()
    succeed(yard.server.cli("lost", "--put-back"))
    assert read(yard.db, yard.keel) == b"the keel"


def expect_a_revert_to_stand(yard):
    succeed(yard.server.cli("revert", "parts", "--to", "A"))
    yard.errors.end()
    yard.server.cli("lost", "--put-back")
    assert [read(yard.db, one) for one in (yard.frame, yard.keel)] == [b"frame 7", None]


def test_a_revert_stands():
    expect_a_revert_to_stand(Yard())


def test_so_does_that_of_a_dropped_file():
    yard = Yard()
    yard.db.update(lambda tx: tx.drop_file("parts"))
    expect_a_revert_to_stand(yard)


def test_a_revert_to_a_later_revision_leaves_it_alone():
    yard = Yard()
    yard.db.update(lambda tx: tx.create_at(yard.frame, b"drawn again"))
    yard.db.create_revision("B")
    with yard.db.claim(yard.frame):
        succeed(yard.server.cli("revert", "parts", "--to", "B"))
    yard.errors.end()
    succeed(yard.server.cli("lost", "--put-back"))
    assert [read(yard.db, one) for one in (yard.frame, yard.keel)] == [b"drawn again", b"the keel"]
