# The return of a keyed call ran a callee inside a failed scope

**Found by** a model that wrote none of the code, testing the projection.

**Symptom.** A callee wrote durably although the condition of the `scope` around it was false, and the client was told that
nothing had happened.

**Cause.** The host tested the scopes of the callers only for the frame that began a step. A keyed instance has no callers of that
kind, and resumed those that had joined it without a test.

**Fix.** The return of a keyed instance tests the scopes around each caller. Testing every return was rejected: an ordinary call
returns within the step that was tested.

**Siblings.** `spawn` has no caller, and no other task continues a frame of another instance.

**Tests.** `a_keyed_instance_does_not_return_into_a_failed_scope`.

**Cost.** One evaluation of each enclosing scope for each such return.
