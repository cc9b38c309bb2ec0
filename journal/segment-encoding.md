# Segment encoding

## Problem

One format has to serve a flush of ten events, a flush of 100,000 from 400 processes, and repacked blocks of one process. Sealing must not
decompress tens of gigabytes to learn which processes ended.

## Design

- **Three columns, not one per field.** A script's loop repeats whole rows of call, arguments and result, which zstd matches as one long
  string. Only what breaks the repetition is moved out: times, clock readings and buffers. Lengths that equal the payload's are a flag.
- **Buffers stay in their wire form**, so decoded events point into the decompressed body.
- **One frame and no dictionary.** A frame per column costs a tiny segment more than it saves, by the frame overhead alone; a dictionary would be a second
  versioned artifact. Neither was measured.
- **The header summarizes** starts, ends, execs, forks, waits, gaps, peers and blobs. It is the stream entry's metadata, which stores serve alone.

## Measurements

`go test ./internal/capture/segment -bench Codec -cpu 1,8`, one run on a shared 32-vCPU AMD EPYC virtual machine. The events are a synthetic Redis client with
Zipf keys and jittered times, 67 bytes each as ring records.

| Segment | Bytes per event | Ratio | Encode, ns per event | Decode, 1 core | Decode, 8 cores |
|---|---|---|---|---|---|
| 14 events | 19.4 | 3.5 | 542 | 145 | 499 (contended, not investigated) |
| 400 processes x 280 events | 3.5 | 19 | 133 | 96 | 22 |
| 56,000 events, `LevelCompact` | 3.2 | 21 | 204 | 122 | 30 |

The better zstd level gains 9%. The target of one eighth holds for large segments and not for tiny ones, which is why kept runs are repacked. Real
start-up events compress less: importing netmiko gave 6.5 to 7 bytes per event, blobs aside.

## A wrong guess

The body limit was first 144 MiB, to hold the largest record of a ring. Stores accept 8 MiB per entry, so the agent now moves the payloads of an event
over 6 MiB into blobs, and the limit that an untrusted segment can make a reader allocate for its body is 32 MiB.
