# The machines of one entry. Set `image` to your build of deploy/Containerfile, and run:
#   kubectl create secret generic superblock-entry --from-file=node.key --from-file=network.toml
#   kubectl apply --filename deploy/kubernetes.yml
#   kubectl scale deployment superblock-entry --replicas 20
apiVersion: apps/v1
kind: Deployment
metadata:
  name: superblock-entry
spec:
  replicas: 2
  selector:
    matchLabels: { app: superblock-entry }
  strategy:
    rollingUpdate: { maxUnavailable: 0 }
  template:
    metadata:
      labels: { app: superblock-entry }
    spec:
      automountServiceAccountToken: false
      # After SIGTERM, an entry finishes its syncs for at most 20 s.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: registry.example/superblock:0.5.0
          args:
            - node
            - --json
            - --network=/etc/superblock/network.toml
            - --key-file=/etc/superblock/node.key
            - --data-directory=/var/lib/superblock
            - --listen=0.0.0.0:7400
            - --public-http=0.0.0.0:7402
            # The API has no authentication. To scrape its metrics, use 0.0.0.0 and a NetworkPolicy.
            - --http=127.0.0.1:7401
            # Behind an Ingress, add --trusted-proxy with the network of its pods.
          ports:
            - { name: tcp, containerPort: 7400, protocol: TCP }
            - { name: udp, containerPort: 7400, protocol: UDP }
            - { name: public-http, containerPort: 7402 }
          # The node listens only once it has opened its chain.
          startupProbe:
            httpGet: { path: /live, port: public-http }
            periodSeconds: 2
            failureThreshold: 150
          # A restart cures neither a catch-up nor an overload, so this does not use /health.
          livenessProbe:
            httpGet: { path: /live, port: public-http }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /health, port: public-http }
            periodSeconds: 2
            timeoutSeconds: 5
          # A CPU limit would pause the node in each period of an overload, so the thread count takes its place.
          env:
            - { name: TOKIO_WORKER_THREADS, value: "2" }
          resources:
            requests: { cpu: "2", memory: 2Gi, ephemeral-storage: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: settings, mountPath: /etc/superblock, readOnly: true }
            - { name: data, mountPath: /var/lib/superblock }
      volumes:
        - name: settings
          secret: { secretName: superblock-entry, defaultMode: 0440 }
        # A new machine downloads the chain.
        - name: data
          emptyDir: {}
---
# The entry's name leads here. A ticket is valid for one wallet's IP address at one machine, so both must be preserved.
apiVersion: v1
kind: Service
metadata:
  name: superblock-entry
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  sessionAffinity: ClientIP
  selector: { app: superblock-entry }
  ports:
    - { name: tcp, port: 7400, protocol: TCP }
    - { name: udp, port: 7400, protocol: UDP }
---
# The backend of an Ingress that ends TLS for a wss:// address. It should select a pod by the wallet's address.
apiVersion: v1
kind: Service
metadata:
  name: superblock-entry-websocket
spec:
  selector: { app: superblock-entry }
  ports:
    - { name: http, port: 7402 }
