# Seven servers, with the host names of roster.csv. docs/deployment.md has the commands.
apiVersion: v1
kind: Service
metadata: {name: tallynet}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # a server becomes ready only after it has reached a quorum
  selector: {app: tallynet}
  ports:
    - {name: peers, port: 7000}
    - {name: metrics, port: 9100}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tallynet}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tallynet}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tallynet}
spec:
  serviceName: tallynet
  replicas: 7
  podManagementPolicy: Parallel # the first pod cannot become ready alone
  selector: {matchLabels: {app: tallynet}}
  template:
    metadata: {labels: {app: tallynet}}
    spec:
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tallynet}}
      initContainers:
        # The operator copies the directory in once. A copy from a Secret would come back after the
        # loss of the volume, and no peer could tell it from the first start.
        - name: wait-for-directory
          image: tallynet
          command: [sh, -c, "until test -d /data/peer; do sleep 1; done"]
          volumeMounts: [{name: data, mountPath: /data}]
      containers:
        - name: peer
          image: tallynet
          ports:
            - {name: peers, containerPort: 7000}
            - {name: metrics, containerPort: 9100}
          # No liveness probe: a server without a quorum is not ready, and a restart would not help it.
          readinessProbe: {httpGet: {path: /healthz, port: metrics}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts: [{name: data, mountPath: /data}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
