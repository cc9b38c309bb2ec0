# The output of a step was out of order

- **Found by:** An independent test of replay.
- **Symptom:** A divided replay printed all steps after their script. A step in the background came out in another order each time, `--from TIME` showed the steps from before that time, and a tagged line got a line feed in its middle.
- **Cause:** The engine replays a step as a script of its own. Only the console joined it to its caller, after the order was decided.
- **Fix:** The routes of steps moved into the engine. With any, the output is merged and sorted as for several scripts. Steps that had ended before their script's checkpoint are skipped. One queue for a script and its steps was rejected, since pieces and workers replay them apart. **Not done:** a step's write to a descriptor above 2.
- **Cost:** Such output passes through the sorter, as tagged output does. Not measured.
- **Test:** `TestOutputOfABackgroundStepKeepsItsOrder`, `TestStepsOfADividedScriptKeepTheirPositions`.
