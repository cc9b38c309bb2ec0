# `why` said that elements were ahead of the head of a queue

- **Found by:** An independent test of `why`, with failures aimed at its rules.
- **Symptom:** "2 elements were ahead" of a job that `LPUSH` had put first.
- **Cause:** Every earlier push counted.
- **Fix:** The recorded pops decide. Without any, the pushes must use one end, from which nobody pops, and the length in the reply bounds the count.
- **Test:** `TestOnlyElementsAheadInAQueueAreBlamed`.
- **Cost:** None known.
