# Gaps in the Kubernetes manifests

**Found by** an independent test against a real API server, without running pods.

| Open fault | Cause |
| --- | --- |
| The cluster's service selects witnesses, which serve no client | The same service gives every pod its DNS name. |
| It selects the pods of other clusters in its namespace | Its selector has only `app.kubernetes.io/name`. |
| A changed `--storage` is rejected at apply | The size is in `volumeClaimTemplates`, which is immutable. |
| A container restarts after exit code 5, against the [advice](../../docs/processes.md) | A StatefulSet's pods have the restart policy `Always`, and the container has no rule of its own. |
| No manifest covers `backup`, `archive` or scraping | None was written. |

**Tests.** `KubernetesManifestsTest` has an expected failure for each. They check the text of the manifests, and use no API server.
