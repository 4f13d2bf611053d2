# `--host` refused an address in brackets

**Found by** an independent tester (a model), as a lead. `drain --host [::1]:7020` found no host, because the command compared the text. It now parses the address.

**Test.** `test_drain_accepts_a_node_address_in_brackets`.
