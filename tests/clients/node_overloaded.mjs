// Usage: node node_overloaded.mjs CLIENT PORT SCRIPT COUNT
// Prints "ready". After a line of input, it runs SCRIPT COUNT times and prints each error.

import { once } from "node:events";
import { GlideClusterClient } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [clientName, port, script, count] = process.argv.slice(2);
const socket = { host: "127.0.0.1", port: Number(port) };
const SENDER_FACTORIES = {
  ioredis: async () => {
    const client = new Cluster([socket], { slotsRefreshTimeout: 30000 });
    return (command) => client.call(...command);
  },
  "node-redis": async () => {
    const defaults = { socket: { connectTimeout: 30000 } };
    const client = await createCluster({ rootNodes: [{ socket }], defaults }).connect();
    return (command) => client.sendCommand("seat", false, command);
  },
  glide: async () => {
    const client = await GlideClusterClient.createClient({
      addresses: [socket],
      requestTimeout: 30000,
      advancedConfiguration: { connectionTimeout: 30000 },
    });
    return (command) => client.customCommand(command);
  },
};

const sendCommand = await SENDER_FACTORIES[clientName]();
await sendCommand(["GET", "seat"]);
console.log("ready");
await once(process.stdin, "data");
for (let index = 0; index < Number(count); ++index) {
  await sendCommand(["EVAL", script, "1", "seat"]).catch((error) => console.log(error.message));
}
process.stdout.write("", () => process.exit(0));
