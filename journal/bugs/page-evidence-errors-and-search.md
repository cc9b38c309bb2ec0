# The page hid evidence and errors, dropped a move, and mislabeled a fork

**Symptoms and causes.**

- Evidence was in a `title` attribute, which only the mouse shows. An error shared one row with the legend, and had no width at 1,200 px.
- A move that was asked for during another returned at once. The lanes were first loaded after `why` had answered.
- A reload took the time of the selection from the start of its access, whereas a timeout is drawn at its end.
- A check of a file, such as `stat`, has the number of the next access, so a shell's `clone` had the label of its search in `PATH`.
- Search listed a request by its send and its reply by its receive, and took the name of a lane for a command.

**Fix.** Evidence is text in the card, and a tooltip on focus. An error has its own row. Moves queue. The address holds the time. Lanes leave out checks. Search merges by the accesses of a request, counts its matches and searches any text.

**Test.** `testPageDetails` in `test/debugger`.
