# Applications connect to slotkv-proxy:6379. See docs/operating/containers.md.
apiVersion: v1
kind: Service
metadata:
  name: slotkv-proxy
spec:
  selector: {app.kubernetes.io/name: slotkv-proxy}
  ports:
    - {name: client, port: 6379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: slotkv-proxy
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: slotkv-proxy}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: slotkv-proxy
spec:
  replicas: 3
  selector:
    matchLabels: {app.kubernetes.io/name: slotkv-proxy}
  template:
    metadata:
      labels: {app.kubernetes.io/name: slotkv-proxy}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: slotkv-proxy}
      containers:
        - name: proxy
          image: slotkv:0.5.0
          command: [slotkv-proxy]
          args:
            - --seed=slotkv-0.slotkv:7000,slotkv-1.slotkv:7000,slotkv-2.slotkv:7000
            - --bind=0.0.0.0
            - --announce-host=slotkv-proxy.$(POD_NAMESPACE).svc
            - --availability-zone
            - $(ZONE)
            - --users-file=/run/secrets/slotkv/users
            - --metrics-bind=0.0.0.0
            - --metrics-port=19100
          env:
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: client, containerPort: 6379}
            - {name: metrics, containerPort: 19100}
          readinessProbe:
            httpGet: {path: /readyz, port: 19100}
            periodSeconds: 2
            timeoutSeconds: 10
          livenessProbe:
            httpGet: {path: /healthz, port: 19100}
            timeoutSeconds: 10
          # The Service routes new connections to a terminating pod until its endpoints are updated.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /run/secrets/slotkv, readOnly: true}
      volumes:
        - name: secret
          secret:
            secretName: slotkv
            items: [{key: users, path: users}]
