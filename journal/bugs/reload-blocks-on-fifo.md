# A FIFO as a credential file stopped a process at SIGHUP

**Found by** an independent tester (a model), from the code. In the test, a primary was replaced, and neither it nor its agent or a proxy
reacted to SIGTERM any more.

**Cause.** The reload opens the file on the event loop, and a FIFO without a writer blocks that. The pipe of a process substitution would
read as empty instead, and so as a file without users.

**Fix.** A reload of users, secrets or certificates accepts only regular files, and otherwise keeps the previous ones. The start still
reads pipes.

**Test.** `test_reload_refuses_a_fifo`.
