"""When room for locks runs out, no session ends if aborting updates would make the room."""

import strake
from harness import Server, make_objects, require


def test_many_claims():
    server = Server(memory="1GiB")
    db = server.connect()
    ids = make_objects(db, 1_000_000, b"p" * 40)
    claimed = make_objects(db, 200_000, file="claimed")
    new = db.update(lambda tx: tx.create_file("new"))
    wide = db.begin()
    for _ in range(400_000):  # One object on each page.
        wide.create(new, b"A")
        for _ in range(4):
            wide.reserve(new, 2000)
    url = server.account("checker", "read-write")
    checks = []
    for start in range(0, len(claimed), 20_000):
        checker = strake.connect(url)
        claim = checker.claim(claimed[start : start + 20_000 : 2])
        tx = checker.begin()
        for object_id in ids[::2]:
            tx.read(object_id)
        checks.append((checker, claim, tx))
    require(all(claim.held() for _, claim, _ in checks), "the pool has room at first")
    wide.commit()
    for checker, _, _ in checks:
        checker.status_json()
    lost = sum(not claim.held() for _, claim, _ in checks)
    assert not lost, f"{lost} sessions were ended"
