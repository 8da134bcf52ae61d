# Gives each pod the name NAME.rejoindb.NAMESPACE.svc. Members must find each other before they are
# ready.
apiVersion: v1
kind: Service
metadata:
  name: rejoindb
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: rejoindb
  ports:
    - {name: resp, port: 7000}
    - {name: peer, port: 7001}
    - {name: http, port: 7002}
