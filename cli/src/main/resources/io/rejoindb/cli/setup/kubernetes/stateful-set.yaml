apiVersion: apps/v1
kind: StatefulSet
metadata: {name: "@NAME@", namespace: "@NAMESPACE@", labels: {app.kubernetes.io/part-of: "@SERVICE@"}}
spec:
  serviceName: "@SERVICE@"
  replicas: @POD_COUNT@
  podManagementPolicy: Parallel
  # Updates go through "rejoindb rolling-restart", which also takes the witness into account.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/instance: "@NAME@"
  template:
    metadata:
      labels:
        app.kubernetes.io/name: rejoindb
        app.kubernetes.io/instance: "@NAME@"
        app.kubernetes.io/part-of: "@SERVICE@"
        app.kubernetes.io/component: @COMMAND@
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "@HTTP_PORT@", prometheus.io/scheme: @URL_SCHEME@}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 75
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: @MIN_ZONE_COUNT@
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/instance: "@NAME@"
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {@ZONE_CONDITION@}
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/instance: "@NAME@"
            # On three zones, this leaves each group one replica in the zone of the witnesses.
            - topologyKey: @EXCLUSIVE_TOPOLOGY_KEY@
              labelSelector:
                matchLabels:
                  app.kubernetes.io/instance: "@NAME@"
      containers:
        - name: rejoindb
          image: @IMAGE@
          args: [@COMMAND@, --config, /etc/rejoindb/cluster.toml, --name, "$(POD_NAME)", --volume, /volume, --listen, "0.0.0.0:@PORT@"]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
          ports:
            - {name: resp, containerPort: @PORT@}
            - {name: peer, containerPort: @PEER_PORT@}
            - {name: http, containerPort: @HTTP_PORT@}
          startupProbe:
            httpGet: {path: /probes/started, port: http, scheme: @SCHEME@}
            periodSeconds: 1
            failureThreshold: 120
          readinessProbe:
            httpGet: {path: /probes/ready, port: http, scheme: @SCHEME@}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: @CPU@, memory: @MEMORY@}
            limits: {memory: @MEMORY@}
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - {name: volume, mountPath: /volume}
            - {name: config, mountPath: /etc/rejoindb, readOnly: true}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources: [@SERVER_SOURCES@]
  volumeClaimTemplates:
    - metadata:
        name: volume
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: @STORAGE_CLASS@
        resources:
          requests:
            storage: @STORAGE@
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: "@NAME@", namespace: "@NAMESPACE@"}
spec:
  maxUnavailable: 1
  # No pod of a group without a leader is ready, and the budget would block every drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      app.kubernetes.io/instance: "@NAME@"
