# api-repeat-has-no-receipt: the repeats of an enrolment, and of a change that had found nothing to do, were carried out

**Fixed.** Found by an independent check of the API, by a model.

**How it showed.** A creation of a guest that existed got 201. After an election and a deletion, its repeat made the guest again. The repeat of an enrolment lacked what the first had enrolled, and took a domain that had started since (P23, P28).

**Cause.** A receipt was stored only with a changed record. An enrolment had a receipt for each guest, and none for itself.

**Fix.** A receipt that no other write carries gets its own, and the answer waits for that. One cell keeps an enrolment's whole answer as a receipt.

**What it does not cover.** An answer with a refusal in it is not kept, since that may pass (`enrolment_keeps_a_passing_refusal`, from an independent check by a model). If that cell loses its leader just then, the enrolment is answered all the same, and its repeat is carried out.

**Test.** `repeat_of_an_idle_change_acts_after_an_election` and `repeated_enrolment_takes_a_later_domain`.

**Cost.** One write for each such request.
