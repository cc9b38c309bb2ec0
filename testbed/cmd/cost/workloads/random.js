// Prints the nanoseconds per call of OpenSSL's generator, which sets an AES key in each.
const { randomBytes } = require("crypto");

const callCount = 100000;
const start = process.hrtime.bigint();
for (let index = 0; index < callCount; index++) randomBytes(16);
console.log(String(Number(process.hrtime.bigint() - start) / callCount));
