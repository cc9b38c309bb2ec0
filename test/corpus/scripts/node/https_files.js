// services: https
// HTTPS, and file I/O on Node's thread pool.
const crypto = require("crypto");
const files = require("fs/promises");
const https = require("https");
const { json } = require("stream/consumers");

async function fetchDevice(name) {
  const ca = await files.readFile(process.env.HTTPS_CA);
  const response = await new Promise((resolve) => https.get(`${process.env.HTTPS_URL}/${name}`, { ca, agent: false }, resolve));
  await files.writeFile(name, (await json(response)).token);
  console.log(name, await files.readFile(name, "utf8"), performance.now());
}

fetchDevice(crypto.randomUUID());
fetchDevice(crypto.randomUUID());
