apiVersion: v1
kind: ServiceAccount
metadata: {name: "@SERVICE@-controller", namespace: "@NAMESPACE@"}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: "@NAMESPACE@-@SERVICE@-controller"}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [list]}
  # The hook sets a volume's reclaim policy to Retain before it deletes the claim.
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [list, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: "@NAMESPACE@-@SERVICE@-controller"}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: "@NAMESPACE@-@SERVICE@-controller"}
subjects:
  - {kind: ServiceAccount, name: "@SERVICE@-controller", namespace: "@NAMESPACE@"}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: "@SERVICE@-controller", namespace: "@NAMESPACE@"}
rules:
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [list]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [delete], resourceNames: [@CLAIM_NAMES@]}
  - {apiGroups: [""], resources: [pods], verbs: [list, delete], resourceNames: [@POD_NAMES@]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: "@SERVICE@-controller", namespace: "@NAMESPACE@"}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: "@SERVICE@-controller"}
subjects:
  - {kind: ServiceAccount, name: "@SERVICE@-controller", namespace: "@NAMESPACE@"}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: "@SERVICE@-controller", namespace: "@NAMESPACE@"}
spec:
  replicas: 2
  selector:
    matchLabels:
      app.kubernetes.io/instance: "@SERVICE@-controller"
  template:
    metadata:
      labels:
        app.kubernetes.io/name: rejoindb-controller
        app.kubernetes.io/instance: "@SERVICE@-controller"
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9100"}
    spec:
      serviceAccountName: "@SERVICE@-controller"
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/instance: "@SERVICE@-controller"
      containers:
        - name: controller
          image: @IMAGE@
          workingDir: /var/run/secrets/kubernetes.io/serviceaccount
          env:
            - {name: API_URL, value: "https://kubernetes.default.svc"}
          args: [controller, --config, /etc/rejoindb/cluster.toml, --metrics, "0.0.0.0:9100", --keep-names, --hook, "/opt/rejoindb/deploy/hooks/kubernetes @NAMESPACE@ @CLUSTER@"]
          ports:
            - {name: metrics, containerPort: 9100}
          resources:
            requests: {cpu: 200m, memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - {name: config, mountPath: /etc/rejoindb, readOnly: true}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources: [@ADMINISTRATOR_SOURCES@]
