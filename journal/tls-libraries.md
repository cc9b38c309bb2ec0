# Reading the TLS of libraries without hooks

Release 0.2.0 recorded plaintext only for Go and a shared OpenSSL. The requests of wget, git, Node.js, Bun, Deno, uv and Java were opaque and got no keys,
and `peers` noted "encrypted" for readable and unreadable traffic alike.

## The options

Each client fetched one document. The hooks were a prototype: two rows of the hook table for `gnutls_record_send` and `gnutls_record_recv`, and `libgnutls.so.` and `node` as hooked files.
The key log was tried natively, by whether `SSLKEYLOGFILE` produced a file.

| Client | Library | Hooks | Key log | AES key schedule |
|---|---|---|---|---|
| wget, git | GnuTLS | yes | yes | yes |
| Node.js | static OpenSSL | no | no | yes |
| Bun | static BoringSSL | no | no | yes |
| Deno | rustls | no | yes | yes |
| uv | rustls | no | no | yes |
| Java 17 | JSSE | no | no | no |

- **Hooks** rewrite a library's symbol table, which a call inside a program does not use. Bun, Deno and uv have no such symbol at all.
- **A key log** is the application's choice in OpenSSL, BoringSSL and rustls. A script can also see the variable and the descriptor, and an unrecorded child that inherited
  the variable would write keys to a file.
- **Repeating OpenSSL's generator** was rejected untried, as [for SSH](ssh.md).
- **The AES key schedule** was chosen. All of these libraries copy one assembly function from CRYPTOGAMS, and a search for two short byte sequences found it in each
  file. The scanner for `rdrand` proves that the bytes are code, and one `lea` becomes a site. Keys go only to the ring. Like any site, it changes one byte of code in memory.

The decryptor follows no handshake. The tag of a GCM record and a candidate key give the nonce, so it tries the process's recent keys whenever a record fails authentication.

Wall seconds of `record`, as the median and range of five alternating runs on a busy machine, and the growth of the export:

| Workload | Neither | Hooks | AES key schedule |
|---|---|---|---|
| wget, 10 MB of random bytes | 0.21 (0.13 to 0.24) | 0.18 (0.16 to 0.20), +4.5 MB | 0.18 (0.16 to 0.21), +2 kB |
| Node.js, 300 concurrent connections | 2.06 (1.96 to 2.32) | not readable | 2.31 (1.83 to 2.62), +227 kB |
| Node.js, 100,000 `randomBytes(16)` | 0.26 (0.25 to 0.75) | 0.27 (0.21 to 0.32) | 1.03 (0.93 to 1.26), +3.5 MB |

The last row is the cost of this design: OpenSSL's generator is AES and sets keys in each call, which adds 7.6 µs. A hooked libcrypto therefore gets no site.
ChaCha20 and CBC are not decrypted. Every client above negotiated AES-GCM with the servers of Go and OpenSSL.

## Java

Java expands its keys in generated code. No 32 bytes that it read from `/dev/urandom` were the private key, because NativePRNG xors them with a SHA1PRNG stream. That stream's seed is
recorded too. The second guess, that both streams advance together, was wrong as well: the rest of a read is discarded after 100 ms. The random value of each ClientHello aligns them, and
the public key confirms a candidate. So Java alone needs the key schedules of TLS 1.2 and 1.3, with resumption. Nothing changes in the recorded process.

Threads make this a search in two dimensions, since the streams have separate locks and other draws lie between a hello and its key. Each candidate costs a scalar multiplication.
The workload has 8 threads on 3 cores, with Java 17 and 25, and draws a UUID before each connection. Each row has new recordings, so the rows compare only roughly.

| Search | Requests read, TLS 1.3 | TLS 1.2 | `peers` for TLS 1.2 |
|---|---|---|---|
| Each discarded size, at each offset | 162 to 199 of 200 | 186 of 200 | 21 s |
| Also negative sizes | 199 to 200 of 200 | 195 of 200 | 34 s |
| With a budget that all searches share | 194 to 200 of 200 | 79 of 200 | 32 s |
| Known alignments, then near the start of each read | 101 to 200 of 200 | 199 of 200 | 6 s |
| Steps of 32 and 16 bytes first | 160 to 200 of 200 | 3 of 200 | 10 s |
| More known alignments, over a longer range (current) | 37 to 48 of 48 | 42 and 46 of 48 | 4 and 10 s |

No order was best everywhere. One missed key also loses each session that resumes it, hence the wide ranges. The guess that draws are multiples of 16 bytes was wrong: an
exhaustive search found keys at multiples of 8 and of 4. The budget stays, because without it a generator that matches only the hellos would cost a whole search for each connection.
Recording the key inside the JVM would be exact, and is untried.

## What went wrong

- Nonce recovery succeeds for any record, so after a lost record the current key was "found" again, and the loss was hidden. The search skips that key.
- An older `reprise record` gets its sites from a newer agent, and would not have known the fault. The site's value is the original byte, and only a shim with the feature bit replaces it.
- A program's segments are mapped before the event with its features. Replay at first patched the site in libraries but not in Node.js.
