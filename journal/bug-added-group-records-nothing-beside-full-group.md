# A group that was added beside a full one saved one script in eight

**Found by** an independent test of the operator's tools, which followed the manual's remedy for full disks.

**Symptom.** Half of the new scripts were refused. Most others were admitted, and then listed as `lost` or `running` until space was freed.

**Cause.** The selection of a group ignored free space, and a script needs several selections.

**Fix.** A new stream goes to a group whose stores reported room at the agent's latest probe. A record, link or derived object goes to the next group if one refuses it as full. Readers already ask all groups. Pins and intents keep their group, since a full store accepts them.

**What remains.** A stream that is open when its group fills waits for space, as with one group.

**Test.** `TestNewDataAvoidsAFullGroup`.
