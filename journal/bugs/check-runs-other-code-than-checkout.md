# check ran code that the checkout had deleted or rewritten

- **Found by:** an independent test of the commands for on-call engineers, and an earlier review.
- **Symptom:** `fixed`, although a script still imported a module that the checkout lacked. A rewritten module of an installed package was ignored if its directory had another name.
- **Cause:** a checkout only added and replaced files, and matched installed modules by their lines or their import paths.
- **Fix:** the read of a recorded module that the checkout neither has nor ignores is a doubt. A namesake of an installed module that defines its names makes `check` ask.
- **Rejected:** hiding the module. A directory with only the edited files would then yield a false `still_fails`.
- **Tests:** `TestModuleThatTheCheckoutLacksIsADoubt`, `TestEveryDeployedDirectoryOfACheckoutIsFound`.
