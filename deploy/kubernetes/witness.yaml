# One witness process for each 50 groups, rounded up. They belong in a zone of their own.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: orders-witness
spec:
  serviceName: rejoindb
  replicas: 1
  podManagementPolicy: Parallel
  # Updates go through "rejoindb rolling-restart", which also takes the witness into account.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/instance: orders-witness
  template:
    metadata:
      labels:
        app.kubernetes.io/name: rejoindb
        app.kubernetes.io/instance: orders-witness
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      nodeSelector:
        rejoindb/witness: "true"
      containers:
        - name: rejoindb
          image: rejoindb:0.1.0
          args: [witness, --config, /etc/rejoindb/cluster.toml, --name, "$(POD_NAME)", --volume, /volume, --listen, "0.0.0.0:7000"]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
          ports:
            - {name: resp, containerPort: 7000}
            - {name: peer, containerPort: 7001}
            - {name: http, containerPort: 7002}
          startupProbe:
            httpGet: {path: /probes/started, port: http}
            periodSeconds: 1
            failureThreshold: 120
          readinessProbe:
            httpGet: {path: /probes/ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: 100m, memory: 256Mi}
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - {name: volume, mountPath: /volume}
            - {name: config, mountPath: /etc/rejoindb, readOnly: true}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap:
                  name: rejoindb
              - secret:
                  name: rejoindb-server
                  items:
                    - {key: cluster.secret, path: secrets/cluster.secret}
                    - {key: password-hashes, path: secrets/password-hashes}
  volumeClaimTemplates:
    - metadata:
        name: volume
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 1Gi
