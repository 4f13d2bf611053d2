// Usage: node node_watcher.mjs CLIENT PORT
// The buyer of test_resent_transaction.py for each Node.js client.

import { createInterface } from "node:readline";

const MAX_ATTEMPT_COUNT = 5;
const seed = { host: "127.0.0.1", port: Number(process.argv[3]) };
const inputLines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function reportStep(step) {
  console.log(step);
  await inputLines.next();
}

// `commit` returns whether the transaction was applied.
async function connectIoredis() {
  const { Cluster } = await import("ioredis");
  const client = new Cluster([seed]);
  return {
    watch: () => client.watch("seat"),
    read: () => client.get("seat"),
    commit: async () => (await client.multi().set("seat", "alice").exec()) !== null,
  };
}

async function connectNodeRedis() {
  const { createCluster, WatchError } = await import("redis");
  const client = await createCluster({ rootNodes: [{ socket: seed }] }).connect();
  const ignoreConflict = (error) => (error instanceof WatchError ? false : Promise.reject(error));
  return {
    watch: () => client.sendCommand("seat", false, ["WATCH", "seat"]),
    read: () => client.get("seat"),
    commit: () => client.multi().set("seat", "alice").exec().then(Boolean, ignoreConflict),
  };
}

async function buySeat(client) {
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    try {
      await client.watch();
      await reportStep("watched");
      if ((await client.read()) !== null) return "taken";
      await reportStep("read");
      if (await client.commit()) return "bought";
    } catch (error) {
      if (!error.message.startsWith("EXECABORT")) throw error;
    }
  }
  return "";
}

const connect = { ioredis: connectIoredis, "node-redis": connectNodeRedis }[process.argv[2]];
process.stdout.write(`${await buySeat(await connect())}\n`, () => process.exit(0));
