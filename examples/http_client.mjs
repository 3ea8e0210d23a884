// Votes in the open round and prints its final labels, with nothing but HTTP. Needs Node.js 18.
// Usage: node http_client.mjs CLUSTER_JSON PEER_INDEX CLASS...
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

const TIMEOUT_SECONDS = 600;
const RETRYABLE_CODES = ["catching_up", "not_final"];

const [clusterPath, peerIndex, ...classes] = process.argv.slice(2);
const { peers } = JSON.parse(await readFile(clusterPath, "utf8"));
const peer = peers.find((entry) => String(entry.index) === peerIndex);
if (!peer) throw new Error(`${clusterPath} has no peer ${peerIndex}`);

// Every request is safe to repeat. Status 202 means that the vote is not acknowledged yet.
async function sendRequest(method, path, body) {
  const headers = { Authorization: `Bearer ${peer.api_token}` };
  const deadline = Date.now() + 1000 * TIMEOUT_SECONDS;
  while (Date.now() < deadline) {
    const response = await fetch(`${peer.api_url}/v1/${path}`, { method, headers, body });
    if (response.status === 200) return response;
    const { error } = await response.json();
    if (error && !RETRYABLE_CODES.includes(error.code)) throw Object.assign(new Error(), error);
    await sleep(500);
  }
  throw new Error(`${method} ${path} has no result after ${TIMEOUT_SECONDS} s`);
}

// A vote or label vector is one little-endian int32 per probe; -1 abstains.
const vote = Buffer.alloc(4 * classes.length);
classes.forEach((text, index) => {
  if (!/^-?\d+$/.test(text)) throw new Error(`class ${index} is "${text}"; expected an integer`);
  vote.writeInt32LE(Number(text), 4 * index);
});

// A peer that is catching up does not know the open round.
async function waitUntilReady() {
  const deadline = Date.now() + 1000 * TIMEOUT_SECONDS;
  for (;;) {
    const status = await (await sendRequest("GET", "status")).json();
    if (status.state === "ready") return status;
    if (Date.now() > deadline) throw new Error(`the peer is not ready: ${status.progress.reason}`);
    await sleep(500);
  }
}

const round = (await waitUntilReady()).last_final_round + 1;
await sendRequest("PUT", `rounds/${round}/vote?timeout=30`, vote).catch((error) => {
  if (error.code !== "round_closed") throw error; // the round may only wait for confirmations
  console.error(`the vote is not counted: ${error.message}`);
});
const response = await sendRequest("GET", `rounds/${round}/labels?timeout=30`);
const bytes = Buffer.from(await response.arrayBuffer());
const labels = classes.map((_, index) => bytes.readInt32LE(4 * index));
console.log(JSON.stringify({ round, labels }));
