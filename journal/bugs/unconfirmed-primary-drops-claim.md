# A restarted shard waited for a spare that it no longer claimed

Seed 933003129, with `reset-beside-dead-peer`, rebooted all voters of a shard after a repair had added a learner and before that spare had joined. The
membership check then needed the learner's answer. The spare's claim had expired, and only a confirmed primary renewed one, so neither side could proceed.

An unconfirmed primary now renews the claim. It still starts and cancels no repair. A discarded shard can thereby use up a spare that its log already names.
