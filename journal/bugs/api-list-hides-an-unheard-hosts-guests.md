# api-list-hides-an-unheard-hosts-guests: after a restore, lists lacked an unheard host's guests without a word

**Fixed.** Found by an independent check of clients' records, by a model.

**How it showed.** `GET /v1/vms` answered 200 without a running guest, `ferry vm list` exited with 0, and the status gave that host "0 guests".

**Cause.** Only a question about one guest asked whether some host was still unaccounted for.

**Fix.** Lists of guests and moves name such hosts in `unheard_hosts`, by the same rule. `ferry` names them and exits with 5, also after an inventory. The dashboard says so above the list, and the concern calls the number unknown.

**Test.** `list_hides_an_unheard_hosts_guests` in tests/bugs, and status/figures_test.cc.

**Cost.** A script that lists guests in that state now gets exit code 5, with the same output.
