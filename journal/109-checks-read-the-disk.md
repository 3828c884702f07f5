# 109. Checks read the disk

## The problem

The archive's scrub, `verify` and the server's check of `keys.json` used plain reads. Bytes that were changed on a loop device's image went unnoticed while the file
was cached, and a restore then failed (QG1). The scrub's own reads, every 5 s, kept the newest file cached. The store already bypassed the cache.

## The options

| Option | Verdict |
|---|---|
| `O_DIRECT` in the reader of records | It needs aligned buffers in every reader, and misses the small files. Some file systems refuse or ignore it |
| Bypass the cache in restores too | A restore should use a sound cached copy if there is one |
| **Write the file out and drop it from the cache, before a check** | Chosen: one call for any file, and no reader changes |

The scrub drops only the part of the newest file that is forced, so it starts no write that a commit could wait behind. Its reads now reach the disk, so
they average at most 8 MiB/s: a file of 256 MiB is read every 32 s, and not every 5. The effect on commits was not measured.

A cache below the operating system's, such as that of ZFS or a RAID controller, still hides rot.

The four tests of `Machine.rot_beneath_the_cache` fail on 0.4.0.
