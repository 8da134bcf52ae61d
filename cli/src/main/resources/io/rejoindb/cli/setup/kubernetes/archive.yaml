apiVersion: apps/v1
kind: Deployment
metadata: {name: "@SERVICE@-archive", namespace: "@NAMESPACE@"}
spec:
  replicas: 1
  # An archiver locks its directory.
  strategy:
    type: Recreate
  selector:
    matchLabels:
      app.kubernetes.io/instance: "@SERVICE@-archive"
  template:
    metadata:
      labels:
        app.kubernetes.io/name: rejoindb-archive
        app.kubernetes.io/instance: "@SERVICE@-archive"
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9100"}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      containers:
        - name: archive
          image: @IMAGE@
          args: [archive, --config, /etc/rejoindb/cluster.toml, --directory, "/backups/@CLUSTER@", --metrics, "0.0.0.0:9100"]
          ports:
            - {name: metrics, containerPort: 9100}
          resources:
            requests: {cpu: @CPU@, memory: @MEMORY@}
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - {name: backups, mountPath: /backups}
            - {name: config, mountPath: /etc/rejoindb, readOnly: true}
      volumes:
        - name: backups
          persistentVolumeClaim:
            claimName: @CLAIM@
        - name: config
          projected:
            defaultMode: 0440
            sources: [@BACKUP_SOURCES@]
