# keys-restart-lets-a-withdrawn-token-back: a withdrawn token works again for good once the controller that lacks it has restarted

**Fixed.** Found by an independent check of [an earlier fix](keys-fresh-copy-undoes-a-withdrawal.md), by a model.

**How it showed.** A token was withdrawn on one controller, and the others' old lists were installed again. They refused it until that controller restarted, and took it from then on.

**Cause.** `withhold_tokens` ignores a dead controller's older list. The token then counts as in use, which protects it when that controller returns.

**Fix.** The earlier fix was undone.

**Test.** None is left. Without that fix the token works again even with no restart, which is [an open bug](keys-fresh-copy-undoes-a-withdrawal.md).
