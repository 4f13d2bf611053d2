// Usage: cross_shard_application.mjs PROXY_PORT
// Prints the results of multi-key requests of ioredis and node-redis, as JSON.

import Redis from "ioredis";
import { createClient } from "redis";

const port = Number(process.argv[2]);
const keys = Array.from({ length: 50 }, (_, index) => `keyv:user:${index}`);

const ioredis = new Redis(port);
await ioredis.mset(keys.flatMap((key) => [key, key]));
await ioredis.watch(keys);
const transaction = await ioredis.multi().incr("a").incr("b").rename("b", "c").exec();

const nodeRedis = await createClient({ socket: { port }, RESP: 3 }).connect();
const values = await nodeRedis.mGet(keys); // As Keyv's getMany does.
const deletedCount = await nodeRedis.unlink(keys);

console.log(JSON.stringify({ transaction, values, deletedCount }));
ioredis.disconnect();
nodeRedis.destroy();
