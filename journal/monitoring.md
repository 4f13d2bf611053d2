# The HTTP port and `slotkv top`

**HTTP has its own thread.** On the event loop it would be simpler, but could not answer while the node
loads its data, and a supervisor would restart a large node for ever. Publishing a snapshot periodically
would cost every idle node CPU time. So the thread asks the loop for a report when a request arrives,
which also proves that the loop runs. One scrape of a node under load took 1.7 ms for 43 KB, as curl
saw it.

**promtool.** conda-forge's `prometheus` has no promtool, and installing Debian's starts a server. The
tests extract the one program from Debian's package.

**Hot slots need all counters.** `CLUSTER SLOT-STATS ORDERBY` ranks totals since the start, which names
the slots of the last on-sale. `top` subtracts two complete samples instead. Its first version asked for
all slots at once, and the new histograms showed the cost: 5.5 ms of a node's event loop for each refresh
(5,461 slots, nine nodes on three cores), and an entry in the slow log. It now asks for 1,024 slots at
a time.
