# Replay diverged after ETHTOOL_GSSET_INFO for several string sets

A review of the call table had noted that only the sizes of many `ioctl` requests were tested. A probe of terminal, TUN, ARP and ethtool queries on real interfaces found one fault: the table assumed that a caller asks for one string set,
so the other lengths were not recorded, and replay diverged without a gap. The shim now records one length for each bit of the returned mask. Block, serial and MII requests remain unprobed.

Test: `TestDeviceControlsReplayAllThatTheyWrite`.
