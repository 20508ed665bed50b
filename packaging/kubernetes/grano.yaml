# Three nodes, whose keys and configurations are in the Secret `grano`. See docs/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: grano
spec:
  clusterIP: None
  # A node is ready only once it has reached its keepers, so it must find them before that.
  publishNotReadyAddresses: true
  selector: { app: grano }
  ports:
    - { name: links, port: 7100, protocol: UDP }
    - { name: links-tcp, port: 7100, protocol: TCP }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: grano
spec:
  # A ledger needs two of its three members.
  maxUnavailable: 1
  selector:
    matchLabels: { app: grano }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: grano
spec:
  serviceName: grano
  replicas: 3
  # The first node is never ready alone. An upgrade still goes one node at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: grano }
  template:
    metadata:
      labels: { app: grano }
    spec:
      # On SIGTERM the node hands its tenants to a keeper.
      terminationGracePeriodSeconds: 90
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7100
        runAsGroup: 7100
        fsGroup: 7100
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: grano }
      initContainers:
        # So that a node sees no key but its own.
        - name: own-files
          image: grano:0.7.0
          command:
            - sh
            - -ec
            - umask 077; for file in grano.toml node.key fleet.toml; do cat /secret/$POD.$file > /etc/grano/$file; done
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secret, mountPath: /secret, readOnly: true }
            - { name: config, mountPath: /etc/grano }
      containers:
        - name: grano
          image: grano:0.7.0
          command: [grano, node]
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: GRANO_CONFIG, value: /etc/grano }
            - { name: GRANO_VOLUME, value: /var/lib/grano }
            - { name: GRANO_ADVERTISE, value: "$(POD).grano:7100" }
            - { name: GRANO_LISTEN, value: "*:7100" }
            - { name: GRANO_METRICS, value: "*:7101" }
          ports:
            - { name: links, containerPort: 7100, protocol: UDP }
            - { name: links-tcp, containerPort: 7100, protocol: TCP }
            - { name: metrics, containerPort: 7101 }
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 2
          resources:
            # No limit on CPU: a node that has spent its quota stands still for up to 100 ms.
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/grano, readOnly: true }
            - { name: volume, mountPath: /var/lib/grano }
      volumes:
        - name: secret
          secret: { secretName: grano, defaultMode: 288 }
        - name: config
          emptyDir: { medium: Memory }
  volumeClaimTemplates:
    - metadata:
        name: volume
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 20Gi }
