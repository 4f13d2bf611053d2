// Usage: node node_buyer.mjs CLIENT PORT USER PASSWORD
// Watches a seat and prints its value. After a line of input, it sets the seat in a transaction.
// If that line is "reload", a read of another key in the slot first updates the slot map.

import { once } from "node:events";
import { Cluster, Redis } from "ioredis";
import { createCluster, WatchError } from "redis";

const socket = { host: "127.0.0.1", port: Number(process.argv[3]) };
const credentials = { username: process.argv[4], password: process.argv[5] };
const CLIENT_FACTORIES = {
  ioredis: () => new Cluster([socket], { slotsRefreshTimeout: 30000, redisOptions: credentials }),
  "ioredis-plain": () => new Redis({ ...socket, ...credentials }),
  "node-redis": () =>
    createCluster({
      rootNodes: [{ socket }],
      defaults: { ...credentials, socket: { connectTimeout: 30000 } },
    }).connect(),
};

const client = await CLIENT_FACTORIES[process.argv[2]]();
client.on("error", (error) => console.error(String(error)));
// The cluster client of node-redis has no method for WATCH.
await (client.watch?.("seat") ?? client.sendCommand("seat", false, ["WATCH", "seat"]));
console.log(await client.get("seat"));
const [line] = await once(process.stdin, "data");
if (String(line).trim() === "reload") {
  await client.get("{seat}other");
}
try {
  await client.multi().set("seat", "alice").exec();
} catch (error) {
  if (!(error instanceof WatchError)) {
    throw error;
  }
}
process.exit(0);
