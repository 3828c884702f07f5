"""`cluster replace` works even if the cluster stops serving just after it is given."""

import os
import signal

from machines import Cluster

from harness import background, require


def test_at_a_new_address():
    cluster = Cluster().form()
    _, emptied, _ = cluster.roles()
    emptied.kill()
    emptied.empty()
    cluster.put("part", "saved")
    [restarted] = cluster.others(emptied, cluster.primary())
    os.kill(restarted.await_etcd(), signal.SIGSTOP)  # The two serve on, but can admit nobody.

    words = [
        "cluster",
        "replace",
        emptied.name,
        emptied.folder,
        "--address",
        f"{emptied.host}:27200",
    ]
    done = []
    replacing = background(lambda: done.append(cluster.cli(*words, timeout=10)))
    replacing.join(2)
    require(not done, "the command to wait for its admission")
    restarted.kill()
    restarted.start()
    replacing.join()
    assert done[0].returncode == 0, done[0].stderr
