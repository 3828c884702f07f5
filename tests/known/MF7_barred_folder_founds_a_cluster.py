"""The folder from before a restore is not served as a cluster's first member either."""

from machines import Cluster

from operating import archived, replace_by_a_restore


def test_with_no_archive_named():
    cluster = Cluster()
    replace_by_a_restore(archived(folder=cluster.machines[0].folder))
    try:
        cluster.begin()
    except AssertionError:  # It was refused.
        return
    assert cluster.refuses_to_serve(), "the discarded history is served"
