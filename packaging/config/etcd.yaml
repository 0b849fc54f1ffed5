# Copy to /etc/pipesort/etcd.yaml on each of three hosts, and change the name and the two advertised URLs.

name: sort1
data-dir: /var/lib/pipesort/etcd
listen-client-urls: https://0.0.0.0:2379
advertise-client-urls: https://sort1.example.com:2379
listen-peer-urls: https://0.0.0.0:2380
initial-advertise-peer-urls: https://sort1.example.com:2380
initial-cluster: sort1=https://sort1.example.com:2380,sort2=https://sort2.example.com:2380,sort3=https://sort3.example.com:2380
# Before you start an empty cluster for a restore, set a new value on all hosts, so that no member can join with old data.
initial-cluster-token: etcd-cluster
# The coordinator uses the JSON gateway, which is off by default when etcd reads a configuration file.
enable-grpc-gateway: true
# A year of nights on 400 machines takes about 1 GB, and twice as much if their inputs are kept too.
quota-backend-bytes: 8589934592
logger: zap
# At level warn, etcd logs each request to its JSON gateway.
log-level: error
client-transport-security:
  cert-file: /etc/pipesort/credentials/certificate.pem
  key-file: /etc/pipesort/credentials/key.pem
  trusted-ca-file: /etc/pipesort/credentials/ca.pem
  client-cert-auth: true
peer-transport-security:
  cert-file: /etc/pipesort/credentials/certificate.pem
  key-file: /etc/pipesort/credentials/key.pem
  trusted-ca-file: /etc/pipesort/credentials/ca.pem
  client-cert-auth: true
