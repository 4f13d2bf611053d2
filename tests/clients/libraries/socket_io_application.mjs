// Usage: node socket_io_application.mjs standalone|cluster PORT[,PORT...] pubsub|sharded|streams
// Runs three socket.io servers with one socket each, and prints what they exchange as JSON.

import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import { createAdapter as createStreamsAdapter } from "@socket.io/redis-streams-adapter";
import { Server } from "socket.io";
import { io } from "socket.io-client";
import { connectNodeRedis, printResultAndExit } from "./connections.mjs";

const SERVER_COUNT = 3;
const SEAT_COUNT = 50;
const ADAPTER_FACTORIES = {
  pubsub: async (connect) =>
    createAdapter(await connect(), await connect(), { requestsTimeout: 60_000 }),
  sharded: async (connect) => createShardedAdapter(await connect(), await connect()),
  streams: async (connect) => createStreamsAdapter(await connect()),
};

async function waitUntil(predicate) {
  while (!(await predicate())) {
    await sleep(20);
  }
}

async function startInstance(index) {
  const adapter = await ADAPTER_FACTORIES[process.argv[4]](() => connectNodeRedis(index));
  const httpServer = createServer();
  const server = new Server(httpServer, { adapter });
  await once(httpServer.listen(0, "127.0.0.1"), "listening");
  const socket = io(`http://127.0.0.1:${httpServer.address().port}`, { transports: ["websocket"] });
  const instance = { server, seats: [], isSubscribed: false };
  server.on("identify", (acknowledge) => acknowledge(index));
  socket.on("probe", () => (instance.isSubscribed = true));
  socket.on("seat", (seat) => instance.seats.push(seat));
  await once(socket, "connect");
  return instance;
}

const instances = await Promise.all(
  Array.from({ length: SERVER_COUNT }, (_, index) => startInstance(index)),
);
const { server } = instances[0];
// An adapter does not report when it has subscribed.
await waitUntil(() => server.emit("probe") && instances.every(({ isSubscribed }) => isSubscribed));
await waitUntil(async () => (await server.of("/").adapter.serverCount()) === SERVER_COUNT);

for (let seat = 0; seat < SEAT_COUNT; ++seat) {
  server.emit("seat", seat);
}
await waitUntil(() => instances.every(({ seats }) => seats.length >= SEAT_COUNT));
printResultAndExit({
  seats: instances.map(({ seats }) => seats.toSorted((left, right) => left - right)),
  socketCount: (await server.fetchSockets()).length,
  acknowledgements: (await server.serverSideEmitWithAck("identify")).sort(),
});
