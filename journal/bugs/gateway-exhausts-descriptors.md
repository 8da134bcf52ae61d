# A gateway's connections to the replicas exhaust its file descriptors

**Found by** an independent test of overloads.

**How it shows.** With 256 descriptors, four event loops and 16 groups, commands of 40 admitted clients timed out on a healthy cluster. With a higher limit, that gateway held 323 descriptors.

**Cause.** A gateway uses a replica's `DescriptorBudget`, which has no share for outgoing connections. It opens two to six for each group, event loop, user and RESP version.

**Open.** No fix has been tried yet. The gateway should derive its limit on clients from the layout, omit optional connections when descriptors are scarce, and refuse to start with too few.

**Test.** `GatewayProcessTest.gatewayServesItsAdmittedClientsOrRefusesALowDescriptorLimit`, expected to fail.
