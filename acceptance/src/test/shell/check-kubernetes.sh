#!/usr/bin/env bash
# Usage: check-kubernetes.sh LAUNCHER DIRECTORY PORT
# Gives the manifests of 51 groups to a real API server, which uses three loopback ports from PORT.
# There is no node and no controller, so no pod runs.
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
  --token-auth-file tokens.csv --authorization-mode RBAC --service-account-issuer test \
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
apply_manifests() {
  "$launcher" kubernetes "$1" --config orders/cluster.toml --image rejoindb:test --witness-zone d |
    run_kubectl apply --validate=strict --warnings-as-errors --filename -
}
until run_kubectl get --raw /readyz 2>/dev/null; do
  [ $SECONDS -lt 240 ]
  sleep 0.5
done
run_kubectl create namespace shop

"$launcher" config create --directory orders --name orders --groups 51
sed -i 's/^# file = .*/file = ""/; s/^# template = .*/template = "{name}.db.shop.svc.cluster.local:7100"/' orders/cluster.toml
apply_manifests cluster
sed -i 's/^# enabled = false/enabled = true/' orders/cluster.toml
for part in cluster init gateway restart; do apply_manifests $part; done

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
