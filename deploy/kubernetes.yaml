# Validated by an API server, but not run. Needs the image of deploy/Dockerfile and two secrets:
#   sentinel-sync certificates --output-directory tls --name node --hosts '*.sync-peers.NAMESPACE.svc.cluster.local'
#   kubectl create secret generic sync-tls --from-file tls/node.crt --from-file tls/node.key --from-file tls/ca.crt
#   kubectl create secret generic sync-environment --from-env-file environment
# The file `environment` is a completed copy of deploy/environment.
apiVersion: v1
kind: Service
metadata: {name: sync-peers}
spec:
  clusterIP: None
  # Nodes must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {app: sentinel-sync}
  ports: [{name: admin, port: 8081}, {name: cluster, port: 8082}]
---
apiVersion: v1
kind: Service
metadata: {name: sync}
spec:
  selector: {app: sentinel-sync}
  ports: [{name: tablets, port: 443, targetPort: 8080}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: sync}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: sentinel-sync}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: sync}
spec:
  serviceName: sync-peers
  replicas: 3
  # The founders wait for each other at the first start.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: {matchLabels: {app: sentinel-sync}}
  template:
    metadata: {labels: {app: sentinel-sync}}
    spec:
      securityContext: {fsGroup: 10001, runAsNonRoot: true}
      topologySpreadConstraints:
      - maxSkew: 1
        topologyKey: kubernetes.io/hostname
        whenUnsatisfiable: DoNotSchedule
        labelSelector: {matchLabels: {app: sentinel-sync}}
      - maxSkew: 1
        topologyKey: topology.kubernetes.io/zone
        whenUnsatisfiable: ScheduleAnyway
        labelSelector: {matchLabels: {app: sentinel-sync}}
      containers:
      - name: node
        image: sentinel-sync
        envFrom: [{secretRef: {name: sync-environment}}]
        env:
        - {name: NODE_ID, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
        - {name: DOMAIN, value: "sync-peers.$(NAMESPACE).svc.cluster.local"}
        # The admission plugin PodTopologyLabels copies this label from the machine. On Kubernetes 1.34, enable
        # it and the feature gate PodTopologyLabelsAdmission; it is beta from 1.35.
        # Otherwise the value is empty and every pod is in the zone "default"; check the zones in `status`.
        - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
        # With this heap a node can use 13.6 GiB; see docs/sizing.md#memory.
        - {name: JAVA_OPTS, value: "-Xms6g -Xmx6g -XX:+AlwaysPreTouch"}
        resources: {requests: {cpu: "4", memory: 16Gi}, limits: {memory: 16Gi}}
        # /probes/startup waits for the other nodes, and a restart would not help a node that lacks them.
        startupProbe: {httpGet: {path: /probes/liveness, port: 8081, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 150}
        livenessProbe: {httpGet: {path: /probes/liveness, port: 8081, scheme: HTTPS}, timeoutSeconds: 5}
        readinessProbe: {httpGet: {path: /probes/readiness, port: 8081, scheme: HTTPS}, periodSeconds: 1}
        volumeMounts:
        - {name: data, mountPath: /var/lib/sentinel-sync}
        - {name: tls, mountPath: /etc/sentinel-sync/tls, readOnly: true}
      volumes: [{name: tls, secret: {secretName: sync-tls}}]
  volumeClaimTemplates:
  - metadata: {name: data}
    spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
