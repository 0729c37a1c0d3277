# A relay on each node that has the label meshline/relay=true. It passes Kubernetes' schema, and has never been run in a cluster.
# Change the image, the registrar and the site, and then:
#
#     kubectl create secret generic meshline-join --from-file=token=FILE
#     kubectl apply -f daemonset.yaml
#
# Each node needs a public address of its own, with UDP port 7400 open. See docs/operate/deploy.md.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: meshline-relay
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: meshline-relay
  # A relay's calls move to its siblings, which must be up.
  updateStrategy:
    type: RollingUpdate
    rollingUpdate:
      maxUnavailable: 1
  minReadySeconds: 30
  template:
    metadata:
      labels:
        app.kubernetes.io/name: meshline-relay
    spec:
      nodeSelector:
        meshline/relay: "true"
      # A pod network would put connection tracking in the way of every datagram.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      # Draining and leaving take up to 40 s. With TURN, add the relay's `drain_s`.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65534
        runAsGroup: 65534
        fsGroup: 65534
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: relay
          image: registry.example.com/meshline
          args:
            - relay
            - --join=http://registrar.example.com:9401
            - --token-file=/run/secrets/meshline/token
            - --site=paris
          ports:
            - name: media
              containerPort: 7400
              protocol: UDP
            - name: admin
              containerPort: 9400
          # There is no liveness probe: a relay that hangs exits by itself.
          readinessProbe:
            httpGet:
              host: 127.0.0.1
              path: /readyz
              port: admin
          # There is no limit on CPU, since a relay that is throttled looks dead to its peers.
          resources:
            requests:
              cpu: "1"
              memory: 512Mi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: state
              mountPath: /var/lib/meshline
            - name: token
              mountPath: /run/secrets/meshline
              readOnly: true
      volumes:
        # It outlives a crash of the container, so the relay keeps its name. Its call records go with the pod, so ship the log.
        - name: state
          emptyDir: {}
        - name: token
          secret:
            secretName: meshline-join
            defaultMode: 0440
