# Renaming a type hides an edit of its methods

**Open.**

**Found by** a model that wrote none of the code, testing edits of stored types.

**How it showed.** One build renamed `Policy` and edited `Policy::is_commit`. It started, and a stored commit became an abort. Without the renaming it was refused.

**Cause**, from reading the code. `describe_edits` compares only the names that both builds have, and a method's name includes its type.

**Proposed fix, not tried.** Require an attribute if a stored name disappears while a new one with another hash appears.
