# A primary stepped down late after a step of its clocks

**Found by** simulator seed 700037116, on af4971b and on b204d86. A primary's clocks stepped forward by an hour, and 0.8 s later it stopped receiving
while it could still send. It stepped down only after 2.2 s, so writes stopped for longer than the promised 2 s. No write was lost.

**Wrong guess.** The step counts as a long round trip. A log of the round trips showed none over 20 ms.

**Cause.** The host had been slow just before, with three late wakeups of 50 to 61 ms. The step was a fourth, which raised the
[timeout extension](../false-elections.md#local-health) to its maximum of 2 s until the samples left their window 3.2 s later. The step was incidental: any four
late wakeups did the same.

**Fix.** Twenty consecutive ordinary wakeups, about 1 s, end the extension. The seed's longest outage fell from 2,057 to 1,176 ms. Ignoring only the step would have left the
other triggers.

**Cost.** A machine that is overloaded in bursts over 1 s apart starts each without an extension, until its first late wakeup.

**Tests.** `TwentyOrdinaryDelaysEndTheExtension`.
