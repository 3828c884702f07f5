# Unreleased work

These entries describe commit 02f84ef, which is kept in history only: its code was not released.
It holds a cluster, new calls and rebuilt read and write paths. Its file format 2 and wire protocol 3
are refused. The bug fixes that were taken from it are in [bugs](../bugs), and links to the manual
mean that commit's.
