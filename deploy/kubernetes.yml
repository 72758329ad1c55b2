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
      # The preStop hook takes 20 s, and an entry exits within 30 s of SIGTERM.
      terminationGracePeriodSeconds: 55
      # The balancer selects a host, and a ticket is valid only at one pod. A rollout needs one spare host.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: superblock-entry }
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
          # The node listens only once it has opened its chain. The probes use the API, because an overload drops public requests.
          startupProbe:
            exec: { command: [bash, -c, &probe 'exec 3<>/dev/tcp/127.0.0.1/7401 && printf "GET $0 HTTP/1.0\r\n\r\n" >&3 && read -r _ status _ <&3 && test "$status" = 200', /live] }
            periodSeconds: 2
            failureThreshold: 150
          # A restart cures neither a catch-up nor an overload, so this does not use /health.
          livenessProbe:
            exec: { command: [bash, -c, *probe, /live] }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            exec: { command: [bash, -c, *probe, /health] }
            periodSeconds: 2
            timeoutSeconds: 5
          # The pod serves until the balancer's health check has removed its host.
          lifecycle:
            preStop:
              exec: { command: [sleep, "20"] }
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
# The entry's name leads here. A ticket is valid for one wallet's IP address at one machine, so the balancer must preserve that address,
# and select a host by it alone, for both protocols. Set that with your provider's annotations. Some forward only the first protocol.
apiVersion: v1
kind: Service
metadata:
  name: superblock-entry
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  selector: { app: superblock-entry }
  ports:
    - { name: udp, port: 7400, protocol: UDP }
    - { name: tcp, port: 7400, protocol: TCP }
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
