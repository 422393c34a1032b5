# A client that named `localhost` got no fallback gateways

**Found by** a model that wrote none of the code, following the manual.

**Cause.** Both clients presumed a proxy unless the list of gateways had their address as identical text.

**Fix.** The list also counts if it has the address in other letter case, or one that the name resolves to. The given name stays beside the listed address. The reverse, a given address of a listed name, would
resolve every listed name every 3 s behind a proxy, and is not done.

**Tests.** `list_from_behind_a_proxy_is_ignored` in Rust, and `test_gateway_that_is_given_by_name_lists_fallbacks`, which failed before.

**Cost.** One name lookup for each discovery at a gateway that is given by another name.
