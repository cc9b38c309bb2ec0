# `cluster issue` overwrote the identity of another host

**Found by** independent test of the operator's tools.

**How it showed.** With an absolute `certificate_directory`, each issued home lacked its identity, and the next host's replaced it in that directory.

**Cause.** The copied configuration decided where the identity went.

**Fix.** The copy omits a `certificate_directory` outside the new home. For an existing home with such a setting, the command refuses to replace the identity of another name.

**Test.** `TestIssuedHomesShareNoCertificateDirectory`.
