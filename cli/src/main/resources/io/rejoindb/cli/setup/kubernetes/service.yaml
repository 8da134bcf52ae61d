# Gives each pod its DNS name. Members must find each other before they are ready. The selector
# must also match the pods of release 0.2.0, or a rolling upgrade would take their names away.
apiVersion: v1
kind: Service
metadata: {name: "@SERVICE@", namespace: "@NAMESPACE@"}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: rejoindb
  ports:
    - {name: resp, port: @PORT@}
    - {name: peer, port: @PEER_PORT@}
    - {name: http, port: @HTTP_PORT@}
---
# The seeds of cluster clients: this cluster's replicas that are ready.
apiVersion: v1
kind: Service
metadata: {name: "@SERVICE@-seeds", namespace: "@NAMESPACE@"}
spec:
  clusterIP: None
  selector:
    app.kubernetes.io/part-of: "@SERVICE@"
    app.kubernetes.io/component: replica
  ports:
    - {name: resp, port: @PORT@}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: "@SERVICE@", namespace: "@NAMESPACE@"}
data: @FILES@
