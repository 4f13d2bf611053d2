// Connects as the first two arguments of the program specify: standalone|cluster PORT[,PORT...]

import Redis from "ioredis";
import { createClient, createCluster } from "redis";

const host = "127.0.0.1";
const ports = process.argv[3].split(",").map(Number);
const isCluster = process.argv[2] === "cluster";

export function exitWithError(error) {
  console.error(error);
  process.exit(1);
}

export function printResultAndExit(result) {
  process.stdout.write(JSON.stringify(result), () => process.exit(0));
}

export function connectIoredis(options) {
  const address = { host, port: ports[0] };
  return isCluster
    ? new Redis.Cluster([address], { redisOptions: options })
    : new Redis({ ...address, ...options });
}

export function connectNodeRedis(portIndex = 0) {
  const url = `redis://${host}:${ports[portIndex % ports.length]}`;
  const client = isCluster ? createCluster({ rootNodes: [{ url }] }) : createClient({ url });
  return client.on("error", exitWithError).connect();
}
