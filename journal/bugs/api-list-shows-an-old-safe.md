# api-list-shows-an-old-safe: a list called a host safe to reboot that was already rebooting

**Fixed.** Found by a review of the documents' caveats, by a model.

**How it showed.** For 3 s after a roll's host had gone down for its patch, the list of hosts still called it safe. The roll then opened it, so a second reboot on that answer killed a guest.

**Cause.** Only a request for one host asked that host again.

**Fix.** A list asks each host that it would call safe and that a roll may open. It calls none safe that has not answered in half a second.

**Test.** `safe_answer_of_the_boot_before list` in tests/bugs.

**Cost.** A list of hosts takes up to half a second longer just after such a host has gone down.
