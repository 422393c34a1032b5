# A scope interrupts an atomic step at the return of a call

**Open.**

**Found by** a model that wrote none of the code, testing its own protocols.

**How it showed.** A step made the condition of its scope false, and called a procedure that never blocks. The rest of the step was skipped, and `cleanup` ran.
With the call as the last statement, the whole block ran, and `cleanup` too. It takes no fault.

**Cause**, from reading the code. The generated frame tests its scopes on `Wake::Returned`, also within one step.

**Proposed fix, not tried.** Test the scopes at a return only if the callee has blocked.
