# A credential that a rotation dropped is listed as active

An independent tester of the owner's tools, a model, kept a credential in one rotation and dropped it in the next. `namespace credentials` still called it `active`.

The command took every member of the decree for a holder of the data key, but a decree also lists those that it left behind. It now compares each member's generation with the decree's, at no cost.

`a_credential_that_a_later_rotation_dropped_is_not_listed_as_active` failed before the fix.
