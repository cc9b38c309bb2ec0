# A preemption in a V8 worker was not searched for

Of 23 recordings of Node.js with three worker threads, 2 halted, against 0 of 23 before [fair turns](../fair-turns.md) made preemptions between steps frequent. One was examined.
Its report named `rdrand`, which was wrong. The search replaces the preempted instruction with a jump whose distance is one of six values, and maps its stub there.
All six addresses were taken, by thread stacks and by what glibc reserves for its arenas, so replay fell back to an approximate preemption.
The stub now borrows pages of an inaccessible mapping, and restores them. That recording then replayed, as did 16 of 16 new ones with worker threads.

Test: `TestPreemptionIsFoundWithoutFreeAddressForStub`.
