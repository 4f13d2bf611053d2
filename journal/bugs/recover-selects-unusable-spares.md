# `cluster recover` selected outdated spares, or two of one zone

**Found by** an independent tester (a model), on 0.4.0. During an upgrade it waited for spares of 0.3.0 until its timeout. With a
spare host in each zone, it put two voters into one.

**Cause.** The selection ignored format versions. It counted zones among the members, of which a recovery can leave one.

**Fix.** Outdated spares are omitted and counted in the warning. The ranking uses the zones and hosts of members and spares
together.

**Cost.** A recovery during an upgrade can have fewer spares.

**Tests.** `SoleSurvivorPrefersAnotherZone` and `test_recover_skips_outdated_spares`.
