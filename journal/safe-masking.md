# When in doubt, mask, and leave unrecorded
