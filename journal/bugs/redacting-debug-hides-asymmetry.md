# A hand-written `Debug` hid an order of members from the symmetry check

**Found by** a model, reading the code.

**How it showed.** `list_sorted_values` and `join_values` compared values by their texts. Two values that compare as equal, and whose `Debug` redacts their difference, counted as identical.
The step then exposed no member, although the first of the two is that of the lower id.

A scenario with three workers still found the violation, because the first 32 calls of each path are verified whatever they expose. Later calls relied on the exposure. No false pass of a whole search was built.

**Fix.** Both compare the encodings too. A value that hides a field from both is rejected by the inspection of hidden state. Exposing every tie would have run each quorum's sort under every renaming.

**Test.** `ties_with_one_text_expose_their_members_if_their_encodings_differ`, in pavane-core.

**Cost.** The values need `BorshSerialize`. No code in this repository lacked it.
