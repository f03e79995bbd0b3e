# store-one-address-skips-the-second-member: one `--store` address silently turns the second member's check off

**Fixed.**

**How it shows.** A controller with a single address in `--store` believed whatever that member said, however many members the store had. The manual only warned of it.
With one member under two addresses, the member confirmed its own answers.

**Cause.** The client took the length of its list for the size of the store, and a second address for a second member.

**Fix.** Given one address, the client asks that member for the others before its first transaction, and again each second. It goes without a second word only if the store itself lists one voter.
A confirmation counts only if it carries another member's id.

**What it costs.** Such a controller must now reach a second member at the address that the members know each other by. In return it carries on when its first member is down.
A list of two or more addresses is taken as it is, since an operator may have chosen those routes.
If a store of one member grows, up to a second passes before answers need confirming.

**Test.** `one_store_address_skips_the_second_member`, also with `twice`. With `closed` it checks that the log still says why that address does not answer, which the first fix had hidden.
