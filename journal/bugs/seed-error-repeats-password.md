# An invalid `--seed` was echoed with its password

**Found by** an independent tester (a model), on 0.4.0. `--seed redis://ops:secret@host` printed the URL.

**Cause.** `parse_endpoint` quoted its input, and accepted anything before the last colon as a host.

**Fix.** It refuses any text with `@` without quoting it.

**Cost.** The error does not show the rejected text.

**Tests.** `RefusesAUrlWithoutRepeatingItsPassword`.
