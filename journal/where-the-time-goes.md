# Where the time goes

## Questions that need many machines

The [last run at full size](native-site.md#the-full-site) missed its latency targets, and could not say whose fault that was. One machine has no network, and cannot hold the load.

1. What share of the median and of the slowest 1% of 60,000 writes/s belongs to the VMs, the generators and RejoinDB?
2. How long does a faulty roll of 2,008 processes take without a schedule, and which restarts are last?
3. What breaks first under more load, one hot group, and large values?
4. Does a volume that was copied without a sync survive a real power loss, now that a start syncs it?
