apiVersion: v1
kind: ServiceAccount
metadata: {name: "@SERVICE@-rolling-restart", namespace: "@NAMESPACE@"}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: "@SERVICE@-rolling-restart", namespace: "@NAMESPACE@"}
rules:
  - apiGroups: [""]
    resources: [pods]
    verbs: [delete, get]
    resourceNames: [@POD_NAMES@]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: "@SERVICE@-rolling-restart", namespace: "@NAMESPACE@"}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: "@SERVICE@-rolling-restart"}
subjects:
  - {kind: ServiceAccount, name: "@SERVICE@-rolling-restart", namespace: "@NAMESPACE@"}
---
apiVersion: batch/v1
kind: Job
metadata: {name: "@SERVICE@-rolling-restart", namespace: "@NAMESPACE@"}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      serviceAccountName: "@SERVICE@-rolling-restart"
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
      containers:
        - name: rolling-restart
          image: @IMAGE@
          workingDir: /var/run/secrets/kubernetes.io/serviceaccount
          env:
            - {name: API_URL, value: "https://kubernetes.default.svc"}
          args:
            - rolling-restart
            - --config
            - /etc/rejoindb/cluster.toml
            - --hook
            - >-
              call_api() {
              sed 's/^/Authorization: Bearer /' token |
              curl --silent --show-error --cacert ca.crt --header @- "$@"
              "$API_URL/api/v1/namespaces/@NAMESPACE@/pods/$REJOINDB_MEMBER"; };
              call_api --fail --output /dev/null --request DELETE || exit;
              while sleep 0.2; do
              case $(call_api --write-out ' status=%{http_code}') in
              *'"deletionTimestamp"'*) ;;
              *status=200|*status=404) exit 0;;
              esac; done
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - {name: config, mountPath: /etc/rejoindb, readOnly: true}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources: [@ADMINISTRATOR_SOURCES@]
