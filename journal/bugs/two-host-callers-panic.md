# A node with two roles that call their host panicked at each start

**Found by** a model that wrote none of the code, testing the manual as a new user.

**How it showed.** The build succeeded. The check reported a violation with 0 states, and the node panicked with a text that named neither role.

**Cause.** A node routes by part and by request name, so it can have each only once. Only `Node::new` tested that.

**Fix.** The validation of the system refuses two roles of one kind that include a role with a request, and names both.

A further model then showed the same panic for a shared role with a procedure and no request. The description of a procedure lists its roles, so that is refused too.

**Cost.** None.

**Test.** `two_roles_of_a_node_cannot_include_one_with_a_request`, `two_roles_of_a_node_cannot_include_one_with_a_procedure`.
