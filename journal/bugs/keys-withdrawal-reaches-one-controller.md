# keys-withdrawal-reaches-one-controller: a revoked key or a removed token still worked at a controller with an older file

**Fixed.** Found by an independent reading of the documents, by a model.

**How it shows.** One of three controllers was reloaded. The leader went on hearing the revoked host, and answering the removed token.

**Cause.** Each controller obeyed only its own files. A concern said that they differed.

**Fix.** Heartbeats carry digests of the tokens, and the revoked keys while those lists differ. A controller refuses a key that a file with a later date revokes, and a token that such a file lacks. It lets nobody in on another's word. Numbered lists would not have covered a line that is deleted by hand, which is how a token is removed. A retired authority is not passed on; its rotation checks every controller instead.

An independent attempt to break the first fix, by a model, found three gaps. That fix sent the lists only once a difference was seen, kept them only in memory, and heeded old lists of keys too.

**Tests.** `withdrawal_reaches_one_controller` in two forms, `returning_controller_takes_a_removed_token`, `restart_forgets_a_withdrawal` and `returning_controller_revokes_a_key_again`.

**Cost.** An old file of tokens that is copied afresh to one controller shuts the newer tokens out everywhere, until it is mended.
