# A failure kept a client of another loopback port

The fault scenario `add-group` found a passing run that never expired. It had a causal hold of a script with which it shared nothing: each had connected to another port of 127.0.0.1.
The causal set includes concurrent clients of the other ports of a device, unless it has more than 8. A loopback peer was exempt, but its alias under the host's own address was not.
The limit of 8 ports usually hid that, probably until a new group and a wiped store answered from nearly empty indexes. An alias is now exempt too. Holds that are already saved stay until their owner is removed.

Test: `TestOtherPortsAreSelectedOnlyOnAnotherHost`.
