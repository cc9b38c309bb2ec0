# Where the time goes: 500 starts a second, and 5,000 agents

**Question.** Does one group with 4 cores for each store keep up with 500 real Python starts a second across three sites, while runs expire? What does it spend its time on?
Is every start recorded if 5,000 agents start a script in one second, while a site is cut off and a store loses power? The scripts alone need about 200 cores.
