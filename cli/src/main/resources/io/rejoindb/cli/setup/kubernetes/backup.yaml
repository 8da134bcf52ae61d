apiVersion: batch/v1
kind: CronJob
metadata: {name: "@SERVICE@-backup", namespace: "@NAMESPACE@"}
spec:
  schedule: @SCHEDULE@
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      # A repeated backup resumes.
      backoffLimit: 3
      template:
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          securityContext:
            runAsNonRoot: true
            fsGroup: 10001
            fsGroupChangePolicy: OnRootMismatch
          # A ReadWriteOnce claim can be shared only on the archiver's node.
          affinity:
            podAffinity:
              preferredDuringSchedulingIgnoredDuringExecution:
                - weight: 100
                  podAffinityTerm:
                    topologyKey: kubernetes.io/hostname
                    labelSelector:
                      matchLabels:
                        app.kubernetes.io/instance: "@SERVICE@-archive"
          containers:
            - name: backup
              image: @IMAGE@
              args: [backup, --config, /etc/rejoindb/cluster.toml, --directory, "/backups/@CLUSTER@"]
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
