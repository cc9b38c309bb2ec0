# Calls outside the table

A replay halted at `SIOCGIFBR`, whose number does not encode its buffer. Bridges, tunnels, wireless extensions, SCSI and every driver's private requests are of that kind.

| Option | Result |
|---|---|
| More rows in the table | Rejected. The meaning of `SIOCDEVPRIVATE` depends on the driver, and each layout with a pointer needs C |
| Take the size from the number | Rejected. Old numbers have none, and new ones omit what their pointers lead to |
| Write-protect the process during the call | Rejected. The kernel would return `EFAULT` instead of faulting |
| Compare the pages that the argument leads to | Kept, in 68 lines of C. It also covers unknown ethtool commands, `mincore`, `bpf` and `quotactl` |

One level of pointers was the first guess. A bridge's private request has two: `ifr_data` points to four words, the second of which points to the output.

Other threads run during the call, so their stores are among the changes. That is harmless, because replay has made the same stores before it applies them.
A stale pointer may lead to a device's registers, so a page is read only if `MADV_POPULATE_READ` accepts it.

The call stays a listed gap, since nothing proves that the kernel wrote nowhere else. An edited script may have its buffers at other addresses, so `--source` halts there.
