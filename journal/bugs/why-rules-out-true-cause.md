# `why` ruled out or denied a real race

The journal listed these as limits. A review of the sentences of `why` reproduced them.

| Wrong answer | Cause | Fix |
|---|---|---|
| An overwritten value was "Ruled out", although it made the script push a wrong value, delete a key or omit a write | A stand-in answered the later check as recorded | Such a trial refutes nothing. If it omits the write that the check read, the race is the cause |
| A lost update that `etcdctl` had read was "Ruled out" (`EtcdShellLostUpdate` of `testbed/whycheck`) | The trial of that child and its control both stopped before they printed the value | An unfinished trial refutes nothing |
| A race 700 requests before the failure was an error in the script | Only the last 256 requests counted | In a short script, four earlier reads of shared keys count too |
| A duplicate `POST` after 20 polls was only an unknown outcome | The polls used up the span of 12 requests | Only changes of that peer count |
| "No recorded request wrote it" after a partial search | The sentence had no condition | It says "no examined request" |
| A large run had no late listener | No process was searched | The shortest are, up to 1 million events |
| Runs on the same host were skipped silently | Only runs with a shared peer were listed | Both are |

The last three were found by reading the code, and the last has no test.

**Tests.** `denials_test.go` in `internal/debug/explain`, and the scenario `overwritten_value_causes_delete`.
