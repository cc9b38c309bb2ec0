# The netmiko test failed now and then

`TestNetmikoScriptsRaceOnOneDevice` had failed once on a fresh machine. With 30 busy processes on four cores it failed 1 of 12 times, with netmiko's "Failed to exit configuration mode".
The netmiko script of the corpus reproduced 40 of 40 times under the same load.

The fault was in the test's script. netmiko 2.4 sends all configuration lines at once and takes 0.2 s without output for the end of their replies. A later reply is then read as that of another command.
The script fails in the same way without Reprise if the router is slow. It still sends the lines at once, and now waits for one prompt for each.

Test: `TestNetmikoScriptsTolerateSlowDevice`.
