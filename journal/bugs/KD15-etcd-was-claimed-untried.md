# The manual claimed an etcd that was never run

**Found by** a model's reading of the journal.

It said that Strake was written for etcd 3.6, and gave a step for upgrading to it. The newest build that could be had from conda-forge was 3.4.16, so 3.5 and 3.6
could not be tried. The manual now claims only what was run. 3.6 is not refused, since nothing shows that it fails.

`Cluster.matrix.etcd_raises_an_alarm` raises a real alarm in 3.4. The members found etcd anew, and each machine can then be lost.
