# Coverage omitted the node kinds that no scenario has

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** Every statement counted as reached, although no scenario had the optional kind whose only request panics.

**Cause.** The sites came from the parts of the scenario's own nodes.

**Fix.** They include every procedure with a role that some node kind of the crate hosts. Listing all procedures of the used protocols was rejected, since
a library has roles for its own scenarios.

**Test.** `the_procedures_of_an_absent_node_kind_are_unreached`.

**Cost.** The report of one scenario lists more unreached sites.
