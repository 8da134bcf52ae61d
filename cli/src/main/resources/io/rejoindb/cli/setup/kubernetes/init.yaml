# The one-time bootstrap. The bootstrap file must be writable and must outlive the pod, so it is on
# a claim, and the job waits until the operator has moved it there. Never keep it in a Secret or a
# ConfigMap: that copy would stay unspent.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: "@SERVICE@-bootstrap", namespace: "@NAMESPACE@"}
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests:
      storage: 1Gi
---
apiVersion: batch/v1
kind: Job
metadata: {name: "@SERVICE@-init", namespace: "@NAMESPACE@"}
spec:
  backoffLimit: 3
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
      containers:
        - name: init
          image: @IMAGE@
          command:
            - sh
            - -ec
            - |
              until [ -s /bootstrap/bootstrap.json ]; do sleep 1; done
              ln -sfn /etc/rejoindb/* /bootstrap/
              exec rejoindb init --config /bootstrap/cluster.toml
          securityContext:
            allowPrivilegeEscalation: false
          volumeMounts:
            - {name: bootstrap, mountPath: /bootstrap}
            - {name: config, mountPath: /etc/rejoindb, readOnly: true}
      volumes:
        - name: bootstrap
          persistentVolumeClaim:
            claimName: "@SERVICE@-bootstrap"
        - name: config
          projected:
            defaultMode: 0440
            sources: [@ADMINISTRATOR_SOURCES@]
