"""Other scans go on while the first read of a bad sector has yet to fail."""

from stuck_sector import ColdServer, ids_in


def test_other_scan():
    server = ColdServer("stuck-sector")
    ids_in(server.connect(), "filler 8")  # Or the names of files might share the bad sector.
    server.gather_a_crowd(["hot 0"] * 64, stuck=1, ask=ids_in)
    found = ids_in(server.connect(timeout=5), "other")
    assert found[0] == server.other and len(found) == len(set(found)) == 4
