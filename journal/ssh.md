# Reading SSH, device command lines and NETCONF

Most traffic with devices is SSH, and release 0.1.0 showed ciphertext: no command could be searched, and no race had a key.

## Where the plaintext comes from

| Option | Result |
|---|---|
| Hooks on cipher data | Rejected. The data names no connection, and a prototype added 18% to the export of a 19 MB transfer |
| Streams of an `ssh` child | Rejected. They miss ControlPersist, commands in arguments and every Python client |
| A key log from a replay | Rejected. It took 0.5 to 1.1 s for each exchange, and OpenSSH is stripped |
| Hooks on the set-up of ciphers | Chosen. It covers every client that uses a shared libcrypto |
| The recorded random bytes | Chosen as the fallback. It costs nothing, and covers Go, paramiko's Diffie-Hellman and recordings of 0.1.0 |

The ciphertext is decrypted in Go, so each packet has an exact access, and an index needs no replay.

- Debian links libcrypto without `-Bsymbolic`, so its random generator and libssl call the hooked `EVP_CipherInit_ex` with a new key all the time. Those calls
  have no IV, and SSH clients pass one, so the hook reports only calls with both. 200,000 calls of `RAND_bytes` record no key.
- asyncssh sets its keys for each packet. The shim skips the last eight keys, so 1,000 commands record 4.
- OpenSSH sets the GCM nonce through a control call. Instead of another hook, the decoder computes the nonce from the key and the first tag.
- MAC keys are not recorded. In the prototype, a check of length and padding alone chose a wrong key. A key now has to give a message whose fields
  fill the payload exactly and name an open channel.
- OpenSSH's compressed packets end within a byte, so a reader cannot restart at each. The prototype inflated from the start each time. The reader is now a coroutine.

CPU seconds inside the recorded script, as the median and range of seven alternating runs on a machine with a load of 50:

| Script | 0.1.0 | With the hooks |
|---|---|---|
| paramiko, 5,000 commands | 0.572 (0.448 to 1.148) | 0.554 (0.398 to 1.014) |
| asyncssh with ChaCha20, 1,000 commands | 0.319 (0.235 to 0.354) | 0.295 (0.265 to 0.338) |
| `RAND_bytes`, 200,000 calls | 0.307 (0.262 to 0.348) | 0.305 (0.254 to 0.414) |
| 10 runs of OpenSSH | 0.185 (0.182 to 0.196) | 0.189 (0.175 to 0.200) |

One cost was outside the shim: regular expressions at package level allocated 158 kB in every `reprise record`. They are now compiled on first use.

## A libcrypto that is linked in

The `cryptography` wheel links OpenSSL statically and exports none of it, so paramiko as pip installs it stayed ciphertext.

| Option | Result |
|---|---|
| Run OpenSSL's generator in Go on the recorded entropy | Rejected untried. Its nonce has addresses and times, and every draw since the start would have to be counted |
| Find the cipher functions by their code | Rejected untried. It changes with each release of the wheel |
| Record the shared secret when `hashlib` hashes it | Chosen. `EVP_DigestUpdate` had a hook already |

Both paramiko and asyncssh derive their keys in Python. The hook reports an input that is one SSH string, or one followed by two hashes and a letter. The decoder computes the
exchange hash for each recent candidate, and takes the one whose keys give a well-formed message. With the wheel of cryptography 48, paramiko 2.12 and 5.0, netmiko 2.4 and asyncssh 2.24 decode and replay.
A Python that links OpenSSL statically too still gives no key.

## Bundled libraries

A new name prefix was not enough. Only the first definition of a function was hooked, and a script has both the system's libssl and a package's. The generated table now
has four sets of hooks. Also, patchelf moves the string table and often the hash table to a new last segment, which the first mapping does not show. A library in
which nothing is found is searched again after each later mapping. The test renames Debian's libraries with patchelf, and is not a real wheel.

## What went wrong

- paramiko and ncclient send in one thread and receive in another, and the exit of a send can be recorded after its reply. NETCONF then paired each call with
  the next reply, in two of three test runs. Receives now wait for a pending send.
- A receive can also end after another thread has closed the socket. It started a new, opaque connection, which conflicted with everything.
- A ControlMaster binds a temporary path and links it. Its clients had no recorded edges, so `why` never reached the device.
- `why` took two masters for one actor, because the Ansible workers that started them had run one after the other. A branch now lasts as long as its daemon.
- Forks that reach a device as one user share a master. Its channels are now attributed to the `ssh` processes that asked for them.
- One prompt is too little for detection: a greeting such as `router> ` changed how live replay framed an opaque peer. Detection waits for a second one.
- A missed prompt shifted every later reply by one line. The echo now corrects the pairing in both directions.

## Footprints

Splitting each line into a key and a last word invents conflicts, as when `set interfaces ge-0/0/1` and `ge-0/0/2` both wrote `interfaces`. Treating the whole line as the
key misses every overwrite. Only the schema tells which is right, so a table holds the common settings, and any other line is an uncertain write of a prefix. Prefixes end with a space after a
name, so that `ge-0/0/1` does not cover `ge-0/0/10`. A prefix without the space also covers an abbreviated keyword.

Entering a section creates it. As a plain write, that made two scripts which configure different settings of one interface overwrite each other, so it is an indirect write.

With a shared candidate, another session can replace a value before the commit. Marking every such commit as uncertain would hide lost updates on Junos, where
netmiko uses the shared candidate. A commit therefore writes the session's own values, followed by an indirect, uncertain write of everything. If two open sessions set one key, the
first commit is shown with its own value, although it installed the other's. Their conflict on the candidate is still found.
