# Gives each pod its DNS name. Members must find each other before they are ready.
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
apiVersion: v1
kind: ConfigMap
metadata: {name: "@SERVICE@", namespace: "@NAMESPACE@"}
data: @FILES@
