# Event times under a slewed clock
