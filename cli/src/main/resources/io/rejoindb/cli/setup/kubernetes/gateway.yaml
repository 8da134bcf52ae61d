apiVersion: apps/v1
kind: Deployment
metadata: {name: "@SERVICE@-gateway", namespace: "@NAMESPACE@"}
spec:
  replicas: @POD_COUNT@
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels:
      app.kubernetes.io/instance: "@SERVICE@-gateway"
  template:
    metadata:
      labels:
        app.kubernetes.io/name: rejoindb-gateway
        app.kubernetes.io/instance: "@SERVICE@-gateway"
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "6381", prometheus.io/scheme: @URL_SCHEME@}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/instance: "@SERVICE@-gateway"
      containers:
        - name: rejoindb
          image: @IMAGE@
          args: [gateway, --config, /etc/rejoindb/cluster.toml, --listen, "0.0.0.0:6379"]
          ports:
            - {name: resp, containerPort: 6379}
            - {name: http, containerPort: 6381}
          readinessProbe:
            httpGet: {path: /probes/ready, port: http, scheme: @SCHEME@}
            periodSeconds: 2
            timeoutSeconds: 2
          # The service sends no new connection here by the time that the port closes.
          lifecycle:
            preStop:
              exec: {command: [sleep, "5"]}
          resources:
            requests: {cpu: @CPU@, memory: @MEMORY@}
            limits: {memory: @MEMORY@}
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - {name: config, mountPath: /etc/rejoindb, readOnly: true}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources: [@GATEWAY_SOURCES@]
---
apiVersion: v1
kind: Service
metadata: {name: "@SERVICE@-gateway", namespace: "@NAMESPACE@"}
spec:
  selector:
    app.kubernetes.io/instance: "@SERVICE@-gateway"
  ports:
    - {name: resp, port: 6379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: "@SERVICE@-gateway", namespace: "@NAMESPACE@"}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/instance: "@SERVICE@-gateway"
