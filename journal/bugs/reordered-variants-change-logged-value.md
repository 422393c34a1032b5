# Reordered variants changed a `Logged` value

**Found by** a model that wrote none of the code, testing deployments of users' protocols.

**How it showed.** After a crash, a build exchanged two variants. Three jobs that had been taken from a sorted queue were queued again, and three others were lost.

**Cause.** A derived `Ord` follows that order, so the replay computed another value. No checksum matches a converted type, and no function had changed.

**Fix.** A role refuses to start if it has replayed unverified changes with reordered fields or variants. A graceful stop of the previous build avoids that, and
`#[compatible_edit]` declares that the order is irrelevant. Converting the value back to test its checksum was rejected: the encoding of a set needs the former `Ord`.

**Siblings.** A second model showed the same for a widened integer and `wrapping_add`, which is now refused too. A `migrate_from` declares the new meaning itself. The fingerprint of a stored frame has that order already. [A table's checkpoint](key-order-edit-loses-rows.md) starts again with new types.

**Tests.** `crates/pavane/tests/language/logged_orders.rs`. An earlier form of its first test failed before the fix.

**Cost.** Such a deployment may need the attribute, and always does if it upgrades from 0.4.0 with logged changes.
