# B26: connections with no credentials locked operators out of the API, or kept a member out of the store

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** 1,024 connections asked for the dashboard's script and read nothing. An admin was then answered 7 times out of 20.

**Cause.** A connection that was being answered was never displaced, whoever had asked, and even if its answer was stuck.

**Fix.** Only a request with a valid token, or on a port that demands a certificate, keeps its place. Of the older half of the other connections, the address that has the most loses its oldest.
So a flood from a few addresses displaces only itself, and one from many still leaves a newcomer time to show its token. Asking again without a token doesn't make a connection younger.

The store's half was gone before this fix. A member's status port had already moved from five blocking threads to this server, so `strangers_keep_a_store_member_out` passed unchanged.

**Test.** `strangers_lock_out_the_api` failed before the fix, and passed 5 runs of 5 after it. Also `HttpServerTest.AFloodDisplacesOnlyItsOwn`.

**Cost.** While a server is full, each new connection costs a pass over the others.

**Review.** A second reader found nothing for strangers, and noted that whoever has a token, even a viewer's, can still fill every place with event streams.
