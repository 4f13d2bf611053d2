# Closed loops on a node's own log and links

With three shards and 100 to 800 operations in flight, slotkv did 0.6 to 1.1 times Valkey's work per core.
The log threads took 25 to 31% of the CPU time: about 90 µs and three wake-ups for each sync. Context
switches alone were 23% of the profile, and sends 19 to 24%. No user function exceeded 1.1%.
