# A proxy closed a healthy sender of a large request

Four clients each sent 10 MiB to a proxy with an input limit of 32 MiB. A forwarded request stays in the input until its reply. The limiter
gave the next client its turn at once, so the input reached the limit whenever reading was faster than the node's commit. In the simulator, half of 20
seeds closed a sender.

Pausing all readers behind a large forwarded request fixed that, but let a silent shard delay the clients of other shards. Now only a reader whose
announced request would exceed the limit waits, for at most 2 s.
