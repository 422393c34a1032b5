# Adding a machine after `add-authority` locked out the clients

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Clients need the new `ca.pem` only before `renew`. After an `init` with a new host and a restart, they failed with an unknown issuer.

**Cause.** `init` extended `node.pem` with `ca.key`, which was already the new authority's.

**Fix.** `init` refuses a new host, before any change, while another authority has issued `node.pem`. `add-authority` covers all hosts before it replaces the key.
Keeping the previous key was rejected, since it is usually replaced after a leak.

**Tests.** `new_host_is_refused_between_the_addition_of_an_authority_and_the_renewal` in `certificates.rs` failed before.

**Cost.** New hosts wait for the renewal.
