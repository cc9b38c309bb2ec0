# The peer behind a proxy or a jump host

## Problem

TLS and SSH were recognized only by the first bytes of a socket. After `CONNECT`, or on the pipes to a `ProxyCommand`, the plaintext and the keys were
recorded, but `history` showed ciphertext and no order was inferred from values.

## Which peer

| Option | Result |
|---|---|
| The relay | The keys of all servers behind it mix: `mtu` on two routers would be one setting |
| The target | `10.0.0.1` or `localhost` behind two bastions would be one machine, with false races and wrong `proven` edges |
| Target and relay (chosen) | No false conflict. Two routes to one server stay unordered unless a named service joins them |

## Which process

With OpenSSH the client has the keys, and its child has the socket and the target. The requests belong to the client, so its two pipes are presented to the decoders as one socket,
which also serves `ControlPersist`. The target comes from the child's arguments, which are in the list of processes; its `direct-tcpip` message would need the child to be decrypted first.
The child's copy of the ciphertext is dropped, since it would conflict with every other session through that jump host.

The first version looked for the server's version line on a pipe, and found none: OpenSSH reads it one byte at a time.

The child may not be known yet while a run is in progress, so such a run is indexed after its end.
