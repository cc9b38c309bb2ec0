# A lookup raced with the end of a drain

`TestFailoverSimulation` failed once with "a verified listing lacks" saved streams. Group A answered, a drain copied a stream from B to A
and marked B as removed, and the client learned of that before it merged the answers. It dropped B's answer and kept A's older one.
Reads ("not found"), `GetStreamState` and the searches of `AskEachGroup` had the same race. No data was lost.

All four now repeat if the client's count of removed groups has changed (`repeatAfterRemoval`). A new client of a fleet with a removed group
therefore repeats its first lookup. `TestLookupFindsAStreamThatADrainMovesMeanwhile` fixes that order, and all four of its cases fail without the repetition.
