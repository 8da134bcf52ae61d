# Modes, locks and error codes of a volume

## Modes

Volumes and backups were world-readable under umask 022. RocksDB creates its files with mode 644, and its Java binding cannot
change that. Mode 700 on the root alone fails in Kubernetes, where the mount point belongs to root and `fsGroup` adds group
access to everything under it. The process therefore sets its umask, and corrects the whole tree at each start. It does so only
after the owner check, so a refused volume keeps its modes. A backup corrects only its own directories, because `--directory` may
hold other files.

## Lock

By the kernel's source, `flock` on an NFS directory is local to the host. That on a file reaches the server.

| Option | Result |
| --- | --- |
| Refuse NFS | Backups are often there |
| Lock `identity-a` | An empty volume has none. On SMB the lock is mandatory, and blocks writes through other descriptors |
| Always create a lock file | Modifies a refused volume |
| **Lock `.lock` if it exists, and create it after the owner check** | The identity must be read again after that, since another host may have claimed the volume |

The directory lock stays, and excludes 0.1.0 on the same host. No NFS server was available: the test stands in for a second
host with another directory that has a hard link to the lock file.

## Error codes

The JDK turns errno into the locale's `strerror` text and drops the number, so under a German locale a full disk was fatal.

| Option | Result |
| --- | --- |
| `LC_ALL=C` in the launcher | Still matches text, and breaks paths outside ASCII |
| Check the free space after a failure | Misses quotas and inodes, and races with deletions |
| Repeat the failed write through the C library | Needs a second descriptor, since the file may have been renamed |
| **Call the C library for all file I/O** | Exact, and also removes the reflective access to `O_DIRECT` |

Symbols come from `dlsym`, because the JDK's default lookup would bypass the `LD_PRELOAD` library that injects sync faults.
RocksDB has codes for `ENOSPC` and `ENOENT`, but none for `EDQUOT` or a failure of its `OPTIONS` file. After such a failure at
open, a write of 1 MiB finds out whether the disk is full. An `EDQUOT` in a running RocksDB still ends the process, since RocksDB
cannot resume from it; the next start then waits for space. `FullDiskTest` now runs in German.
`DiskQuotaTest` confirmed both. It preloads a library, because the test machines' kernel has no quota format; a real quota is untested.

## Settings of a restore

The manifest holds every setting that the original sets, except those that name its identity, address file and secrets. The field
is optional, so the format stays at 1. For a backup without it, a refusal would break a documented command in an emergency, and TLS
cannot be enabled without certificates. Such a restore requires authentication, listens on loopback, and says so.
