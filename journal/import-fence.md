# Fencing the source of a cut-over

## Problem

`import --follow` left the source paused for 300 s, and told the operator to fence it. After that, the
old cluster acknowledged writes that never reached the new one.

## Options

| Fence | Drawback |
|---|---|
| The CLI keeps running and renews the pause | Ends with the CLI's terminal or machine |
| One very long `CLIENT PAUSE ... WRITE` | Writers wait without an error, and a restart ends it |
| Remove write permissions with `ACL SETUSER` | The undo needs every user's earlier rules |
| `REPLICAOF` an unused address | Not available in cluster mode |
| An unreachable `min-replicas-to-write` | Needs `CONFIG`. Redis 6.2 checks it only for commands flagged as writes, which `EVAL` is not |

The last is the default: writers get an error, `CONFIG REWRITE` saves it, and on a replica it takes
effect at promotion. The long pause covers its two gaps.

The undo must work from any machine, and restore settings that the operator had chosen. Adding a
constant to both settings stores their earlier values on the node itself.

[import-cutover.md](import-cutover.md) explains when the nodes are fenced.

## Wrong guess

"`CLUSTER NODES` on a primary lists its replicas." On Redis 7.0 and 8.8, a replica that had just
synchronized was missed, and accepted a write after its promotion. The CLI now also reads
`INFO replication`.
