# keys-withdrawal-reaches-one-controller: a revoked key or a removed token still worked at a controller with an older file

**Fixed.** Found by an independent reading of the documents, by a model.

**How it shows.** One of three controllers was reloaded. The leader went on hearing the revoked host, and answering the removed token.

**Cause.** Each controller obeyed only its own files. A concern said that they differed.

**Fix.** While they differ, heartbeats carry the revoked keys and digests of the tokens. A controller refuses a key that any has revoked, and a token that a file with a later date lacks. It lets nobody in on another's word. Numbered lists would not have covered a line that is deleted by hand, which is how a token is removed. A retired authority is not passed on; its rotation checks every controller instead.

**Tests.** `withdrawal_reaches_one_controller`, in two forms.

**Cost.** An old file of tokens that is copied afresh to one controller shuts the newer tokens out everywhere, until it is mended.
