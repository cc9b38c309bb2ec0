# The timeline

## Problem

Draw a run of 300 million events in a browser, with pan and zoom in 200 ms, so that a race is obvious.

## Options

| Option | Verdict |
|---|---|
| Decode the visible window on each request | Not built. Descriptor tables and protocol decoders need a process from its start: 0.2 to 0.3 s per lane |
| Precompute every lane with the index | Not built. At 10 MB per typical process it adds 4 GB to a run, for lanes that nobody scrolls to |
| Build a lane on first display and cache it | Chosen. Chunks of 256 marks; their headers give the overview, and a window decodes at most 24 of them |

On 400 scripts, 24 of typical length, at a load average of about 70: pan and zoom took a median of 24 to 45 ms and at most 172 ms. The cost is the first
display of a long lane, 2.7 s at a load average of 100.

The first paint took 3.7 s at a load average of 170 while the page asked for the explanation itself. The server now starts it before the browser opens, and
the page paints in 0.3 to 0.8 s once it is done.

At 300 million events a first paint with nothing cached took 3.2 s at a load average of 37, because the lanes were built only after the explanation. The server now builds the
failed script's lane and the first ones meanwhile, encodes chunks in parallel and skips escaping for ASCII text. Together that gave 1.4, 1.6 and 2.5 s at 56 to 76; the changes were
not measured separately. It also builds the four lanes below the visible ones, so a scroll after a pause takes 16 ms instead of 2.3 s.

## What the screenshots showed

- The opening view is the steps of `why`, with the component between the racing scripts and the interval from stale read to write shaded.
- Two reads 1 ms apart in a 700 ms window covered each other. Their labels now move to their components' lanes.
- In a large run, the lane with the lost write had too many accesses and became a histogram, which hid the write and its edges. The steps of the
  explanation are now returned at every level of detail.

The Perfetto export is Chrome JSON rather than protobuf, as it needs no schema and is limited to a million accesses. A test checks its structure; it has
not been loaded in the Perfetto UI.

## The first window

On 24 scripts of the typical length (`load -processes 24 -requests 222000 -keys 100000 -cpu 5us -fail`), the explanation took 0.8 to 0.9 s and the eight lanes that were not built meanwhile another second.

| Change | Before | After |
|---|---|---|
| Build one lane for every two cores in advance, up to 12 (idle 32-core machine, four alternating runs of `measure-commands.py --only view`, no cached lanes) | 1.57, 1.70, 1.59, 1.80 s | 1.14, 1.21, 1.24, 1.26 s |
| S2 instead of Snappy for the chunks (10 cores, alternating); not adopted, for 5% less CPU and 17% more memory | 1.94, 1.92, 1.89 s | 1.94, 1.77, 1.88 s |

The full run of 400 scripts was not measured again. A third of a lane's CPU time formats the summary of every request, of which a window shows a few hundred. Formatting on demand would need the
decoder's state at each chunk.
