# A group that was added beside a full one saved one script in eight

**Found by** an independent test of the operator's tools, which followed the manual's remedy for full disks.

**Symptom.** Half of the new scripts were refused. Most others were admitted, and then listed as `lost` or `running` until space was freed.

**Cause.** The selection of a group ignored free space, and a script needs several selections.

**Fix.** A new stream goes to a group whose stores reported room at the agent's latest probe. A record, link or derived object goes to the next group if one refuses it as full. Readers already ask all groups. Pins and intents keep their group, since a full store accepts them.

An independent check found two omissions. A resent spool linked its code in the full group first, and waited for ever; that group now comes last. It still waits, since a restarted agent opens its streams before its first probe. A command did not know of a group with two full stores, waited 10 s for each object and left a copy on the third; it now asks for the status first.

**Cost.** With several groups, one more round trip before a command's first write to each.

**What remains.** A stream that is open when its group fills waits for space, as with one group. So does a spool whose code only the full group has.

**Failed attempt.** A stream that had saved nothing left a full group. With exactly two full stores it left a segment on the third, on which seals failed, and which revived the run if that store was down during `rm`. The change was undone. A probe before the agent opens any stream was not tried. `TestStreamThatPrecedesTheFirstStatusAvoidsAFullGroup` is expected to fail.

**Test.** `TestNewDataAvoidsAFullGroup` and `TestCommandWritesNothingToAGroupWithTwoFullStores`.
