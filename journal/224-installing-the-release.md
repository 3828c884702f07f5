# Installing 0.5.0 as a user would

Each way to get Strake was tried from outside the checkout, with only the manual's commands. The fresh machine was a `debootstrap --variant=minbase`
of Debian 12, with `sudo` and a user who is not root. The one that compiled also had `ccache`, which mostly missed.

| Way | Result |
|---|---|
| `scripts/demo`, and `--cluster` | Both installed what they needed, and passed. The first took 31 CPU-minutes |
| The README's commands and its C++ program, installed in `/usr/local` and in a prefix | The edit ran |
| `pip install git+file://...` into a new venv | 5 CPU-minutes. The manual's example ran |
| The three packages, in a second fresh root with no compiler | `apt` found every library from `Depends`, Zstandard and GnuTLS too. The unit's command served an edit as the user `strake` |
| Those over 0.4.0's, with an archive and an edited `strake.toml` | The data and the URL carried over, with no problem. A C++ binary of 0.4.0 got `Denied`, and ran its edit once rebuilt |
| The unit | `systemd-analyze verify` is silent. Under `strace`, a server made 75 kinds of system call and a cluster with its commands 110, all of which its filter allows |
| `FetchContent` and pkg-config | Their tests, which build outside the checkout, passed |
| `scripts/pack-dotnet`, then `dotnet add package` from a folder | The manual's example ran on .NET 8 for Linux, and on .NET 10 under wine |

CMake, the three packages, Python's module and metadata, NuGet and `strake --version` all say 0.5.0. The soname is `libstrake.so.0.5`, and its package `libstrake0.5`.
The two rows on packages were run again after the soname changed, and the rows on the demo, the README, pip, `FetchContent` and .NET were not.

## C++ programs of 0.4.0 crashed

The changelog said that programs need no rebuild. Reading the headers' diff against that showed that `Options`, `WatchOptions` and `News` had grown, and all three
cross into the library by value. A program built on 0.4.0's headers died of SIGSEGV. No test had noticed, since each compiles with the present headers. The C structs were
safe: they carry their size, or come by pointer.

| Option | |
|---|---|
| An ABI tag on the new calls, and the old calls beside them | Not built. It changes headers that most of the tree includes |
| Symbol versions | Built in 1e41ace8, 5245a3e4 and 8d31553d, and then reverted. Five calls kept their old form under `STRAKE_0.3`, which a program that names no version gets |
| **Raise the soname to 0.5** | Chosen. An old binary never loads the new library. It keeps its own, and gets a `Denied` that says to rebuild. Its source needs no change |

Symbol versions worked: a test on 0.4.0's headers passed 100 shaken rounds, and a binary of 0.4.0 ran its edit on the new packages. But their first form was not whole.
A second check found that an old plug-in that was loaded after the library used the library's weak `~Options`, and any inline function of a grown type could do the same.
They were also code that served only old programs, which the project does not keep. The cost of the soname is that C programs, which were safe, must be linked again too.

`tests/package/sizes.cpp` now pins the public types' sizes beside the soname, so one cannot grow unnoticed. It does not see a change that keeps the size.

## Smaller finds

- `strace` was missing from `packages.txt`, so one test would have been skipped on a fresh machine.
- The package's manual said to read the changelog first, and the package lacked it.
- The changelog's step for members with separate archives came too late: two of them exit with 15 at their first start. It now comes before the upgrade.
- Steps for older releases still named `archive-link` and `lost --give-up`.
- Between 0.4.0 and now, a diff of all `--help` shows that only `lost --give-up`, and the URLs of `join`, `replace` and `vouch`, have gone. A single server's status and metrics have lost no name.

## Not done

- The packages were made from a plain build, and not by `scripts/build-release`.
- No real systemd started the unit, so its sandbox and the restart at an upgrade did not run.
- `scripts/test` was not built or run in the fresh root. Its packages install and CMake accepts them, and the programs and modules that tests name were compared with what is there.
- `pack-dotnet` ran on a machine that already had its tools, and the package came from a folder with nuget.org turned off.
- GCC 12 prints five `-Wmaybe-uninitialized` warnings in the first build, of an empty `Hello` and of a `std::optional`. They look false, and are left.
