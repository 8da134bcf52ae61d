# After `remove-group`, the manifests keep a witness pod that exits at every start

**Found by** an independent test of the operator's tools, without Kubernetes.

**How it showed.** After two additions and the removal of all groups of the first, `orders-witness-1` exited with code 2. By the rules of the disruption budget, that pod forbids the eviction of the other witnesses.

**Cause.** A StatefulSet has consecutive ordinals, but the layout omits a witness without groups, and the server refuses its name.

**Open.** No fix has been tried yet. Such a witness could run idle, or each addition could have a StatefulSet of its own.

**Test.** `KubernetesManifestsTest.everyPodIsAProcessAfterTheRemovalOfTheFirstAddition`, expected to fail.
