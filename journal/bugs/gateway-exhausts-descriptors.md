# A gateway's connections to the replicas exhaust its file descriptors

**Found by** an independent test of overloads.

**How it shows.** With 256 descriptors, four event loops and 16 groups, commands of 40 admitted clients timed out on a healthy cluster. With a higher limit, that gateway held 323 descriptors.

**Cause.** A gateway uses a replica's `DescriptorBudget`, which has no share for outgoing connections. It opens two to six for each group, event loop, user and RESP version.

**Fix.** `GatewayDescriptors` sets aside one connection for each group, event loop and RESP version, and refuses to start without them. Up to half of the descriptors go to connections to replicas, and the rest to clients.
Beyond their share, the engines open no connection to a standby, for slow calls or for separate reads, and probe for another leader only after a second.

**Cost.** A gateway with few descriptors admits fewer clients, and is slower in a failover and beside a slow command. The shares are those of its start: at the least limit, a second user's connections or added groups take descriptors that clients may also need.

**Tests.** `GatewayProcessTest.gatewayServesItsAdmittedClientsOrRefusesALowDescriptorLimit`, `GatewayDescriptorsTest` and `RoutingEngineTest.slowCallsShareTheConnectionIfDescriptorsAreScarce`.
