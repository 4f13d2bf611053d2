# Three pods in three zones, each with an agent and three nodes. See docs/operating/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: slotkv
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers by name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: slotkv}
  ports:
    - {name: client, port: 7000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: slotkv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: slotkv}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: slotkv
spec:
  serviceName: slotkv
  replicas: 3
  # After a full stop, no pod is ready until all of them run, so OrderedReady would deadlock.
  podManagementPolicy: Parallel
  # With that policy, a rolling update can delete a pod while another one is not ready.
  updateStrategy: {type: OnDelete}
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: slotkv}
  template:
    metadata:
      labels: {app.kubernetes.io/name: slotkv}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 999
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: slotkv}
      containers:
        - name: agent
          image: slotkv:0.5.0
          args:
            - --nodes=3
            - --bind=0.0.0.0
            # The name outlives the pod's IP address, so a restarted node has not moved.
            - --announce-host=$(POD_NAME).slotkv.$(POD_NAMESPACE).svc
            - --availability-zone
            - $(ZONE)
            - --password-file=/run/secrets/slotkv/password
            - --users-file=/run/secrets/slotkv/users
            - --cluster-secret-file=/run/secrets/slotkv/cluster-secret
            - --metrics-bind=0.0.0.0
            - --metrics-port=19100
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # Kubernetes 1.35 and later copy this label from the machine to the pod.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: metrics-0, containerPort: 19100}
            - {name: metrics-1, containerPort: 19101}
            - {name: metrics-2, containerPort: 19102}
          # A rolling update must wait for every node of the pod, so the probes cover all ports.
          readinessProbe:
            exec:
              command: [curl, -fsS, --fail-early, "http://127.0.0.1:[19100-19102]/readyz"]
            periodSeconds: 2
            timeoutSeconds: 10
          # The probe must fail for longer than busy-timeout-ms before it causes a restart.
          livenessProbe:
            exec:
              command: [curl, -fsS, --fail-early, "http://127.0.0.1:[19100-19102]/healthz"]
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 9
          # The nodes derive their memory limits from this one. A CPU limit would pause them.
          resources:
            requests: {cpu: "2", memory: 6Gi}
            limits: {memory: 6Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/slotkv}
            - {name: secret, mountPath: /run/secrets/slotkv, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: slotkv}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 30Gi}
