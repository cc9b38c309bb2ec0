# `why` ruled out a race if the script read JSON line by line

**Found by** an independent test of shell scripts. `awk` parsed an indented document.

**Cause.** The trial put the changed document on one line.

**Failed attempt.** Keeping the indentation ruled out a race whose failing script had stored compact JSON and compared the text. It was undone.

**Fix.** Both layouts are tried, since a peer may return what it was given or indent every document. A mutation of a reply keeps its indentation.

**Cost.** One more trial for each alternative of an indented reply.

**Test.** The scenario `indented_document_is_read_by_line` of `test/why`.
