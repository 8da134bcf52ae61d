# Formats and replicated settings

## Problems

1. In 0.1.0, the first value over 128 KiB started record format 2. During a roll, any client could thus end the
   replicas that were not upgraded.
2. Slot ownership came from each process's `cluster.toml`. A member restarted with another `groups` was proven, led,
   and answered nil for an acknowledged write. `backup` with such a file omitted groups and exited with 0. A leader
   with a shorter `token_window` forgot tokens early.
3. The hello of 0.1.0 rejects any other version number, so no message could gain a field.

## Why ten million seeds and the audit missed the second

The simulator runs one group on a hash chain. It has no keys, slots or configuration file, so the faulty input did not
exist in it, at any number of seeds. The audit has two groups, but gave every process the same file and never edited it.
Both took their faults from the list of what a scheduler does to volumes and processes. "Never change `[cluster]`" was
a sentence in the manual, and nobody treated the file as a second kind of disk that can be wrong. `verify` compares
replicas with each other, and all of them had the same wrong row.

The audit now has `edit_layout` and `edit_token_window`. Against 0.1.0 (seed 1, with a witness), the two gave 197
violations of `acknowledged_writes_survive` and 110 of `writes_apply_once`; the second alone gave one write applied twice. With
this design they give none. The simulator still has no configuration.

## Peer protocol

The version field stays 1, and the highest version follows the nonce, where 0.1.0 ignores bytes. The proofs cover the
whole frame, so the suffix cannot be stripped. Dialing with 2 and retrying with 1 would have needed state for each address,
and an unauthenticated rejection could have forced the downgrade.

## When a format starts

| Option | Verdict |
| --- | --- |
| The leader activates once all members report support | The last restart of one group would end the rollback while the other groups still roll. |
| The same after a delay | No delay suits everyone, and the point of no return passes unattended. |
| A command | Chosen. `init` runs the same code. It can be forgotten, so `status` says when it is due. |

The command asks the processes for their builds, so the core knows nothing of formats. An `ABSENT` member or a silent
witness blocks its group: its build is unknown. The request names the membership that was checked, and the leader rejects
it if a process was admitted since. A member can still restart on the old build between that and the commit. No
protocol prevents that, since it can as well restart a moment after the commit. It exits before it applies the entry, and so never serves.

0.1.0 leaves a volume unmodified only if it does not know the identity's version. With an unknown store version, it opens
RocksDB for writing first; with the entry only in the log, it even joins. So the identity takes the group's format. Raising
it when the entry is applied leaves that gap open, so it is raised before the entry is appended or an image is installed. If the
entry is then lost, some volumes refuse the old build although the group has the old format. The operator had given up the
downgrade by then.

## Which settings change an answer

| Setting | Treatment |
| --- | --- |
| `cluster.id`, `name` | Already in the volume's identity and the handshake |
| `groups` | Replicated, with the owned slot ranges; compared in the handshake |
| `group_size`, `witnesses` | Quorums come from the membership. But these choose the holders of watermarks and whom commands ask, so they are treated like `groups`. |
| `token_window` | Replicated. The table's size limit is a constant. |
| Addresses, `timing`, `leaders`, the cache size | Affect time only |
| `security`, `tls` | Decide who gets an answer, not which |

A hash of the file would forbid every edit, and could not name the difference. The handshake alone misses a cluster that
restarts with one edited file. The replicated row alone misses witnesses, and lets an empty replica vote before it has applied the row.
So there are both. The row is flushed when it is applied, so that the next start finds it before it opens a generation.

Refusing the process was not enough. An empty replica that its peers refused still answered `CLUSTER SLOTS` from its file,
and a client with too few groups would skip the others in `SCAN`. It now needs a membership or a leader first.
The first version asked only the core, whose refused form knows no leader, so a client whose one seed had a refused volume never
connected. A leader known through gossip counts too.

Until the activation, a volume of 0.1.0 has two kinds of evidence. Another group count moves every range off some of its
keys, which two seeks find. The exception is group 0 with fewer groups, whose range only grows; but its volumes hold the
watermarks of the last group. A group with no key in the lost slots has no evidence. Letting the first upgraded leader write
the row was rejected: with a wrong file, it would have made every correct member exit, permanently.

## Not done

A request's slot is compared with the configured range, which is proven equal to the replicated one. Moving slots will need
that comparison in the state against which the command runs.
