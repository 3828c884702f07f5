"""`cluster replace` works even if the cluster stops serving just after it is given."""

from growth import replace_as_service_stops
from machines import Cluster


def test_with_no_other_command():
    cluster = Cluster().form()
    _, moved, _ = cluster.roles()
    moved.address = f"{moved.host}:27200"
    done = replace_as_service_stops(cluster, moved, timeout=10)
    assert done.returncode == 0, done.stderr
