# Reloading credentials

A changed user needed a rolling restart, and a changed cluster secret a restart of all nodes together.

A rotation needs a period in which two secrets are accepted.

| Where the second secret is | Problem |
|---|---|
| A second line of the secret's file | Existing secrets may have several lines, as `openssl rand -base64` writes them |
| A new setting | Adding it needs the restart that we want to avoid |
| In memory: a node keeps accepting its previous secret | A node that restarts during the rotation is cut off, and the old secret never ends |
| `FILE.accepted` beside the file | Chosen |

The acceptor answers with the secret that the dialer has proved, so the handshake's format is unchanged. Links of a withdrawn
secret must end, since it may have leaked. A reset link looks like a dead peer, so a node closes one every 2 s, and its two replicas
do not lose it together.

The hash seed derives from the secret. A node that restarts after a rotation therefore orders its keys differently, which scan
cursors already detect by their fingerprint.
