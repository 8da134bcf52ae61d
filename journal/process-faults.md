# Faults that consensus does not show

**Problem.** Tests from an operator's view found clusters that `status` called healthy, or advised wrongly about. A member led with a certificate that
clients rejected, and no write succeeded for 40 s. An invalid `password-hashes` would have stopped every process at its next start. Members with different secrets were
reported as members to start. One member coordinated ten failed recoveries in 43 s, while `status` advised waiting.

**Decision.** A process lists its present faults in its status (`ProcessFault`). `status`, the metric `rejoindb_fault` and one alert all derive from that list.
Two of the faults are computed from the recent events, so the core has no new state. Recoveries are counted at the coordinator, since it was last proven.

## A leader that clients cannot use

| Option | Verdict |
| --- | --- |
| Refuse to start with a certificate that lacks the advertised host | Rejected. It costs a voter, and stops clusters whose clients check no host names. |
| Avoid the leadership, as with a blocked client port | Chosen. If every member has the fault, one still leads. |
| Refuse a reload that drops the host | Also chosen, because a renewed certificate reaches all members at once. |

The check is the JDK's own, in a handshake in memory.

A process cannot tell alone that its password hashes are old, so data members exchange 32-bit fingerprints every 2 s.
Comparing whole files was rejected: the first member to revoke a password would hand the leadership to one that still accepts it.
Only each user's last line is compared, which is the one that a rotation adds.

## Secrets

Refusing every reload that shares no secret with the previous file was rejected. It would forbid an emergency replacement, and the repair of a member that started with a wrong secret.
Only a line that starts or ends with a secret in use is refused. A process that starts on such a line cannot tell it from a long secret, so `status` also names failed handshakes.

`config create` and the manual's command both make 64 hexadecimal digits, so a line of exactly 128 is now refused as ambiguous. Splitting it was rejected: if it is one secret,
the process would sign with its first half, and peers of the earlier release would reject it without saying why. Joined secrets of other forms still show only as failed handshakes.

## PEM forms

The JDK's PEM decoder is a preview in Java 25, and reads no PKCS#1 or SEC 1. Bouncy Castle would add megabytes for this alone. Both forms are the payload of a
PKCS#8 structure whose algorithm identifier equals that of the certificate's public key, so `TlsIdentity` wraps them.

## Placement

Only avoidable violations are reported: a group of six processes on three machines must share. Without a machine file, loopback addresses count as one machine, so that a local cluster passes.

## Alerts

Rules by group would raise 400 pages in a zone outage, and rules by machine 200 tickets. Each rule now yields one alert with a count, at the cost of the member's name.
A rule on `rejoindb_serving` misses a group whose processes are all down, and one on series that have vanished fires for removed groups. The sum of the served slots has neither fault.
