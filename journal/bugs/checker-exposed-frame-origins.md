# The checker's own text of an action cost a search its symmetry

**How it showed.** `two-rejoins-13` and `two-rejoins-14` did not finish in 65 minutes on 8 cores. After 25 s, the second already warned that "a condition or a view at replica#0 reads the ids or the order of members".

**Cause.** To compare the actions of a node under each hint, the checker formats them, with the id of their frame. That exposed the frame's origin as if the protocol had printed it. The inspection then ran again under
every assignment of those members: 182 times with frames of two origins among 14 nodes. Three origins have over 720 assignments, so the search started again without symmetry. No verdict was wrong.

**Fix.** `describe_node_action` hides its exposure. Its texts are only compared for equality, which commutes with renaming.

**Test.** `origins_of_frames_beside_a_hinted_condition_are_not_exposed`.
