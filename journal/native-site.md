# The site on native executables

## Questions that need many machines

One machine has one disk and no network, and its thread ids end at about 350 groups. It cannot answer these:

1. With separate disks and a network, is a roll's worst write p99 at most 0.4 of etcd's, and one client's write p50 at most half of etcd's?
2. Does the log's single sync per batch keep every acknowledged write when the machines lose their page caches?
3. Do 2,000 replicas on 800 vCPUs carry 60,000 writes/s and 250,000 reads/s through a faulty roll, power losses and the loss of a zone?
   15 machines of that density answer first whether the size can work.
4. Does a replica that is 20 GB behind catch up over a network without doubling its group's write p99?
