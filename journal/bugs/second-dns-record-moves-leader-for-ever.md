# A second DNS record made every leader hand over

**Found by** an independent test of the core. [An earlier fix](zombie-leader-same-dns-name.md) caused it.

**How it showed.** Each member's name got an IPv6 record, at which nothing listened. The leadership then moved every few seconds. If the names had both records from the start, a leader never noticed the loss of its name.

**Cause.** A process that dials its own name tries each record, and took the last failure for the result. The refusal at the second record hid that the first had led to the process itself.

**Fix.** `PeerTransport` reports that a record led to the dialer in preference to any later failure. It still tries the other records, where a replacement may listen. A leader also
[hands over only to a reachable member](unreachable-member-can-lead.md), so a fault that affects all names moves no leader.

**Cost.** None.

**Test.** `SeveralRecordsTest`.
