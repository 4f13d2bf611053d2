# A large transaction deposed a healthy primary

**Found by** an independent tester (a model). Four `COPY` commands of 63 MiB caused an election in 4 of 5 runs beside a busy
process.

**Cause.** `PeerLink::send_message` held the link's lock while it copied the entry, which excluded the watchdog's busy
signals.

**Fix.** It copies 2 MiB at a time, and sends after each piece.

**Cost.** None measured.

**Tests.** `PeerTransportTest.KeepsSendingWhileItCopiesALargeMessage`.
