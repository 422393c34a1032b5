# `up` without `tls/` created a second authority

**Found by** a model that wrote none of the code, testing reconfiguration. The machine's nodes started, and could connect to no peer.

**Cause.** Only local processes counted as users of the old certificates.

**Fix.** It is refused unless all nodes run from this directory. [The related entry](failed-describe-skips-checks.md) has the siblings and the
cost.

**Test.** `missing_certificates_are_not_replaced_by_a_second_authority`.
