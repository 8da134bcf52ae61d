# After `remove-group`, the manifests kept a witness pod that exited at every start

**Found by** an independent test of the operator's tools, without Kubernetes.

**How it showed.** After two additions and the removal of all groups of the first, `orders-witness-1` exited with code 2. By the rules of the disruption budget, that pod forbids the eviction of the other witnesses.

**Cause.** A StatefulSet has consecutive ordinals, but the layout omits a witness without groups, and the server refused its name.

**Fix.** A witness whose groups have all been removed starts, runs idle and passes its probes. A StatefulSet for each addition was rejected, since it would rename existing witnesses.

**Cost.** The idle pod keeps its resources, and `rolling-restart` does not restart it.

**Test.** `ServerProcessTest.aWitnessWithoutGroupsIsReadyAndStops` and `KubernetesManifestsTest`.
