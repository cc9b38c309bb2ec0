# A loss was reported from a stale listing

On separate machines a store logged "no group has the events of a run" for three runs, while all 16,541 admitted starts were listed complete.
The logs are gone, so this cause comes from the code and is not confirmed.

`HasLostStreams` took a link without a stream or tombstone for a loss. Since a script starts once one store has its registration, its link can reach
a quorum first, and a verified listing then has only the link. `selectOrphans` asked the stores for streams before it removed anything, but the report did not.
It now does. An agent that stays away after the link still looks like a loss.
