# api-role-waits-for-the-store: a change that its role did not allow got 503, and not 403

**Fixed.** Found by the check of promises, in seeds 281823, 281824, 281829, 281830, 281833, 281834 and 281838 (P75).

**How it showed.** A controller had started while the store was down. A viewer's cordon, or an operator's deletion, got 503, which tells a client to try again. Nothing was changed.

**Cause.** Until it had heard the other controllers' lists of tokens, the router refused every change, before any handler had checked the role.

**Fix.** `Call::may_change` checks the role first. Another list can only withdraw a token, so that refusal is never in doubt.

**Test.** `role_waits_for_the_store` failed before.

**Cost.** None.
