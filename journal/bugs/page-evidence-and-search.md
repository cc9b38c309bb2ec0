# The page hid evidence, and listed a reply twice

- **Found by:** A tester of the page.
- **Symptom:** Only the mouse showed the evidence of a step. The lanes stayed empty until `why` had answered. A reload moved the selection of a timeout. Search listed a request and again its reply.
- **Cause:** Evidence was a `title` attribute. The first window was loaded after the explanation. The address lacked the time of the selection. Matches were merged by the access of the send alone.
- **Fix:** Evidence is text, the lanes load first, the address holds the time, and a listed request covers its reply.
- **Test:** `testPageDetails` in `test/debugger`.
- **Cost:** None known.
