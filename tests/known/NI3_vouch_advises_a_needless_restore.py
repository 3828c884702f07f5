"""`vouch` advises no restore while the member that has every commit is still recovering."""

import time

from harness import cli
from NI1_early_vouch_is_dropped import lose_one_while_another_lags, start_slowly


def test_beside_one_that_lagged(trigger=True):
    _, current, lagging = lose_one_while_another_lags()
    recover = start_slowly(current)
    if not trigger:
        recover()
    lagging.start()
    time.sleep(2)
    said = cli("cluster", "vouch", current.folder, "--timeout", 8).stderr
    assert "no running member has" not in said, said
