# Gaps in the Kubernetes manifests

**Found by** an independent test against a real API server, without running pods.

| Fault | Result |
| --- | --- |
| The cluster's service selected witnesses, and the pods of other clusters in its namespace | Clients get a service of their own, `-seeds`, with neither. |
| No manifest covered `backup`, `archive` or scraping | `kubernetes backup`, `kubernetes archive`, and annotations on the pods |
| A changed `--storage` is rejected at apply | Open: `volumeClaimTemplates` is immutable. The manual replaces the StatefulSets without their pods. |
| A container restarts after exit code 5, against the [advice](../../docs/processes.md) | Open |

These were rejected without being built:

- **A narrower selector for the service that gives the DNS names.** Pods get new labels only when they are restarted, so applying it would take the name from every running pod of release 0.2.0.
- **Explicit claims beside a constant template.** Existing StatefulSets could not take the constant, and a claim that the controller's hook deletes would come back with the template's size.
- **A restart rule for exit code 5.** Such rules are alpha in Kubernetes 1.34, and a StatefulSet creates a failed pod again anyway.
- **A container that idles after exit code 5.** The superseded process may be the one whose pod the API server knows, and it would still idle after the other has gone.

**Tests.** `DeploymentTest` applies every manifest to a real API server, where no pod runs. `KubernetesManifestsTest` has an expected failure for each open fault.
