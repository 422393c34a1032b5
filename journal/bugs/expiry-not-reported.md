# No warning preceded the expiry of an intermediate certificate, or of the operator's

**Found by** models that wrote none of the code, testing certificates.

**Cause.** The gauge had only the time of the first certificate in `node.pem`, and `status` read only the nodes' gauges.

**Fix.** The time is the earliest of the certificate, of each intermediate without which the chain is invalid, and of its authority. `status` also reads the two certificates of its own directory.
Taking the minimum of the whole file would refuse the start of a node whose chain has an expired certificate that it does not need.

**Tests.** `expiry_is_that_of_the_first_certificate_that_the_chain_needs` and `status_warns_of_the_certificates_of_its_own_directory`.

**Cost.** None measured. A node whose intermediate has expired no longer starts; it accepted no connection.
