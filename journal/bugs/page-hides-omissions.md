# The page hid errors and omissions, and put a searched secret into its address

**Found by** an independent test of the page.

**Symptom.** A long error vanished after 15 ms. Search showed 50 of 80 matches without a notice. The replay panel omitted the current process beyond the twelfth. A password that was searched for went into the address.

**Cause.** A long error resized the diagram, and reloading its lanes replaced the status. The lists were cut without a line that says so.

**Fix.** Reloading lanes keeps an error, and both lists say what they omit. The address holds a search only if a match shows its text.

**Test.** `testPageShowsWhatItOmits` in `test/debugger`.
