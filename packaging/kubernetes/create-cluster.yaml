# Forms the cluster from the pods of nodes.yaml, once. See docs/operating/containers.md.
apiVersion: batch/v1
kind: Job
metadata:
  name: slotkv-create
spec:
  # The command fails until all pods run, and a repeated command resumes an interrupted one.
  backoffLimit: 20
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: create
          image: slotkv:0.5.0
          command:
            - bash
            - -c
            - >-
              exec slotkv cluster create --password-file=/run/secrets/slotkv/password
              slotkv-{0..2}.slotkv.$(POD_NAMESPACE).svc:{7000..7002}
          env:
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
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
            items: [{key: password, path: password}]
