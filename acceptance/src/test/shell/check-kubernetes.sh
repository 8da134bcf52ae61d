#!/usr/bin/env bash
# Usage: check-kubernetes.sh LAUNCHER DIRECTORY PORT
# Gives the manifests of 51 groups to a real API server, which uses three loopback ports from PORT.
# Its nodes have no kubelet, so pods are placed but do not run.
set -euo pipefail
launcher=$1 port=$3
cd "$2"
trap 'kill -KILL $(jobs -p)' EXIT
trap 'echo "line $LINENO failed" >&2' ERR

openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=api -addext subjectAltName=IP:127.0.0.1 \
  -keyout api.key -out ca.crt 2>openssl.log
token=$(openssl rand -hex 16)
echo "$token,test,1,system:masters" >tokens.csv
etcd_url=http://127.0.0.1:$((port + 1))
etcd --data-dir etcd --unsafe-no-fsync --listen-client-urls $etcd_url --advertise-client-urls $etcd_url \
  --listen-peer-urls http://127.0.0.1:$((port + 2)) >etcd.log 2>&1 &
kube-apiserver --etcd-servers $etcd_url --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port "$port" \
  --endpoint-reconciler-type none --tls-cert-file ca.crt --tls-private-key-file api.key \
  --token-auth-file tokens.csv --disable-admission-plugins TaintNodesByCondition --authorization-mode RBAC --service-account-issuer test \
  --service-account-key-file api.key --service-account-signing-key-file api.key >api.log 2>&1 &

export API_URL=https://127.0.0.1:$port KUBECONFIG=/dev/null no_proxy=127.0.0.1
run_kubectl() {
  kubectl --server "$API_URL" --certificate-authority ca.crt --token "$token" --cache-dir cache --namespace shop "$@"
}
assert_equal() {
  [ "$1" = "$2" ] || { echo "expected $2, but got $1" >&2 && false; }
}
get_field() {
  run_kubectl get "$1" --output "jsonpath={$2}"
}
witness_options=(--witness-zone d)
apply_manifests() {
  "$launcher" kubernetes "$1" --config orders/cluster.toml --image rejoindb:test "${witness_options[@]}" "${@:2}" |
    run_kubectl apply --validate=strict --warnings-as-errors --filename -
}
until run_kubectl get --raw /readyz 2>/dev/null; do
  [ $SECONDS -lt 240 ]
  sleep 0.5
done
run_kubectl create namespace shop

"$launcher" config create --directory orders --name orders --groups 51
sed -i 's/^# file = .*/file = ""/; s/^# template = .*/template = "{name}.db.shop.svc.cluster.local:7100"/' orders/cluster.toml
sed -i 's/^# enabled = false/enabled = false/' orders/cluster.toml
apply_manifests cluster
sed -i 's/^enabled = false/enabled = true/' orders/cluster.toml
for part in cluster init gateway restart; do apply_manifests $part; done
for part in backup archive; do apply_manifests $part --claim offsite; done

pod=.spec.template.spec
assert_equal "$(run_kubectl get statefulsets --output name | wc -l)" 52
assert_equal "$(get_field statefulset/orders-50 .spec.replicas)" 5
assert_equal "$(get_field statefulset/orders-witness .spec.replicas)" 2
assert_equal "$(get_field statefulset/orders-50 $pod.affinity.nodeAffinity..operator)" NotIn
assert_equal "$(get_field statefulset/orders-witness $pod.affinity.nodeAffinity..operator)" In
assert_equal "$(get_field statefulset/orders-0 $pod..readinessProbe.httpGet.scheme)" HTTPS
assert_equal "$(get_field service/db '.spec.ports[*].port')" "7100 7101 7102"
assert_equal "$(get_field service/db-gateway '.spec.ports[0].port')" 6379
assert_equal "$(get_field deployment/db-gateway "$pod.volumes[0].projected.sources[1].secret.items[*].key")" password-hashes
assert_equal "$(get_field configmap/db '.data.cluster\.toml')" "$(<orders/cluster.toml)"
assert_equal "$(get_field deployment/db-archive "$pod.volumes[1].projected.sources[*].secret.items[*].key")" \
  "administrator.password ca.crt cluster.secret"
assert_equal "$(get_field cronjob/db-backup "..claimName")" offsite
assert_equal "$(get_field statefulset/orders-0 '..annotations.prometheus\.io/scheme')" https
assert_equal "$(run_kubectl get statefulsets --selector app.kubernetes.io/part-of=db --output name | wc -l)" 52

# The validation can fail.
run_kubectl get statefulset/orders-0 --output yaml | sed 's/serviceName:/serviceNam:/' >misspelled.yaml
grep -q 'unknown field' <(run_kubectl replace --validate=strict --filename misspelled.yaml 2>&1)

# With the job's own rights, its hook deletes a member's pod and no other.
run_kubectl create serviceaccount default
for name in orders-50-4 other; do run_kubectl run $name --image rejoindb:test; done
run_kubectl create token db-rolling-restart >token
hook=$(get_field job/db-rolling-restart "$pod.containers[0].args[-1]")
REJOINDB_MEMBER=orders-50-4 sh -c "$hook"
grep -q 403 <(REJOINDB_MEMBER=other sh -c "$hook" 2>&1)
assert_equal "$(run_kubectl get pods --output name)" pod/other

# The controller's hook, with the controller's own rights.
apply_manifests controller
run_kubectl create token db-controller >token
hook=$(get_field deployment/db-controller "$pod.containers[0].args[-1]")
hook=${hook/#\/opt\/rejoindb/$(dirname "$launcher")}
run_hook() {
  REJOINDB_ACTION=$1 REJOINDB_MEMBER=${2:-} REJOINDB_OLD_HOST=${3:-} sh -c "$hook"
}
list_lines() {
  run_hook list | grep -E "$1" | sort | paste --serial --delimiters ,
}
create_objects() {
  jq --null-input "{apiVersion: \"v1\", kind: \"List\", items: [$1]}" "${@:2}" | run_kubectl create --filename - >/dev/null
}
create_objects 'range(9) | ["a", "b", "c"][. % 3] as $zone | "n\(.)" as $name
  | {apiVersion: "v1", kind: "Node",
     metadata: {name: $name, labels: ({"kubernetes.io/hostname": $name, "topology.kubernetes.io/zone": $zone}
       + if $zone == "c" then {"rejoindb.io/witness-zone": "true"} else {} end)},
     status: {conditions: [{type: "Ready", status: "True"}], allocatable: {cpu: "64", memory: "256Gi", pods: "110"}}}'
# orders-9-0 has a local volume on n0, orders-9-1 a network volume, and orders-9-2 a local one on a deleted node.
create_objects '(["orders-9-0", "n0"], ["orders-9-1", null], ["orders-9-2", "gone"]) as [$name, $host]
  | {accessModes: ["ReadWriteOnce"]} as $modes
  | {apiVersion: "v1", kind: "PersistentVolume", metadata: {name: "pv-\($name)"},
     spec: ($modes + {capacity: {storage: "1Gi"}, persistentVolumeReclaimPolicy: "Delete", csi: {driver: "test", volumeHandle: $name},
       claimRef: {namespace: "shop", name: "volume-\($name)"}}
       + if $host then {nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions:
           [{key: "kubernetes.io/hostname", operator: "In", values: [$host]}]}]}}} else {} end)},
    {apiVersion: "v1", kind: "PersistentVolumeClaim", metadata: {name: "volume-\($name)"},
     spec: ($modes + {volumeName: "pv-\($name)", resources: {requests: {storage: "1Gi"}}})},
    {apiVersion: "v1", kind: "Pod", metadata: {name: $name},
     spec: {nodeName: ($host // "n0"), containers: [{name: "rejoindb", image: "rejoindb:test"}]}}'
assert_equal "$(list_lines 'n0|orders|gone')" "machine gone unknown down,machine n0 a up,member orders-9-0 n0,member orders-9-2 gone"
run_hook start orders-9-0 n0
assert_equal "$(list_lines orders-9-0)" "member orders-9-0 n0"
set_ready() {
  run_kubectl patch node n0 --subresource status --patch "{\"status\": {\"conditions\": [{\"type\": \"Ready\", \"status\": \"$1\"}]}}"
}
set_ready Unknown
run_kubectl taint node n0 node.kubernetes.io/out-of-service=nodeshutdown:NoExecute
assert_equal "$(list_lines 'machine n0')" "machine n0 a down"
run_kubectl annotate node n0 rejoindb.io/volumes=lost
assert_equal "$(list_lines 'machine n0')" "machine n0 a fenced"
run_hook start orders-9-1 n0
run_hook start orders-9-2 n0
run_hook start orders-9-0 n0
# In place of the controller manager, which lets a deleted claim go once no pod uses it.
run_kubectl patch pvc volume-orders-9-0 --type merge --patch '{"metadata": {"finalizers": null}}'
assert_equal "$(list_lines orders)" "detached orders-9-0 n0,member orders-9-2 gone"
assert_equal "$(run_kubectl get pods --output name | paste --serial)" "$(printf 'pod/orders-9-1\tpod/orders-9-2\tpod/other')"
assert_equal "$(get_field pv/pv-orders-9-0 .spec.persistentVolumeReclaimPolicy)" Retain
# A late repetition leaves the successor alone.
run_kubectl run orders-9-0 --image rejoindb:test
run_hook start orders-9-0 n0
run_kubectl get pod orders-9-0
grep -q keep-names <(run_hook start orders-9-5 2>&1)
assert_equal "$(API_URL=$API_URL/missing run_hook list >/dev/null 2>&1 || echo failed)" failed
# The controller accepts the hook's output. No process runs, so it can only wait.
"$launcher" config create --directory local --name orders --groups 1
: >local/addresses
"$launcher" controller --config local/cluster.toml --keep-names --dry-run --hook "$hook" >controller.log 2>&1 &
until grep -q event=WAIT controller.log; do
  kill -0 $!
  sleep 0.2
done
kill $!
assert_equal "$(grep -c event=FAILED controller.log || true)" 0
run_kubectl taint node n0 node.kubernetes.io/out-of-service-
set_ready True

# On three zones, the real scheduler leaves the witness's zone one replica of each group.
kubectl config --kubeconfig scheduler.conf set-cluster test --server "$API_URL" --certificate-authority ca.crt
kubectl config --kubeconfig scheduler.conf set-credentials test --token "$token"
kubectl config --kubeconfig scheduler.conf set-context test --cluster test --user test
kubectl config --kubeconfig scheduler.conf use-context test
kube-scheduler --kubeconfig scheduler.conf --secure-port 0 --leader-elect=false >scheduler.log 2>&1 &
# No controller manager runs, so this creates a StatefulSet's pods, without their volumes.
create_pods() {
  run_kubectl get statefulsets "$@" --output json >sets.json
  create_objects '$sets[0].items[] | range(.spec.replicas) as $index
    | {apiVersion: "v1", kind: "Pod", metadata: (.spec.template.metadata + {name: "\(.metadata.name)-\($index)"}),
       spec: (.spec.template.spec | del(.volumes, .containers[].volumeMounts))}' --slurpfile sets sets.json
}
# Prints the distinct lists of a StatefulSet's zones.
list_zones() {
  run_kubectl get pods --selector app.kubernetes.io/name=rejoindb --output json | jq --raw-output '
    .items | group_by(.metadata.labels["app.kubernetes.io/instance"])
    | map(map(if .spec.nodeName then ["a", "b", "c"][(.spec.nodeName[1:] | tonumber) % 3]
        elif .status.conditions then "-" else "?" end) | sort | add) | unique | join(" ")'
}
wait_for_zones() {
  until [[ $(list_zones) != *\?* ]]; do
    [ $SECONDS -lt 400 ]
    sleep 0.5
  done
  assert_equal "$(list_zones)" "$1"
}
witness_options=()
apply_manifests cluster >/dev/null
create_pods orders-{10..19} orders-witness
wait_for_zones "aabbc cc"
# With one of only three zones reserved for the witnesses, pods stay pending instead of sharing two zones.
witness_options=(--witness-zone c)
apply_manifests cluster >/dev/null
create_pods orders-{20,21}
wait_for_zones "---ab aabbc cc"
