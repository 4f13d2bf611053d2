# A proxy served credentials that the nodes had withdrawn

**Found by** an independent tester (a model). A removed password kept writing, and a removed user received all messages. After some
thousand loaded passwords, a proxy ignored further reloads.

**Cause.** A node verified a link's users once. Subscriptions are local to the proxy, which never learned the nodes' verdict. Every
reload used up new user indexes.

**Fix.** A node verifies the users of its links again at each reload, and closes the streams of those that changed. It tells the proxy
whether each user may read. While any node denies that, the proxy refuses the user's subscriptions and closes its subscribers. An
unchanged file uses no index, and the proxy reconnects when none is left.

**Cost.** That reconnection, once in 8,192 loaded passwords, makes the writes in flight answer `UNKNOWN`.

**Tests.** `tests/integration/test_proxy_users.py`.
