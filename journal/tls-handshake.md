# The cost of a TLS handshake, and replacing certificates

A new TLS connection cost about 4 ms of server CPU time, against 1.0 to 1.4 ms in Valkey and Redis.
The test machine's clients offer a P-384 key share first. OpenSSL 3.0 has only generic code for that
curve, and in TLS 1.3 it accepts the first usable share whatever the server's order of groups is.

## Options

| Option | Result |
|---|---|
| Remove P-384 | Rejected: it locks out clients that may use nothing else |
| Remove it from one session, in the ClientHello callback, if the client supports X25519 or P-256 | Chosen. Such a client needs one more round trip. `tls-system-groups` turns it off |
| Session tickets | Chosen, except with client certificates: resumption verifies none |

Server CPU microseconds for one TLS 1.3 connection with a PING, as the median of three alternating runs
of 100 connections. The method is that of `benchmarks/tls.py`, on eight reserved cores of a busy virtual
machine. Single runs of slotkv are within 21% of their median; some of the peers' are half of it. About
100 µs is the TCP connection.

| Certificate, client's first group | Session | Before | Tickets only | Tickets and groups | Valkey 9.1 | Redis 8.8 |
|---|---|---|---|---|---|---|
| ECDSA P-256, P-384 | New | 4,058 | 4,212 | 1,097 | 938 | 1,085 |
| | Resumed | 4,013 | 4,112 | 1,048 | 910 | 877 |
| ECDSA P-256, X25519 | New | 760 | 822 | 744 | 653 | 817 |
| | Resumed | 713 | 701 | 716 | 544 | 668 |
| RSA 2048, P-384 | New | 4,515 | 4,516 | 1,405 | 1,524 | 1,471 |
| | Resumed | 4,416 | 4,351 | 952 | 963 | 1,045 |
| RSA 2048, X25519 | New | 1,123 | 1,254 | 1,199 | 1,207 | 1,270 |
| | Resumed | 1,179 | 730 | 643 | 621 | 607 |

Wrong guess: that resumption would remove most of the cost. TLS 1.3 repeats the key exchange, so it
saves only the signature: about 0.5 ms with RSA, and nothing measurable with ECDSA. A client that
offers X25519 first never had the problem.

## Reloading

`CONFIG SET` would read files and parse the system's authorities on the event loop. A thread that waits
for SIGHUP does it instead, and works while the node loads its data too. It builds all three contexts
before it replaces any, so a certificate without its new key changes nothing. Sessions keep a reference
to the context that created them.

## Details as of 0.4.0: TLS

A node's certificate must be valid for its `--announce-host`, which both clients and other nodes
verify. All nodes of a cluster use TLS, or none does. This starts a local cluster with a self-signed
certificate:

```sh
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=slotkv \
    -addext subjectAltName=IP:127.0.0.1 -out node.crt -keyout node.key
slotkv local start --dir /tmp/slotkv \
    --tls-cert-file node.crt --tls-key-file node.key --tls-ca-cert-file node.crt
slotkv cluster status --seed 127.0.0.1:7000 --tls-ca-cert-file node.crt
valkey-cli -c -p 7000 --tls --cacert node.crt SET greeting hello
```

`slotkv` and `slotkv-bench` take `--password-file`, `--tls` and the three `--tls-*-file` flags. They
always verify the authority and the host. `slotkv local start` presents the nodes' own certificate.
performance.md gives the cost of TLS.

The programs allow TLS 1.3, and TLS 1.2 with ECDHE and an AEAD cipher. A stricter `MinProtocol` or `CipherString` in
`openssl.cnf` also applies.

A node uses X25519 or P-256 for the key exchange if the other side supports one, and otherwise P-384
or P-521. A TLS 1.3 client that offers another group first needs one more round trip. This overrides
the groups in `openssl.cnf`, unless `--tls-system-groups yes` is set.

A client can resume a session on the same node with a ticket, for two hours or until the node restarts
or reloads. With `--tls-auth-clients yes` there are no tickets, so every connection's certificate is
verified.
