# Open: a start exceeds its bound on an overloaded host

- **Found by:** the fault tests, at a load average of over 300 on 32 vCPUs.
- **How it showed:** two refused scripts waited 1.41 s and 1.75 s against a limit of 1.4 s. With less than 1% of a processor, the delay is seconds.
- **Cause:** timeouts bound what `record` waits for, but not how long the kernel takes to run its own instructions.
- **No fix:** `record` would need a higher priority than its caller gave the script.
- **Test:** `TestStartOnOverloadedHostKeepsItsBound`, expected to fail.
